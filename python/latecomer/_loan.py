from __future__ import annotations

import weakref
from ctypes import c_void_p
from typing import Any, Callable

import numpy as np


class Loan:
    """The base of an array in the library's memory, which goes back when its last view has gone."""

    def __init__(self, size_bytes: int, read_only: bool, give_back: Callable[[c_void_p], None]) -> None:
        self.address = c_void_p()  # For the library to set.
        self.dtype: np.dtype[Any] | None = None  # That of the whole array.
        self._size_bytes, self._read_only = size_bytes, read_only
        finalizer: Any = weakref.finalize(self, give_back, self.address)
        finalizer.atexit = False

    @property
    def __array_interface__(self) -> dict[str, Any]:
        return {"version": 3, "typestr": "|u1", "shape": (self._size_bytes,),
                "data": (self.address.value, self._read_only)}

    def view(self, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        self.dtype = dtype
        return np.asarray(self).view(dtype).reshape(shape)
