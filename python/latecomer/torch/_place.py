"""Where in the program a collective comes from, for the ranks to compare.

While every rank keeps the order of the text, places need not be alike: one rank may issue from a
callback what another issues itself. A rank that has left that order (see _order.py) *insists* on its
place, and any other place is then a mismatch. Only the program's own collectives on a rank that has
kept the order match anything. Labels could not do this, since they must be the same on all ranks.

That leaves a callback that fails, where another rank has none and issues its collectives itself. So from a
failure up to the program's next collective, the ranks must also have added the same callbacks in that group.

A name holds a count, which a spare callback on some ranks shifts. That is harmless only while callbacks keep
their order. Nothing orders those of the program's own futures, so a collective that passes one is refused.
"""

from __future__ import annotations

import ctypes

from .._arrays import reduction
from .._lifetime import Handle
from .._native import lib
from .._request import Request

_NONE = -(1 << 62)
_WORDS = 7
_MAXIMUM = reduction("int64", _WORDS, "max")


def _highest_and_lowest(digest: str | None) -> tuple[int, int]:
    number = int(digest[:15], 16) if digest else 0
    return number, -number


class Place:
    def __init__(self, callback_name: str | None, insists: bool, added: str | None, follows_failure: bool,
                 passes: bool) -> None:
        name = _highest_and_lowest(callback_name) if callback_name or insists else (_NONE, _NONE)
        self._words = (ctypes.c_int64 * _WORDS)(insists, *name, follows_failure, *_highest_and_lowest(added), passes)

    def start_comparison(self, comm: Handle) -> Request[None]:
        address = ctypes.addressof(self._words)
        return comm.start_comparison(lib.lc_iallreduce, (address, address, *_MAXIMUM), self._words)

    def anyone_passes(self) -> bool:
        return bool(self._words[6])

    def callbacks_differ(self) -> bool:
        return self._words[4] != -self._words[5]

    def differs(self) -> bool:
        """Once the comparison has ended. All ranks have the same answer."""
        return any(anyone_asks and highest != -lowest_negated
                   for anyone_asks, highest, lowest_negated in (self._words[:3], self._words[3:6]))
