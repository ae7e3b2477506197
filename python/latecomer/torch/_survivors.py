"""Whom the default group loses after its first failure.

A communicator reports only that one. So a thread of every survivor then shrinks it, and watches the result, and
so on. No call of the program's uses those communicators, and no rank waits for another to free them.

A new communicator counts a rank's silence from its own start. So until all survivors have shown that they are
there, a wait for a message goes by its partner's own silence (native/echo.hpp).
"""

from __future__ import annotations

import math
import os
import threading
import time
import weakref
from collections.abc import Collection
from contextlib import suppress
from ctypes import byref, c_int, c_void_p
from typing import cast

from .._errors import Error
from .._lifetime import Handle, Job
from .._native import lib
from .._request import Request

_POLL_S = 0.05
_TIME_TO_SHOW_UP_S = 0.15

_lost_later: weakref.WeakKeyDictionary[Job, dict[int, str]] = weakref.WeakKeyDictionary()  # Each rank's host.
_unconfirmed_since_s: weakref.WeakKeyDictionary[Job, float] = weakref.WeakKeyDictionary()


def follow_survivors(world: Handle) -> None:
    threading.Thread(target=_follow, args=[world], name="latecomer-survivors", daemon=True).start()


def later_loss(comm: Handle, ranks: Collection[int]) -> str | None:
    """Of one of these ranks of a communicator that descends from the default group's."""
    if hosts := _lost_later.get(comm.job):
        with suppress(Error):
            for rank in (comm.use(lib.lc_comm_job_rank, each) for each in ranks):
                if rank in hosts:
                    return _also_lost(rank, hosts[rank])
    return None


def loss_by_silence(comm: Handle, rank: int) -> str | None:
    """Of a rank that has been silent for the library's default timeout."""
    since_s = _unconfirmed_since_s.get(comm.job, math.inf)
    if time.monotonic() - since_s < _TIME_TO_SHOW_UP_S or "LATECOMER_TIMEOUT" in os.environ:
        return None
    return _also_lost(*_job_rank_and_host(comm, rank))


def _also_lost(rank: int, host: str) -> str:
    return f"the job has also lost rank {rank} on {host}"


def _job_rank_and_host(comm: Handle, rank: int) -> tuple[int, str]:
    return comm.use(lib.lc_comm_job_rank, rank), comm.use(lib.lc_comm_host, rank).decode(errors="replace")


def _follow(world: Handle) -> None:
    comm, roll_call = world, None
    with suppress(Error):  # This rank may not shrink, or the group has been destroyed.
        while world.is_open:
            comm.use(lib.lc_find_survivors, survives := (c_int * comm.size)())
            if not survives[comm.rank]:  # It has not failed.
                if roll_call and _has_succeeded(roll_call):
                    _unconfirmed_since_s.pop(world.job, None)
                time.sleep(_POLL_S)
                continue
            _unconfirmed_since_s.setdefault(world.job, time.monotonic())
            if comm is not world:
                _note_losses(comm)
            comm.call(lib.lc_comm_shrink, byref(smaller := c_void_p()))
            failed, comm = comm, Handle(cast(int, smaller.value), world.job)
            comm.is_aborted_at_exit = True
            roll_call = comm.start(lib.lc_ibarrier, (), None, lambda: None)
            if failed is not world:
                _drop(failed)
    _unconfirmed_since_s.pop(world.job, None)
    if comm is not world:
        _drop(comm)


def _has_succeeded(request: Request[None]) -> bool:
    with suppress(Error):
        return request.test()
    return False


def _note_losses(failed: Handle) -> None:
    """A rank that has aborted is exiting, and its last messages may be on their way."""
    try:
        failed.start(lib.lc_ibarrier, (), None, lambda: None).wait()
    except Error as error:
        for rank in error.failed_ranks + error.suspected_ranks if error.cause == "lost" else ():
            _lost_later.setdefault(failed.job, {}).update([_job_rank_and_host(failed, rank)])


def _drop(comm: Handle) -> None:
    comm.abort()
    with suppress(Error):
        comm.close()
