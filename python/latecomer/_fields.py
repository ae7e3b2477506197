"""Outputs that are only some fields of an array, as `atoms[["x", "y"]]` is.

NumPy calls such a view contiguous, with the other fields as its padding, and the library writes whole elements.
So it writes a stand-in, whose fields are copied when the request, or a later one of its communicator, is ready.
"""

from __future__ import annotations

import threading
import weakref
from ctypes import byref, c_int
from typing import TYPE_CHECKING, Any, Callable

import numpy as np

from ._errors import ArgumentError
from ._loan import Loan
from ._native import lib

if TYPE_CHECKING:
    from ._lifetime import Handle
    from ._request import Request, Result

_undelivered: dict[weakref.ref[Outputs], None] = {}  # Oldest first. A request that fails drops its own.


def _bytes_in_fields(dtype: np.dtype[Any]) -> int:
    if dtype.subdtype:
        return _bytes_in_fields(dtype.base) * int(np.prod(dtype.shape))
    if dtype.fields is None:
        return dtype.itemsize
    total = end = 0
    for field, offset, *_ in sorted(dtype.fields.values(), key=lambda each: each[1]):
        if offset >= end:  # Fields may overlap.
            total, end = total + _bytes_in_fields(field), offset + field.itemsize
    return total


def _may_have_data_in_gaps(array: np.ndarray[Any, Any]) -> bool:
    if array.dtype.names is None or _bytes_in_fields(array.dtype) == array.itemsize:
        return False
    owner = array.base if isinstance(array.base, np.ndarray) else array
    if isinstance(owner.base, Loan):
        return bool(owner.base.dtype != array.dtype)
    return not (owner.flags.owndata and owner.dtype == array.dtype)


def _uses(handle: Handle, array: np.ndarray[Any, Any]) -> tuple[bool, bool]:
    """Whether an open request writes it, and whether one of another communicator uses it."""
    written, by_others = c_int(), c_int()
    handle.call(lib.lc_buffer_uses, array.ctypes.data, array.nbytes, byref(written), byref(by_others))
    return bool(written), bool(by_others)


def steady(handle: Handle, array: np.ndarray[Any, Any]) -> np.ndarray[Any, Any]:
    """The input to give to the library, which would take a change of the other fields for one of the input."""
    return array.copy() if _may_have_data_in_gaps(array) and not _uses(handle, array)[0] else array


def _open_outputs() -> list[Outputs]:
    return [outputs for each in list(_undelivered) if (outputs := each())]


def is_yet_to_be_written(array: np.ndarray[Any, Any]) -> bool:
    """The library cannot see this overlap."""
    return bool(_undelivered) and any(outputs.will_write(array) for outputs in _open_outputs())


class Outputs:
    """Those of one call."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self._request: Request[Any]
        self._lock = threading.RLock()
        self._copies: list[tuple[np.ndarray[Any, Any], np.ndarray[Any, Any]]] = []  # Stand-ins, and their targets.

    def will_write(self, array: np.ndarray[Any, Any]) -> bool:
        overlaps = any(np.may_share_memory(array, target) for _, target in self._copies)
        return overlaps and not (self._request._settle(block=False) and self._request._error)

    def add(self, target: np.ndarray[Any, Any], in_part: bool = False) -> np.ndarray[Any, Any]:
        """Returns the array to give to the library, which may write it only `in_part`."""
        if not _may_have_data_in_gaps(target):
            return target
        if _uses(self._handle, target)[1]:
            raise ArgumentError("an open request of another communicator uses the output: wait for that one first")
        self._copies.append((stand_in := target.copy() if in_part else np.empty(target.shape, target.dtype), target))
        return stand_in

    def start(self, function: Any, arguments: tuple[Any, ...], arrays: Any,
              finish: Callable[[], Result]) -> Request[Result]:
        if not (self._copies or _undelivered):
            return self._handle.start(function, arguments, arrays, finish)
        earlier = [weakref.ref(each) for each in _open_outputs() if each._handle is self._handle]

        def deliver() -> Result:
            for each in earlier:
                if outputs := each():
                    outputs._write()
            self._write()
            return finish()

        self._request = request = self._handle.start(function, arguments, (arrays, self._copies), deliver)
        if self._copies:
            _undelivered[weakref.ref(self, _undelivered.pop)] = None
        return request

    def _write(self) -> None:
        with self._lock:
            for stand_in, target in self._copies:
                _copy_fields(stand_in, target)
            self._copies = []


def _copy_fields(source: np.ndarray[Any, Any], target: np.ndarray[Any, Any]) -> None:
    """NumPy does not promise that an assignment of whole elements spares their padding."""
    if source.dtype.names is None:
        target[...] = source
    for name in source.dtype.names or ():
        _copy_fields(source[name], target[name])
