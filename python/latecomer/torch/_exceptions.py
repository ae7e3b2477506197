"""What the native back end's own errors (native/errors.hpp) become in Python."""

from __future__ import annotations

from .._errors import ArgumentError, Error

_ARGUMENT, _MISMATCH, _TIMEOUT = range(3)


class WaitTimeoutError(Error, TimeoutError):
    """The collective goes on, and can be waited for again."""


def error_of(kind: int, text: str) -> Error:
    error = {_ARGUMENT: ArgumentError, _TIMEOUT: WaitTimeoutError}.get(kind, Error)(text)
    if kind == _MISMATCH:
        error.status, error.cause = "failed", "mismatch"
    return error
