from __future__ import annotations

import threading
from ctypes import byref, c_int, c_void_p
from typing import Any, Callable, Generic, Iterable, TypeVar

from ._errors import Error, error_of
from ._native import lib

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
            self._result = finish()
        return not self._handle


def wait_all(requests: Iterable[Request[Result]]) -> list[Result]:
    """Waits for all of them. Then returns their results, or raises the first error."""
    requests = list(requests)
    for request in requests:
        request._settle(block=True)
    return [request.wait() for request in requests]
