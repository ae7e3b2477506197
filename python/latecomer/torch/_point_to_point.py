"""Connects the Gloo group through which send and recv go (native/point_to_point.hpp)."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from datetime import timedelta
from functools import partial
from typing import Any

import torch.distributed as dist

from .._lifetime import Handle
from . import _backend
from ._leaving import exited_among, who_is_gone
from ._losses import has_verdict, loss_in, unless_lost, world
from ._meeting import Members
from ._survivors import later_loss

# Gloo connects every two ranks before the first message, so large groups must ask for it.
_MOST_RANKS_UNASKED = 128
# Where Gloo cannot connect, a program that never sends must still be able to start.
_TIME_TO_CONNECT = timedelta(seconds=30)
_LOOK_FOR_EXITS_S = 0.5


class _Partners:
    """Tells a wait whether it is in vain."""

    def __init__(self, comm: Handle, global_ranks: Sequence[int]) -> None:
        self._comm, self._global_ranks = comm, global_ranks
        self._exits_seen_s: dict[int, float] = {}
        self._next_look_s = 0.0

    def find_loss(self, rank: int | None) -> tuple[str, list[int]] | None:
        """A receive from any rank fails only once all are gone: Gloo cannot withdraw it, so it would swallow a message."""
        comm, text, guesses = self._comm, "all the other ranks have exited", []
        for partner in set(range(comm.size)) - {comm.rank} - self._exited() if rank is None else {rank}:
            if not (loss := loss_in(comm, [partner])):
                return None
            text = loss
            if not (has_verdict(comm) or later_loss(comm, [partner])):
                guesses.append(partner)
        return text, guesses

    def _exited(self) -> set[int]:
        """Gloo tells of that only if the rank is named. Each counts after a delay, for the sake of its last message."""
        ranks = range(self._comm.size) if self._comm is world() else self._global_ranks
        if ranks and self._comm.is_open and time.monotonic() >= self._next_look_s:
            self._next_look_s = math.inf
            with suppress(RuntimeError, ValueError):  # The store has gone.
                for rank in exited_among(ranks, timedelta()):
                    self._exits_seen_s.setdefault(ranks.index(rank), time.monotonic())
                self._next_look_s = time.monotonic() + _LOOK_FOR_EXITS_S
        return {rank for rank, seen_s in list(self._exits_seen_s.items()) if time.monotonic() > seen_s + _LOOK_FOR_EXITS_S}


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
    return _backend.PointToPoint(gloo, obstacle, members.store, _Partners(comm, members.global_ranks).find_loss)


def _connect(members: Members, timeout: timedelta) -> Any:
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
