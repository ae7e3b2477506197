"""Whom the default group loses after its first failure.

A communicator reports only that one. So a thread of every survivor then shrinks it, and watches the result, and
so on. No call of the program's uses those communicators, and no rank waits for another to free them.
"""

from __future__ import annotations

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

_POLL_S = 0.05

_lost_later: weakref.WeakKeyDictionary[Job, dict[int, str]] = weakref.WeakKeyDictionary()  # Each rank's host.


def follow_survivors(world: Handle) -> None:
    threading.Thread(target=_follow, args=[world], name="latecomer-survivors", daemon=True).start()


def later_loss(comm: Handle, ranks: Collection[int]) -> str | None:
    """Of one of these ranks of a communicator that descends from the default group's."""
    if hosts := _lost_later.get(comm.job):
        with suppress(Error):
            for rank in (comm.use(lib.lc_comm_job_rank, each) for each in ranks):
                if rank in hosts:
                    return f"the job has also lost rank {rank} on {hosts[rank]}"
    return None


def _follow(world: Handle) -> None:
    comm = world
    with suppress(Error):  # This rank may not shrink, or the group has been destroyed.
        while world.is_open:
            comm.use(lib.lc_find_survivors, survives := (c_int * comm.size)())
            if not survives[comm.rank]:  # It has not failed.
                time.sleep(_POLL_S)
                continue
            if comm is not world:
                _note_losses(comm)
            comm.call(lib.lc_comm_shrink, byref(smaller := c_void_p()))
            failed, comm = comm, Handle(cast(int, smaller.value), world.job)
            comm.is_aborted_at_exit = True
            if failed is not world:
                _drop(failed)
    if comm is not world:
        _drop(comm)


def _note_losses(failed: Handle) -> None:
    """A rank that has aborted is exiting, and its last messages may be on their way."""
    try:
        failed.start(lib.lc_ibarrier, (), None, lambda: None).wait()
    except Error as error:
        for rank in error.failed_ranks + error.suspected_ranks if error.cause == "lost" else ():
            host = failed.use(lib.lc_comm_host, rank).decode(errors="replace")
            _lost_later.setdefault(failed.job, {})[failed.use(lib.lc_comm_job_rank, rank)] = host


def _drop(comm: Handle) -> None:
    comm.abort()
    with suppress(Error):
        comm.close()
