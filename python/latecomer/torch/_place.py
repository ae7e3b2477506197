"""Where in the program a collective comes from, for the ranks to compare.

While every rank keeps the order of the text, places need not be alike: one rank may issue from a
callback what another issues itself. A rank that has left that order (see _order.py) *insists* on its
place, and any other place is then a mismatch. Only the program's own collectives on a rank that has
kept the order match anything. Labels could not do this, since they must be the same on all ranks.
"""

from __future__ import annotations

import ctypes

from .._arrays import reduction
from .._lifetime import Handle
from .._native import lib
from .._request import Request

_NONE = -(1 << 62)
_MAXIMUM_OF_THREE = reduction("int64", 3, "max")


class Place:
    def __init__(self, callback_name: str | None, insists: bool) -> None:
        number = int(callback_name[:15], 16) if callback_name else 0
        highest_and_lowest = (number, -number) if callback_name or insists else (_NONE, _NONE)
        self._words = (ctypes.c_int64 * 3)(insists, *highest_and_lowest)

    def start_comparison(self, comm: Handle) -> Request[None]:
        address = ctypes.addressof(self._words)
        return comm.start_comparison(lib.lc_iallreduce, (address, address, *_MAXIMUM_OF_THREE), self._words)

    def differs(self) -> bool:
        """Once the comparison has ended. All ranks have the same answer."""
        anyone_insists, highest, lowest_negated = self._words
        return bool(anyone_insists) and highest != -lowest_negated
