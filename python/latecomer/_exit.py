"""Runs our exit handlers after all of the program's, whenever those were registered.

`atexit` calls the newest handler first, and drops its references only once it has called them all.
Threads still run then. So ours are called as an object goes that nothing but `atexit` refers to.
"""

from __future__ import annotations

import atexit
import contextlib
import dis
import sys
import threading
from types import FrameType
from typing import Callable

_handlers = contextlib.ExitStack()


def at_exit(handler: Callable[[], None]) -> Callable[[], None]:
    """Among themselves, the newest is called first."""
    return _handlers.callback(handler)


def _outermost_frame() -> FrameType | None:
    frame = sys._current_frames().get(threading.main_thread().ident)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


_main = _outermost_frame()


@at_exit
def _forget_main() -> None:
    """The frame would keep the program's variables, and so its files from being flushed."""
    global _main
    _main = None


def main_has_returned() -> bool:
    """Whether the program has run to its last line. Of any other end, Python does not tell the exit code."""
    return _main is not None and dis.opname[_main.f_code.co_code[_main.f_lasti]].startswith("RETURN_")


class _Last:
    _is_exiting = False  # Otherwise the handlers have been cleared, and not called.

    def note_exit(self) -> None:
        self._is_exiting = True

    def __del__(self) -> None:
        if self._is_exiting:
            _handlers.close()


atexit.register(_Last().note_exit)
