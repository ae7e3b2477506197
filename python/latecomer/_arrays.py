"""Checks arguments before their addresses reach C. No array is copied or converted unasked."""

from __future__ import annotations

import operator
from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import DTypeLike

from ._errors import ArgumentError
from ._native import TYPES

# In the order of lc_op.
Op = Literal["sum", "min", "max", "minloc", "maxloc", "bit_and", "bit_or", "bit_xor",
             "logical_and", "logical_or", "logical_xor", "avg"]
_OP_CODES = {name: code for code, name in enumerate(get_args(Op))}


def indexed(dtype: DTypeLike) -> np.dtype:
    """The dtype that "minloc" and "maxloc" reduce: a `value` of `dtype`, and its `index`."""
    return np.dtype([("value", dtype), ("index", np.int32)], align=True)


def _dtype_named(name: str) -> np.dtype:
    value, _, has_index = name.partition("_")
    return indexed(value) if has_index else np.dtype("uint8" if value == "byte" else value)


_TYPE_CODES = {_dtype_named(name): code for code, name in enumerate(TYPES) if name != "bfloat16"}
_PARTS = {np.dtype(np.complex128): np.dtype(np.float64), np.dtype(np.complex64): np.dtype(np.float32)}


def reduction(dtype: np.dtype, count: int, op: Op) -> tuple[int, int, int]:
    """The count, type and op that the library takes for `count` elements of `dtype`."""
    if dtype in _TYPE_CODES:
        return count, _TYPE_CODES[dtype], op_code(op)
    if dtype == np.bool_:  # As in NumPy, their sum is an or.
        return count, TYPES.index("byte"), op_code("logical_or" if op == "sum" else op)
    if dtype not in _PARTS:
        raise ArgumentError(f"cannot reduce dtype {dtype}: use float64, float32, float16, complex128, "
                            "complex64, int32, uint32, int64, uint64, uint8, bool or "
                            "latecomer.indexed(), in native byte order")
    if op not in ("sum", "avg"):
        raise ArgumentError(f"op is {op!r}, but complex numbers have only a sum and an avg")
    return 2 * count, _TYPE_CODES[_PARTS[dtype]], op_code(op)


def op_code(op: Op) -> int:
    if op not in _OP_CODES:
        raise ArgumentError(f"op is {op!r}, but must be one of {', '.join(_OP_CODES)}")
    return _OP_CODES[op]


def c_integer(value: int, role: str) -> int:
    """ctypes would drop the upper bits without a word."""
    if not -(2**31) <= operator.index(value) < 2**31:
        raise ArgumentError(f"{role} is {value}, which is out of range")
    return operator.index(value)


def readable(value: Any, role: str = "the input") -> np.ndarray:
    if type(value) is not np.ndarray and np.ma.isMaskedArray(value):
        raise ArgumentError(f"{role} is a masked array, whose mask would be ignored")
    array = np.asarray(value)
    if array.dtype.hasobject:
        raise ArgumentError(f"{role} holds Python objects, which mean nothing to another process")
    if not (array.flags.c_contiguous and array.flags.aligned):
        raise ArgumentError(f"{role} must be C-contiguous and aligned: pass its copy()")
    return array


def writable(array: np.ndarray, role: str) -> np.ndarray:
    if not isinstance(array, np.ndarray):
        raise ArgumentError(f"{role} must be a NumPy array, not {type(array).__name__}")
    if not readable(array, role).flags.writeable:
        raise ArgumentError(f"{role} is read-only")
    return array


def output(out: np.ndarray | None, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    """`out` may have any shape with the right number of elements."""
    if out is None:
        return np.empty(shape, dtype)
    if writable(out, "out").dtype != dtype:
        raise ArgumentError(f"out has dtype {out.dtype}, but the input has {dtype}")
    if out.shape != shape and out.size != np.prod(shape):
        raise ArgumentError(f"out has shape {out.shape}, but the result has {shape}")
    return out
