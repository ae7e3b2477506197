"""Checks arguments before their addresses reach C. No array is copied or converted unasked."""

from __future__ import annotations

import functools
import operator
from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import DTypeLike

from ._errors import ArgumentError
from ._fields import is_yet_to_be_written
from ._native import TYPES

# In the order of lc_op.
Op = Literal["sum", "min", "max", "minloc", "maxloc", "bit_and", "bit_or", "bit_xor",
             "logical_and", "logical_or", "logical_xor", "avg"]
_OP_CODES = {name: code for code, name in enumerate(get_args(Op))}
_FIRST_ADDED_DTYPE = 256  # NumPy numbers those of other packages from here, or with -1.


def indexed(dtype: DTypeLike) -> np.dtype:
    """The dtype that "minloc" and "maxloc" reduce: a `value` of `dtype`, and its `index`."""
    return np.dtype([("value", dtype), ("index", np.int32)], align=True)


@functools.lru_cache
def name_of(dtype: np.dtype) -> str:
    """The same for two dtypes only if they read the same bytes as the same values."""
    if dtype.subdtype:
        return f"{name_of(dtype.base)}{dtype.shape}"
    if dtype.names is None and not 0 <= dtype.num < _FIRST_ADDED_DTYPE:
        return f"{dtype.name} ({dtype.str})"  # Most of the 8-bit floats have one `str`.
    if dtype.names is None:
        return dtype.name if dtype.isnative and dtype.kind in "biufc" else dtype.str
    fields = (f"{name!r}: {name_of(dtype[name])} at {dtype.fields[name][1]}" for name in dtype.names)
    return f"{{{', '.join(fields)}}} of {dtype.itemsize} bytes"


# The types that the library has, and so compares itself.
_TYPE_CODES = {"uint8": TYPES.index("byte"),
               **{name: TYPES.index(name) for name in ("float64", "float32", "float16", "bfloat16",
                                                       "int8", "int16", "uint16", "int32", "uint32",
                                                       "int64", "uint64")},
               **{name_of(indexed(name)): TYPES.index(f"{name}_index")
                  for name in ("float64", "float32", "int32", "int64")}}
_PARTS = {"complex128": "float64", "complex64": "float32"}


def label_of(type_name: str) -> str | None:
    """What the ranks must compare before a call, because the library is told another type."""
    return None if type_name in _TYPE_CODES else type_name


def movement(type_name: str, count: int, size_bytes: int) -> tuple[int, int]:
    """The count and type that the library takes to move `count` elements, of `size_bytes` in all."""
    if type_name in _TYPE_CODES:
        return count, _TYPE_CODES[type_name]
    return size_bytes, _TYPE_CODES["uint8"]


def reduction(type_name: str, count: int, op: Op) -> tuple[int, int, int]:
    """The count, type and op that the library takes to reduce `count` elements."""
    if type_name in _TYPE_CODES:
        return count, _TYPE_CODES[type_name], op_code(op)
    if type_name == "bool":  # As in NumPy, their sum is an or.
        return count, _TYPE_CODES["uint8"], op_code("logical_or" if op == "sum" else op)
    if type_name not in _PARTS:
        raise ArgumentError(f"cannot reduce dtype {type_name}: use float64, float32, float16, "
                            "complex128, complex64, an integer of up to 64 bits, bool or "
                            "latecomer.indexed(), in native byte order")
    if op not in ("sum", "avg"):
        raise ArgumentError(f"op is {op!r}, but complex numbers have only a sum and an avg")
    return 2 * count, _TYPE_CODES[_PARTS[type_name]], op_code(op)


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
    if is_yet_to_be_written(array):
        raise ArgumentError(f"{role} overlaps the output of an open request: wait for that first")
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
