"""Outputs that are only some fields of an array, as `atoms[["x", "y"]]` is.

NumPy calls such a view contiguous, with the other fields as its padding, and the library writes whole elements.
So it writes a stand-in, whose fields are copied when the request, or a later one of its communicator, is ready.
The library cannot see what a stand-in's target overlaps, so its checks for that are made here.
"""

from __future__ import annotations

import threading
import weakref
from collections.abc import Iterator
from ctypes import byref, c_int
from typing import TYPE_CHECKING, Any, Callable, NamedTuple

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


def _leaves(array: np.ndarray[Any, Any]) -> Iterator[np.ndarray[Any, Any]]:
    """Its fields that have none of their own. NumPy does not promise that an assignment of whole elements spares their padding."""
    if array.dtype.names is None:
        yield array
    for name in array.dtype.names or ():
        yield from _leaves(array[name])


def _written_parts(target: np.ndarray[Any, Any]) -> list[np.ndarray[Any, Any]]:
    return list(_leaves(target)) if _may_have_data_in_gaps(target) else [target]


def _require_apart(targets: list[np.ndarray[Any, Any]]) -> None:
    """Different fields of the same elements are."""
    earlier: list[np.ndarray[Any, Any]] = []
    for target in sorted((each for each in targets if each.size), key=lambda each: each.ctypes.data):
        earlier = [each for each in earlier if np.may_share_memory(each, target)]
        if any(np.shares_memory(own, other) for each in earlier
               for own in _written_parts(target) for other in _written_parts(each)):
            raise ArgumentError("two halo blocks to receive overlap")
        earlier.append(target)


class _Copy(NamedTuple):
    stand_in: np.ndarray[Any, Any]
    target: np.ndarray[Any, Any]
    written: Callable[[], int] | None  # How many elements the call has written, unless that is all.

    def make(self) -> None:
        count = self.written() if self.written else None
        source, target = (np.asarray(each).reshape(-1)[:count] for each in (self.stand_in, self.target))
        for values, field in zip(_leaves(source), _leaves(target)):
            field[...] = values


class Outputs:
    """Those of one call."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self._request: Request[Any]
        self._lock = threading.RLock()
        self._targets: list[np.ndarray[Any, Any]] = []
        self._copies: list[_Copy] = []

    def will_write(self, array: np.ndarray[Any, Any]) -> bool:
        overlaps = any(np.may_share_memory(array, each.target) for each in self._copies)
        return overlaps and not (self._request._settle(block=False) and self._request._error)

    def add(self, target: np.ndarray[Any, Any], count: Callable[[], int] | None = None) -> np.ndarray[Any, Any]:
        """Returns the array to give to the library. If that writes only its start, `count` will say how much."""
        self._targets.append(target)
        if not _may_have_data_in_gaps(target):
            return target
        if _uses(self._handle, target)[1]:
            raise ArgumentError("an open request of another communicator uses the output: wait for that one first")
        self._copies.append(_Copy(stand_in := np.empty(target.shape, target.dtype), target, count))
        return stand_in

    def add_beside(self, given: np.ndarray[Any, Any], target: np.ndarray[Any, Any],
                   *in_place: int) -> tuple[np.ndarray[Any, Any], np.ndarray[Any, Any]]:
        """The input and output for the library, if those may overlap only with the input so many bytes into the target."""
        source, room = steady(self._handle, given), self.add(target)
        if ((source is not given or room is not target) and np.may_share_memory(given, target)
                and given.ctypes.data - target.ctypes.data not in in_place):
            raise ArgumentError("the buffers overlap, but the call is not in place")
        return source, room

    def start(self, function: Any, arguments: tuple[Any, ...], arrays: Any,
              finish: Callable[[], Result]) -> Request[Result]:
        if not (self._copies or _undelivered):
            return self._handle.start(function, arguments, arrays, finish)
        if self._copies:
            _require_apart(self._targets)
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
            for each in self._copies:
                each.make()
            self._copies, self._targets = [], []
