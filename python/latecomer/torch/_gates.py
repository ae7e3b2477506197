"""The threads of the groups' gates (native/gate.hpp). They are Python's, since callbacks run on them."""

from __future__ import annotations

import atexit
import os
import threading
from collections.abc import Callable
from datetime import timedelta

from .._lifetime import Handle, abort_after_uncaught_exception
from ._backend import Gate

_WATCH_S = 1

_threads: dict[Gate, threading.Thread] = {}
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
    _threads[gate] = _unwatched[gate] = thread = threading.Thread(target=serve, name="latecomer-torch", daemon=True)
    thread.start()
    return gate


def add_callback(gate: Gate, start: Callable[[], None]) -> None:
    if thread := _unwatched.pop(gate, None):
        threading.Thread(target=_watch, args=(gate, thread), name="latecomer-watch", daemon=True).start()
    gate.add_callback(start)


def _watch(gate: Gate, thread: threading.Thread) -> None:
    while gate in _threads:
        if gate.fail_if_stuck():
            _threads.pop(gate, None)  # The exit must not wait for it.
        thread.join(_WATCH_S)


def note_failed_callback() -> None:
    for gate in list(_threads):
        gate.note_failed_callback()


# Python would end a thread wherever it was, and within C++ that aborts the process.
@atexit.register
def _stop() -> None:
    abort_after_uncaught_exception()
    threads = dict(_threads)
    _threads.clear()
    for gate in threads:
        gate.finish_for_exit()
    for thread in threads.values():
        thread.join()


os.register_at_fork(after_in_child=_threads.clear)
