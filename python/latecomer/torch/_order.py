"""The order in which a group's collectives are issued and ended: that of the program's text.

Each collective, and each callback of a future, takes a *turn* in the group's queue at the line that
asks for it. One thread ends the turns, one after the other. A callback may issue collectives of its
own, so those behind it are held back until it has returned. The order is thus the one that the
program would have if every `then` waited and ran its callback on the spot, but no such line waits.
"""

from __future__ import annotations

import atexit
import collections
import math
import threading
import time
from typing import Callable

from .._errors import Error
from .._interruptible import TURN_S

_orders: set[Order] = set()


class Turn:
    is_callback = False

    def __init__(self) -> None:
        self.ended = threading.Event()

    def issue(self) -> None:
        """Waits for nothing, and raises nothing."""

    def end(self, order: Order) -> None:
        """Called once all earlier turns have ended. Raises nothing."""


class Order:
    """`release` is called after finish(), once every turn has ended."""

    def __init__(self, release: Callable[[], None]) -> None:
        self._release = release
        self._changed = threading.Condition()
        self._issued: collections.deque[Turn] = collections.deque()
        self._held: collections.deque[Turn] = collections.deque()  # From the first callback on.
        self._running_callbacks = 0  # More than one if a callback waits for a later turn.
        self._finishing = self._stopping = False
        self._thread = threading.Thread(target=self._run, name="latecomer-torch", daemon=True)
        _orders.add(self)
        self._thread.start()

    def add(self, turn: Turn) -> None:
        self.require_running()
        if self.is_own_thread():  # So it comes from the callback whose turn it is.
            turn.issue()
            return self._end(turn)
        with self._changed:
            self._changed.notify()
            if turn.is_callback or self.has_callbacks():
                self._held.append(turn)
            else:
                self._issue(turn)

    def has_callbacks(self) -> bool:
        with self._changed:
            return bool(self._held or self._running_callbacks)

    def is_own_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def callback_has_returned(self) -> None:
        """It says so before its own future ends, so that whoever waits for that is not held back."""
        with self._changed:
            self._running_callbacks -= 1
            while not self._running_callbacks and self._held and not self._held[0].is_callback:
                self._issue(self._held.popleft())

    def advance_until(self, done: Callable[[], bool]) -> None:
        """A callback that waits for a later turn brings forward all the turns up to that one."""
        while self.is_own_thread() and not done() and self._end_next():
            pass

    def wait_for(self, turn: Turn, timeout_s: float | None) -> bool:
        self.advance_until(turn.ended.is_set)
        limit_s = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
        while (left_s := limit_s - time.monotonic()) > 0 and not turn.ended.wait(min(left_s, TURN_S)):
            pass
        return turn.ended.is_set()

    def require_running(self) -> None:
        if self._stopping:
            raise Error("the program is exiting")

    def finish(self) -> None:
        with self._changed:
            self._finishing = True
            self._changed.notify()

    def _issue(self, turn: Turn) -> None:
        self._issued.append(turn)
        turn.issue()

    def _end(self, turn: Turn) -> None:
        turn.end(self)
        turn.ended.set()

    def _end_next(self) -> bool:
        with self._changed:
            if self._held and not self._issued:
                self._running_callbacks += self._held[0].is_callback
                self._issue(self._held.popleft())
            if not self._issued:
                return False
            turn = self._issued.popleft()
        self._end(turn)
        return True

    def _run(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._issued or self._held or self._finishing)
            if not self._end_next():
                break
        if not self._stopping:
            self._release()
        _orders.discard(self)


# Python would end a thread wherever it was, and within PyTorch's C++ that aborts the process.
@atexit.register
def _stop() -> None:
    orders = list(_orders)
    for order in orders:
        order._stopping = True
        order.finish()
    for order in orders:
        order._thread.join()
