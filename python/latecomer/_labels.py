"""Has the library compare what it knows nothing of, such as the dtype of the bytes in a halo block.

The lists of a halo exchange must match, or the communicator fails with a mismatch on every rank. So
a *label* is any text, and travels as empty blocks whose tags are its hash.
"""

from __future__ import annotations

import functools
import hashlib
import math
import struct
from ctypes import addressof, c_uint64
from typing import Any, NamedTuple, Sequence

from ._native import BoundedBlock, TaggedBlock

# The lower the tag, the shorter the list that may have it.
_TAGS = range(16384, 32768)
_PRIME = 16381  # The greatest below their number, so that no two powers of 2 are likely to meet.


class Block(NamedTuple):
    rank: int
    tag: int
    address: int
    size_bytes: int
    type_name: str


def halo_arguments(sends: Sequence[Block], receives: Sequence[Block]) -> tuple[Any, ...]:
    """For lc_ihalo_tagged. What goes from one rank to another is labelled with its types."""
    return (*_c_list(_labelled(sends)), *_c_list(_labelled(receives)))


def bounded_arguments(sends: Sequence[Block], receives: Sequence[Block]) -> tuple[tuple[Any, ...], Any]:
    """For lc_ihalo_bounded, and the array that gets the lengths."""
    rooms = _labelled(receives)
    lengths = (c_uint64 * len(rooms))()
    bounded = (BoundedBlock * len(rooms))(*((*room, addressof(lengths) + 8 * i) for i, room in enumerate(rooms)))
    return (*_c_list(_labelled(sends)), bounded, len(rooms)), lengths


def ring_arguments(label: str, rank: int, size: int) -> tuple[Any, ...]:
    """For an lc_ihalo_tagged that succeeds only if all ranks have the same label."""
    return (*_c_list(_spelled(label, (rank + 1) % size)), *_c_list(_spelled(label, (rank - 1) % size)))


def tag_of_rows(shape: tuple[int, ...]) -> int:
    """For the blocks of a call that counts in rows of this shape, where the library counts in elements."""
    if math.prod(shape) == 1:
        return 0
    return _TAGS[functools.reduce(lambda code, length: 127 * code + length, shape) % _PRIME]


def _labelled(blocks: Sequence[Block]) -> list[tuple[int, int, int, int]]:
    """Empty blocks count too, since the receiver of a bounded halo cannot know which they are."""
    labels: dict[int, list[str]] = {}
    for block in sorted(blocks, key=lambda block: block.tag):  # As the library pairs them.
        labels.setdefault(block.rank, []).append(block.type_name)
    fields = [block[:4] for block in blocks]
    for rank, names in labels.items():
        if set(names) != {"float64"}:  # One type can be told by having no label.
            fields += _spelled(" ".join(names), rank)
    return fields


@functools.lru_cache(maxsize=1024)
def _spelled(label: str, rank: int) -> tuple[tuple[int, int, int, int], ...]:
    words = struct.unpack_from("<6H", hashlib.sha256(label.encode()).digest())  # In any order, that is 74 bits.
    return tuple((rank, _TAGS[word % len(_TAGS)], 0, 0) for word in words)


def _c_list(fields: Sequence[tuple[int, ...]]) -> tuple[Any, int]:
    return (TaggedBlock * len(fields))(*fields), len(fields)
