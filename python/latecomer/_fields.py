"""Outputs that are only some fields of an array, as `atoms[["x", "y"]]` is.

NumPy calls such a view contiguous, with the other fields as its padding, and the library writes whole elements.
So it writes a stand-in, whose fields are copied when the request, or a later one of its communicator, has ended.
"""

from __future__ import annotations

import weakref
from typing import TYPE_CHECKING, Any, Callable

import numpy as np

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
    owner = array if array.base is None else array.base
    return not (isinstance(owner, np.ndarray) and owner.flags.owndata and owner.dtype == array.dtype)


def _open_outputs() -> list[Outputs]:
    return [outputs for each in list(_undelivered) if (outputs := each())]


def is_yet_to_be_written(array: np.ndarray[Any, Any]) -> bool:
    """The library cannot see this overlap."""
    return bool(_undelivered) and any(np.may_share_memory(array, target)
                                      for outputs in _open_outputs() for _, target in outputs.copies)


class Outputs:
    """Those of one call."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self._request: Request[Any]
        self.copies: list[tuple[np.ndarray[Any, Any], np.ndarray[Any, Any]]] = []  # Stand-ins, and their targets.

    def add(self, target: np.ndarray[Any, Any]) -> np.ndarray[Any, Any]:
        """Returns the array to give to the library."""
        if not _may_have_data_in_gaps(target):
            return target
        self.copies.append((stand_in := np.empty(target.shape, target.dtype), target))
        return stand_in

    def start(self, function: Any, arguments: tuple[Any, ...], arrays: Any,
              finish: Callable[[], Result]) -> Request[Result]:
        if not (self.copies or _undelivered):
            return self._handle.start(function, arguments, arrays, finish)
        earlier = [each._request for each in _open_outputs() if each._handle is self._handle]

        def deliver() -> Result:
            for request in earlier:
                request._settle(block=False)
            for stand_in, target in self.copies:
                _copy_fields(stand_in, target)
            self.copies = []
            return finish()

        self._request = request = self._handle.start(function, arguments, arrays, deliver)
        if self.copies:
            _undelivered[weakref.ref(self, _undelivered.pop)] = None
        return request


def _copy_fields(source: np.ndarray[Any, Any], target: np.ndarray[Any, Any]) -> None:
    """NumPy does not promise that an assignment of whole elements spares their padding."""
    if source.dtype.names is None:
        target[...] = source
    for name in source.dtype.names or ():
        _copy_fields(source[name], target[name])
