"""Makes it an error if ranks that have left the order of the text (_order.py) pair the wrong collectives.

A collective's *kind* says which functions' callbacks it comes from. Wherever a rank cannot vouch for the
order of different kinds, all ranks must have the same kind. Within a kind the n-th meets the n-th, unless
some rank *passes* an earlier callback, one that has failed or has not returned. Then all ranks must also
have the same *number*, which says where in the text the callback was added.

Nothing tells what a passed callback would have issued. So one that only some ranks have added can make
the numbers of the same callback differ, or those of different ones equal.
"""

from __future__ import annotations

import collections
import ctypes
import functools
import hashlib
import itertools
import threading
import time
import weakref
from typing import Any

from .._arrays import reduction
from .._lifetime import Handle
from .._native import lib
from .._request import Request
from ._order import Order

_ANY = -(1 << 62)
_MAXIMUM_OF_SIX = reduction("int64", 6, "max")

_lock = threading.RLock()
_positions = itertools.count()
_unfinished: dict[str, dict[Origin, None]] = collections.defaultdict(dict)  # By the outermost function.


class _Siblings:
    """The callbacks of one function that one text has added."""

    def __init__(self) -> None:
        self.alive: weakref.WeakSet[Origin] = weakref.WeakSet()
        self.added = 0
        self.active: collections.Counter[int | None] = collections.Counter()  # By their futures' groups.


class Text:
    """The program's, or a callback's. Groups go by their births, so as not to be kept alive."""

    def __init__(self) -> None:
        self.issued: collections.Counter[int | None] = collections.Counter()  # Collectives, by group.
        self.callbacks: dict[str, _Siblings] = collections.defaultdict(_Siblings)


program = Text()


class Origin(Text):
    """A callback, from the line that adds it. It is *active* once it has issued a collective or added a callback."""

    def __init__(self, callback: Any, order: Order | None, outer: Origin | None) -> None:
        super().__init__()
        while isinstance(callback, functools.partial):
            callback = callback.func
        code = getattr(callback, "__code__", None)
        self._function = f"{code.co_name}:{code.co_firstlineno}" if code else type(callback).__name__
        self._outers: tuple[Origin, ...] = (*outer._outers, outer) if outer else ()
        self._group = order and order.birth_ns
        self.home = self._group if not outer or outer.home == self._group else None  # Whose order times it.
        self.birth_ns: int = outer.birth_ns if outer else time.monotonic_ns()
        self._adding_thread, self._added_since = threading.get_ident(), 0
        self._is_active = False
        with _lock:
            if outer:
                outer._become_active()
            self.position: tuple[int, ...] = (*(outer.position if outer else ()), next(_positions))  # In the text.
            self._issued_before = dict((outer or program).issued)
            self._siblings = (outer or program).callbacks[self._function]
            self._siblings.alive.add(self)
            self._siblings.added += 1
            self._index, self._active_before = self._siblings.added, self._siblings.active.copy()
            self._family: dict[Origin, None] = outer._family if outer else _unfinished[self._function]
            self._family[self] = None

    def note_start(self) -> None:
        if self._adding_thread == threading.get_ident():  # On any other this would depend on timing.
            self._added_since = self._siblings.added - self._index

    def note_return(self) -> None:
        """One that fails stays unfinished for good: on other ranks it may issue at any time."""
        with _lock:
            del self._family[self]

    def is_older_than(self, order: Order) -> bool:
        return self.birth_ns < order.birth_ns

    def next_place(self, order: Order, insists: bool) -> Place:
        with _lock:
            self._become_active()
            self.issued[order.birth_ns] += 1
            kind = repr((self._path(order), self.issued[order.birth_ns]))
            number = repr([each._number(order.birth_ns) for each in (*self._outers, self)])
            return Place(kind, number, insists, self._passes_its_own_kind(order))

    def _become_active(self) -> None:
        if not self._is_active:
            self._is_active = True
            self._siblings.active[self._group] += 1
            for each in self._siblings.alive:
                each._active_before[self._group] += each._index > self._index

    def _number(self, group: int) -> tuple[int, ...]:
        """Leaves out the siblings that have returned without being active, since any rank may have more of those."""
        undecided = collections.Counter(each._group for each in self._siblings.alive
                                        if each._index < self._index and not each._is_active and each in self._family)
        earlier = sum(count for its_group, count in (self._active_before + undecided).items()
                      if (its_group == group) == (self._group == group))
        return earlier, self._added_since, self._issued_before.get(group, 0), self._issued_before.get(self._group, 0)

    def _passes_its_own_kind(self, order: Order) -> bool:
        own = self._path(order)
        paths = (each._path(order) for each in self._family
                 if each.position < self.position and each not in self._outers)
        return any(path == own[:len(path)] for path in paths)

    def _path(self, order: Order) -> list[object]:
        """One function may serve several groups, also after it has failed in an earlier one."""
        return [(each._function, each._group == order.birth_ns, each.is_older_than(order))
                for each in (*self._outers, self)]


def _word(text: str) -> int:
    return int(hashlib.sha256(text.encode()).hexdigest()[:15], 16) if text else 0


class Place:
    """Is compared by a maximum, since unlike a label it counts only if some rank *insists* on it.
    Otherwise one rank may issue from a callback what another issues itself. The program's own has no kind."""

    def __init__(self, kind: str = "", number: str = "", insists: bool = False, passes: bool = False) -> None:
        self.kind, self._number, self._insists, self._passes = kind, number, insists, passes

    def start_comparison(self, comm: Handle, insists: bool) -> Request[None]:
        insists |= self._insists
        kind, number = _word(self.kind), _word(self.kind + self._number)
        kinds = (kind, -kind) if kind or insists else (_ANY, _ANY)
        self._words = (ctypes.c_int64 * 6)(insists, *kinds, self._passes, number, -number)
        address = ctypes.addressof(self._words)
        return comm.start_comparison(lib.lc_iallreduce, (address, address, *_MAXIMUM_OF_SIX), self._words)

    def differs(self) -> bool:
        """Once the comparison has ended. All ranks have the same answer."""
        return any(anyone_insists and highest != -lowest_negated
                   for anyone_insists, highest, lowest_negated in (self._words[:3], self._words[3:]))
