"""The threads of the groups' gates (native/gate.hpp). They are Python's, since callbacks run on them."""

from __future__ import annotations

import atexit
import math
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from datetime import timedelta

from .._lifetime import (
    Handle,
    abort_after_uncaught_exception,
    before_threads_are_joined,
    has_uncaught_exception,
)
from ._backend import Gate, Sequel
from ._losses import loss_of, world

_WATCH_S = 1
_POLL_S = 0.02
_TIME_TO_TAKE_A_GROUP_OVER_S = 1
_TIME_TO_RETURN_AFTER_A_LOSS_S = 10

_threads: dict[Gate, tuple[threading.Thread, Handle]] = {}
_unwatched: dict[Gate, threading.Thread] = {}  # Those that have had no callback.


def open_gate(comm: Handle, timeout: timedelta) -> Gate:
    """Once its group is destroyed and every turn has ended, it closes the communicator."""
    def serve() -> None:
        gate.serve()
        _unwatched.pop(gate, None)
        if gate in _threads:
            comm.close_in_background()
        _threads.pop(gate, None)

    gate = Gate(comm, timeout)
    comm.outlasts_main_thread = True
    _unwatched[gate] = thread = threading.Thread(target=serve, name="latecomer-torch", daemon=True)
    _threads[gate] = thread, comm
    thread.start()
    return gate


def add_callback(gate: Gate, start: Callable[[], None], sequel: Sequel | None) -> int:
    """Returns the position of its turn."""
    if thread := _unwatched.pop(gate, None):
        threading.Thread(target=_watch, args=(gate, thread), name="latecomer-watch", daemon=True).start()
    return int(gate.add_callback(start, sequel))


def _watch(gate: Gate, thread: threading.Thread) -> None:
    while gate in _threads:
        if gate.fail_if_stuck():
            _threads.pop(gate, None)  # The exit must not wait for it.
        thread.join(_WATCH_S)


def note_failed_callback() -> None:
    for gate in list(_threads):
        gate.note_failed_callback()


def _is_saving() -> bool:
    return any(str(frame.f_globals.get("__name__")).startswith("torch.distributed.checkpoint")
               for innermost in sys._current_frames().values() for frame, _ in traceback.walk_stack(innermost))


def _abort_groups_of_a_failed_main_thread() -> None:
    """Other ranks may wait for it there. But another thread may be about to save a checkpoint in one of them."""
    if not has_uncaught_exception():
        return
    abort_after_uncaught_exception(spares_threads=True)  # Communicators of no group need not wait.
    limit_s = time.monotonic() + _TIME_TO_TAKE_A_GROUP_OVER_S
    while sum(not thread.daemon for thread in threading.enumerate()) > 1 and (time.monotonic() < limit_s or _is_saving()):
        time.sleep(_POLL_S)
    for gate, (_, comm) in list(_threads.items()):
        is_unused_world = comm is world() and not gate.latest_caller()
        comm.outlasts_main_thread = gate.latest_caller() != threading.get_ident() and not is_unused_world
    abort_after_uncaught_exception(spares_threads=True)


before_threads_are_joined(_abort_groups_of_a_failed_main_thread)


# Python would end a thread wherever it was, and within C++ that aborts the process.
@atexit.register
def _stop() -> None:
    abort_after_uncaught_exception()
    threads = dict(_threads)
    _threads.clear()
    for gate in threads:
        gate.finish_for_exit()
    limit_s = math.inf  # A callback may be waiting for a rank that is lost.
    for thread, _ in threads.values():
        while thread.is_alive() and time.monotonic() < limit_s:
            if any(loss_of(comm) for _, comm in threads.values()):
                limit_s = min(limit_s, time.monotonic() + _TIME_TO_RETURN_AFTER_A_LOSS_S)
            thread.join(_WATCH_S)


os.register_at_fork(after_in_child=_threads.clear)
