from __future__ import annotations

import itertools
import math
import threading
import time
from ctypes import byref, c_int, c_void_p
from typing import TYPE_CHECKING, Any, Callable, Generic, Iterable, TypeVar

from ._errors import Error
from ._interruptible import TURN_S
from ._native import STATUSES, lib

if TYPE_CHECKING:
    from ._lifetime import Handle

Result = TypeVar("Result")


class Request(Generic[Result]):
    """A collective in flight. Leave its arrays alone until it is over; it keeps them alive."""

    # A signal's handler may raise, or wait for this request, between any two lines. So the outcome is
    # stored without running a line, and all that follows from it can be done again.

    def __init__(self, comm: Handle, arrays: Any, finish: Callable[[], Result]) -> None:
        self._comm = comm
        self._handle = c_void_p()  # The library clears it once the collective has ended.
        self._failures: list[tuple[int, bytes]] = []  # Its status and text, if that was a failure.
        self._is_starting = True  # Then there is no handle yet.
        self._arrays = arrays
        self._finish: Callable[[], Result] | None = finish  # None once the outcome is collected.
        self._lock = threading.RLock()
        self._error: Error | None = None
        self._has_result = False
        self._result: Result

    def wait(self) -> Result:
        """Returns what the blocking call would, or raises what it would, as often as it is asked.

        If Ctrl-C interrupts the wait, the collective goes on, and can be waited for again.
        """
        self._settle(block=True)
        self._comm.tell(self._error)
        return self._result

    def test(self, timeout_s: float = 0) -> bool:
        """Whether it has completed, or does within the timeout. Raises if it has failed."""
        over = self._settle(block=timeout_s > 0, limit_s=time.monotonic() + timeout_s)
        self._comm.tell(self._error)
        return over

    def wait_local(self) -> Result:
        """Returns the exact result as soon as this rank has it, and gives the arrays back.

        This is not success: other ranks may never get the result. If wait() or the communicator's
        agree() then raises, the program must go back to its state before it used the result.
        """
        self._poll_locally(block=True)
        return self._result

    def test_local(self) -> bool:
        """Whether wait_local() would return at once."""
        return self._poll_locally(block=False)

    def _poll_locally(self, block: bool) -> bool:
        while self._handle:
            status = self._in_turn(self._advance_locally, TURN_S if block else 0) or "pending"
            if status == "ready":
                return True
            if status != "pending":
                break
            if not block:
                return False
        self.wait()
        return True

    def _advance_locally(self, timeout_s: float, finish: Callable[[], Result]) -> str:
        handle = self._handle
        status = lib.lc_wait_local_for(handle, timeout_s) if timeout_s else lib.lc_test_local(handle)
        if not handle:
            return "ended"
        if STATUSES[status] == "ready":
            self._keep_result(finish)
        return STATUSES[status]

    def _keep_result(self, finish: Callable[[], Result]) -> None:
        if not self._has_result:
            self._result, self._has_result = finish(), True

    def _settle(self, block: bool, limit_s: float = math.inf) -> bool:
        """Returns whether the outcome is known, at `limit_s` on the monotonic clock at the latest."""
        while block and self._finish and (left_s := limit_s - time.monotonic()) > 0:
            self._in_turn(self._advance, min(left_s, TURN_S))
        self._in_turn(self._advance, 0)
        return not self._finish

    def _in_turn(self, advance: Callable[[float, Callable[[], Result]], Any], timeout_s: float) -> Any:
        """Returns None if the outcome has been collected, or if another thread keeps the turn."""
        if not self._finish:
            return None
        held: list[bool] = []
        try:
            held.extend(map(self._lock.acquire, [True], [timeout_s]))
            finish = self._finish
            return self._comm.use(lambda _: advance(timeout_s, finish)) if held[0] and finish else None
        finally:
            if held and held[0]:
                self._lock.release()

    def _advance(self, timeout_s: float, finish: Callable[[], Result]) -> None:
        handle, done = byref(self._handle), byref(c_int())
        call = (itertools.starmap(lib.lc_wait_for, [(handle, timeout_s, done)]) if timeout_s else
                itertools.starmap(lib.lc_test, [(handle, done)]))
        self._failures.extend(zip(filter(None, call), iter(lib.lc_last_error, None)))
        if self._failures:
            self._error = self._comm.error_of(*self._failures[0])
        elif self._handle:
            return
        else:
            self._keep_result(finish)
        self._finish = self._arrays = None
        self._comm.forget(self)


def wait_all(requests: Iterable[Request[Result]]) -> list[Result]:
    """Waits for all of them. Then returns their results, or raises the first error."""
    requests = list(requests)
    for request in requests:
        request._settle(block=True)
    return [request.wait() for request in requests]
