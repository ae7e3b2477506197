from __future__ import annotations

import math
import threading
import time
from ctypes import byref, c_int, c_void_p
from typing import Any, Callable, Generic, Iterable, TypeVar

from ._errors import Error, error_of
from ._interruptible import TURN_S
from ._native import STATUSES, lib

Result = TypeVar("Result")


class Request(Generic[Result]):
    """A collective in flight. Leave its arrays alone until it is over; it keeps them alive."""

    def __init__(self, comm: int, in_flight: dict[Request[Any], None], arrays: Any,
                 finish: Callable[[], Result]) -> None:
        self._comm = comm
        self._handle = c_void_p()
        self._arrays = arrays
        self._finish: Callable[[], Result] | None = finish  # None once the outcome is known.
        self._lock = threading.Lock()
        self._error: Error | None = None
        self._has_result = False
        self._result: Result
        self._in_flight = in_flight
        in_flight[self] = None

    def wait(self) -> Result:
        """Returns what the blocking call would, or raises what it would, as often as it is asked.

        If Ctrl-C interrupts the wait, the collective goes on, and can be waited for again.
        """
        self._settle(block=True)
        if self._error:
            raise self._error
        return self._result

    def test(self, timeout_s: float = 0) -> bool:
        """Whether it has completed, or does within the timeout. Raises if it has failed."""
        over = self._settle(block=timeout_s > 0, limit_s=time.monotonic() + timeout_s)
        if self._error:
            raise self._error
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
        if not self._lock.acquire(block):
            return False
        try:
            if self._finish and self._handle:
                status = STATUSES.index("pending") if block else lib.lc_test_local(self._handle)
                while block and STATUSES[status] == "pending":
                    status = lib.lc_wait_local_for(self._handle, TURN_S)
                if STATUSES[status] == "ready":
                    self._keep_result(self._finish)
                if STATUSES[status] in ("ready", "pending"):
                    return self._has_result
        finally:
            self._lock.release()
        self.wait()
        return True

    def _keep_result(self, finish: Callable[[], Result]) -> None:
        if not self._has_result:
            self._result, self._has_result = finish(), True

    def _settle(self, block: bool, limit_s: float = math.inf) -> bool:
        """Returns whether the outcome is known, at `limit_s` on the monotonic clock at the latest."""
        while block and (left_s := limit_s - time.monotonic()) > 0:
            if self._take_turn(min(left_s, TURN_S)):
                return True
        return self._take_turn(0)

    def _take_turn(self, timeout_s: float) -> bool:
        if not self._lock.acquire(timeout=timeout_s):
            return False
        try:
            if self._finish and self._advance(timeout_s, self._finish):
                self._finish = self._arrays = None
                del self._in_flight[self]
            return not self._finish
        finally:
            self._lock.release()

    def _advance(self, timeout_s: float, finish: Callable[[], Result]) -> bool:
        if not self._handle:
            # A signal's handler raised just as the library gave its answer, which is lost.
            self._error = Error("the wait was interrupted, so the request's outcome is unknown")
            self._error.in_doubt = True
            return True
        handle, done = byref(self._handle), byref(c_int())
        status = lib.lc_wait_for(handle, timeout_s, done) if timeout_s else lib.lc_test(handle, done)
        if status != 0:
            self._error = error_of(status, self._comm)
        elif not self._handle:
            self._keep_result(finish)
        return not self._handle


def wait_all(requests: Iterable[Request[Result]]) -> list[Result]:
    """Waits for all of them. Then returns their results, or raises the first error."""
    requests = list(requests)
    for request in requests:
        request._settle(block=True)
    return [request.wait() for request in requests]
