from __future__ import annotations

import threading
from ctypes import byref, c_int, c_void_p
from typing import Any, Callable, Generic, Iterable, TypeVar

from ._errors import Error, error_of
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
        """Returns what the blocking call would, or raises what it would, as often as it is asked."""
        self._settle(block=True)
        if self._error:
            raise self._error
        return self._result

    def test(self) -> bool:
        """Whether it has completed. Does not block, but raises if it has failed."""
        over = self._settle(block=False)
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
                status = (lib.lc_wait_local if block else lib.lc_test_local)(self._handle)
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

    def _settle(self, block: bool) -> bool:
        if not self._lock.acquire(block):
            return False
        try:
            if self._finish and self._advance(block, self._finish):
                self._finish = self._arrays = None
                del self._in_flight[self]
            return not self._finish
        finally:
            self._lock.release()

    def _advance(self, block: bool, finish: Callable[[], Result]) -> bool:
        if not self._handle:
            # A signal's handler raised just as the library gave its answer, which is lost.
            self._error = Error("the wait was interrupted, so the request's outcome is unknown")
            self._error.in_doubt = True
            return True
        handle = byref(self._handle)
        status = lib.lc_wait(handle) if block else lib.lc_test(handle, byref(c_int()))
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
