"""The order in which a group's collectives are issued and ended: that of the program's text.

Each collective, and each callback of a future, takes a *turn* in the group's queue at the line that
asks for it. One thread ends the turns, one after the other. A callback may issue collectives of its
own, so those behind it are held back until it has returned. The order is thus the one that the
program would have if every `then` waited and ran its callback on the spot, but no such line waits.
A callback that waits for the program to get past a later collective cannot be ordered so. After the
group's timeout it fails the group.

Two things disturb that order, perhaps on some ranks only: a callback that waits for a later turn, and
one that fails before it has issued all its collectives. The ranks then compare places (_place.py).
"""

from __future__ import annotations

import atexit
import collections
import math
import os
import threading
import time
from typing import Callable

from .._errors import Error
from .._interruptible import TURN_S
from .._lifetime import Handle, abort_after_uncaught_exception
from .._native import lib

_WATCH_S = 1
_PASSED = ("the calls differ, or may: a callback has issued this collective before an earlier one of the same "
           "function has started. End your own futures in the order of their callbacks, and drop none")

_orders: set[Order] = set()


def note_failed_callback() -> None:
    """On other ranks it may go on, to any group, and issue its collectives behind any number of later ones."""
    for order in list(_orders):
        order._may_lack_collectives = True


class Turn:
    is_callback = False

    def __init__(self) -> None:
        self.has_ended = False
        self.gate = threading.Lock()  # Opens then. Ctrl-C can leave an Event locked for good.
        self.gate.acquire()

    def issue(self, order: Order) -> None:
        """Waits for nothing, and raises nothing."""

    def end(self, order: Order) -> None:
        """Called once all earlier turns have ended. Raises nothing."""


class Order:
    """After finish(), once every turn has ended, it closes the communicator."""

    def __init__(self, comm: Handle, timeout_s: float, is_destroyed: Callable[[], bool]) -> None:
        self._comm, self._timeout_s, self._is_destroyed = comm, timeout_s, is_destroyed
        self.birth_ns = time.monotonic_ns()
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._issued: collections.deque[Turn] = collections.deque()
        self._held: collections.deque[Turn] = collections.deque()  # From the first callback on.
        self._open_collectives = 0  # Issued, and without an outcome.
        self._running_callbacks = 0  # More than one if a callback waits for a later turn.
        self._in_callback_since_s = math.inf  # Unless that is waiting for a collective of this group.
        self._is_out_of_order = False  # A callback has brought turns forward.
        self._may_lack_collectives = False
        self.follows_failure = False  # One of its own callbacks has raised since the program's last collective.
        self._places_have_differed = False
        self._has_passed_unlike = False  # A callback has brought forward a collective at which digests differed.
        self._failed_among_unlike = False
        self._finishing = False
        self._is_over = False  # Its thread ends no more turns, so whoever adds one must.
        self._stopped_because: str | None = None
        self._watcher: threading.Thread | None = None
        self._thread = threading.Thread(target=self._run, name="latecomer-torch", daemon=True)
        _orders.add(self)
        self._thread.start()

    def add(self, turn: Turn) -> None:
        with self._lock:
            self._changed.notify_all()  # Ctrl-C in the middle of this leaves a stale waiter.
            # On the group's own thread, it comes from the callback whose turn it is.
            if turn.is_callback or (self.has_callbacks() and not self.is_own_thread()):
                self._held.append(turn)
                self._start_watcher()
            else:
                self._issue(turn)
        self.advance_until(lambda: turn.has_ended)

    def has_callbacks(self) -> bool:
        with self._lock:
            return bool(self._held or self._running_callbacks)

    def is_idle(self) -> bool:
        with self._lock:
            return not (self._open_collectives or self.has_callbacks())

    def collective_has_ended(self) -> None:
        with self._lock:
            self._open_collectives -= 1

    def is_own_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def callback_has_returned(self) -> None:
        """It says so before its own future ends, so that whoever waits for that is not held back."""
        with self._lock:
            self._running_callbacks -= 1
            # It may have found its group destroyed, and later collectives must not take the place of its own.
            if self._held and self._is_destroyed():
                self._stopped_because = self._stopped_because or "the group has been destroyed"
            while not self._running_callbacks and self._held and not self._held[0].is_callback:
                self._issue(self._held.popleft())

    def advance_until(self, done: Callable[[], bool]) -> None:
        """A callback that waits for a later turn brings forward all the turns up to that one."""
        while (self.is_own_thread() or self._is_over) and not done() and self._end_next():
            pass

    def wait_for(self, turn: Turn, timeout_s: float | None) -> bool:
        self.advance_until(lambda: turn.has_ended)
        limit_s = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
        while not turn.has_ended and (left_s := limit_s - time.monotonic()) > 0:
            if turn.gate.acquire(timeout=min(left_s, TURN_S)):
                turn.gate.release()
        return turn.has_ended

    def turn_s(self) -> float:
        """How long to wait before the next require_running()."""
        return 0 if self._stopped_because else TURN_S

    def require_running(self) -> None:
        if self._stopped_because:
            error = Error(self._stopped_because)
            if self._places_have_differed:
                error.status, error.cause = "failed", "mismatch"
            raise error

    def note_own_failure(self) -> None:
        self.follows_failure = True
        self._failed_among_unlike |= self._has_passed_unlike

    def note_unlike_callbacks(self) -> None:
        """As a collective of the program's ends, before which the ranks had added different ones."""
        self._has_passed_unlike |= self._running_callbacks > 0

    def added_so_far(self, added: str | None) -> str | None:
        """The digest to compare. It matches none if a callback has failed after waiting past such a difference."""
        if added is None:
            return None
        if not self._running_callbacks:
            self._has_passed_unlike = False
        return os.urandom(8).hex() if self._failed_among_unlike else added

    def next_must_insist(self, is_the_programs: bool) -> bool:
        """For each collective as it is issued. One of the program's own, in its turn, restores the order."""
        insists = self._is_out_of_order or self._may_lack_collectives
        if is_the_programs and not self._running_callbacks:
            self._is_out_of_order = self.follows_failure = False
        return insists

    def require_same_places(self, differ: bool, anyone_passes: bool) -> None:
        """Later collectives fail as well, even those that the library has completed."""
        if differ or anyone_passes:
            self._places_have_differed = True
            self._stopped_because = ("the calls differ: ranks have issued this collective from different places, "
                                     "after a callback failed or waited for a later collective" if differ else _PASSED)
            self._comm.use_if_there(lib.lc_comm_abort)
        if self._places_have_differed:
            self.require_running()

    def finish(self) -> None:
        with self._lock:
            self._finishing = True
            self._changed.notify_all()

    def _issue(self, turn: Turn) -> None:
        self._open_collectives += not turn.is_callback
        self._issued.append(turn)
        turn.issue(self)

    def _end_next(self) -> bool:
        with self._lock:
            if self._held and not self._issued:
                if self._running_callbacks:
                    self._is_out_of_order = True
                self._running_callbacks += self._held[0].is_callback
                self._issue(self._held.popleft())
            if not self._issued:
                return False
            turn = self._issued.popleft()
        self._in_callback_since_s = time.monotonic() if turn.is_callback else math.inf
        turn.end(self)
        self._in_callback_since_s = time.monotonic() if self._running_callbacks else math.inf
        turn.has_ended = True
        turn.gate.release()
        return True

    def _run(self) -> None:
        while self._wait_for_a_turn():
            self._end_next()
        if self in _orders:
            self._comm.close_in_background()
        _orders.discard(self)

    def _wait_for_a_turn(self) -> bool:
        with self._lock:
            self._changed.wait_for(lambda: self._issued or self._held or self._finishing)
            self._is_over = not (self._issued or self._held)
            return not self._is_over

    def _start_watcher(self) -> None:
        if not self._watcher:
            self._watcher = threading.Thread(target=self._watch, name="latecomer-watch", daemon=True)
            self._watcher.start()

    def _watch(self) -> None:
        while self._thread.is_alive():
            self._thread.join(_WATCH_S)
            if self._held and time.monotonic() > self._in_callback_since_s + self._timeout_s:
                self._stopped_because = (f"a future's callback has not returned within {self._timeout_s} s: "
                                         "the collectives that were asked for after it wait for that")
                self._comm.use_if_there(lib.lc_comm_abort)
                _orders.discard(self)  # The exit must not wait for its thread.
                self._is_over = True
                self.advance_until(lambda: False)


# Python would end a thread wherever it was, and within PyTorch's C++ that aborts the process.
@atexit.register
def _stop() -> None:
    abort_after_uncaught_exception()
    orders = list(_orders)
    _orders.clear()
    for order in orders:
        order._stopped_because = "the program is exiting"
        order.finish()
    for order in orders:
        order._thread.join()


os.register_at_fork(after_in_child=_orders.clear)
