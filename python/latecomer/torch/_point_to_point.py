"""Connects the Gloo group through which send and recv go (native/point_to_point.hpp)."""

from __future__ import annotations

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from typing import Any

import torch.distributed as dist

from .._lifetime import Handle
from . import _backend
from ._leaving import who_is_gone
from ._losses import has_verdict, loss_in, unless_lost
from ._meeting import Members
from ._survivors import later_loss, loss_by_silence

# Gloo connects every two ranks before the first message, so large groups must ask for it.
_MOST_RANKS_UNASKED = 128
# Where Gloo cannot connect, a program that never sends must still be able to start.
_TIME_TO_CONNECT = timedelta(seconds=30)
_LONGEST_WAIT = timedelta(days=365)  # Centuries overflow Gloo's clock.


def _loss_of_all(comm: Handle, partners: list[int], is_silent: bool) -> tuple[str, list[int]] | None:
    """A receive from any rank fails only once all are gone: Gloo cannot withdraw it, so it would swallow a message."""
    if is_silent and not loss_in(comm, partners) and (text := loss_by_silence(comm, partners[0])):
        return text, []
    if not (all(loss_in(comm, [each]) for each in partners) and (text := loss_in(comm, partners))):
        return None
    return text, [each for each in partners if not (has_verdict(comm) or later_loss(comm, [each]))]


def point_to_point_for(members: Members, comm: Handle, wanted: bool | None) -> _backend.PointToPoint:
    """Collective. `wanted` is None unless the program has said."""
    gloo, obstacle = None, 'the group was made without pg_options={"point_to_point": True}'
    if wanted or (wanted is None and members.size <= _MOST_RANKS_UNASKED):
        timeout, find_loss = members.timeout if wanted else _TIME_TO_CONNECT, partial(loss_in, comm, range(comm.size))
        try:
            gloo = unless_lost(partial(_connect, members, timeout), find_loss, members.store.dismiss)
        except (AttributeError, RuntimeError) as error:
            if wanted or find_loss() or who_is_gone(members.global_ranks, members.timeout):
                raise
            obstacle = f"Gloo could not connect; see GLOO_SOCKET_IFNAME ({error})"
    devices = len(gloo.options._devices) if gloo else 0
    return _backend.PointToPoint(gloo, devices, obstacle, members.store, partial(_loss_of_all, comm))


def _sockets() -> set[tuple[int, str]]:
    found = set()
    with suppress(OSError):
        for name in os.listdir("/proc/self/fd"):
            with suppress(OSError):
                found.add((int(name), os.readlink(f"/proc/self/fd/{name}")))
    return {each for each in found if each[1].startswith("socket:")}


@contextmanager
def _new_sockets_kept_from_children() -> Iterator[None]:
    """A program that this rank starts would inherit Gloo's, and so hide the rank's exit."""
    older = _sockets()
    yield
    for descriptor, _ in _sockets() - older:
        with suppress(OSError):
            os.set_inheritable(descriptor, False)


@_new_sockets_kept_from_children()
def _connect(members: Members, timeout: timedelta) -> Any:
    gloo = _make_gloo(members, timeout := min(timeout, _LONGEST_WAIT))
    # Or a rank could destroy the group while others still connect. The flight recorder would note a plain barrier.
    gloo.monitored_barrier(timeout)
    return gloo


def _make_gloo(members: Members, timeout: timedelta) -> Any:
    place = members.store, members.rank, members.size
    route = os.environ.get("LATECOMER_INTERNAL_ROUTE")
    if route is None or "GLOO_SOCKET_IFNAME" in os.environ:
        return dist.ProcessGroupGloo(*place, timeout)
    # `latecomer run` knows an address that the other machines reach. The host's name may not be one.
    address = "127.0.0.1" if route == "0.0.0.0" else route
    settings = dist.ProcessGroupGloo._Options()
    settings._devices = [dist.ProcessGroupGloo.create_device(hostname=address)]
    settings._timeout, settings._threads = timeout, 1
    return dist.ProcessGroupGloo(*place, settings)
