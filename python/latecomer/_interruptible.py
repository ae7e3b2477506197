"""Lets Ctrl-C through while the library blocks.

Python runs a signal's handler only between calls into C. So a request is waited for in short turns.
A call that makes a communicator has no such form: it runs on another thread, while this one waits.
"""

from __future__ import annotations

import threading
from concurrent.futures import Future
from typing import Callable, TypeVar

Result = TypeVar("Result")

TURN_S = 0.1


def call(function: Callable[[], Result], abandon: Callable[[Future[Result]], None],
         look: Callable[[], None] = lambda: None) -> Result:
    """If the wait is interrupted, or `look` raises after a turn, the function goes on, and `abandon` gets its future."""
    future: Future[Result] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    thread = threading.Thread(target=run, name="latecomer-start", daemon=True)
    try:
        thread.start()
        thread.join(TURN_S)  # The kernel may give a signal to some other thread.
        while thread.is_alive():
            look()
            thread.join(TURN_S)
    except BaseException:
        abandon(future)
        raise
    return future.result()
