"""Makes it an error if ranks that have left the order of the text (_order.py) pair the wrong collectives.

A collective's *kind* says which functions' callbacks it comes from. Wherever a rank cannot vouch for the
order of different kinds, all ranks must have the same kind. Within a kind the n-th meets the n-th, unless
some rank *passes* an earlier callback, one that has failed or has not returned. Then all ranks must also
have the same *mark*: how many collectives had been asked for when the callback was added. To pass one with
the same mark is refused. So it does not matter how many callbacks a rank adds that issue nothing.

The exception is a pass that the program itself has chosen, by dropping a future of its own or by ending
it by hand. That is like the order of two of its lines, so the ranks only compare how many were passed.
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

import torch

from .._arrays import reduction
from .._lifetime import Handle
from .._native import lib
from .._request import Request
from ._order import Order

_ANY = -(1 << 62)
_MAXIMUM_OF_NINE = reduction("int64", 9, "max")

_positions = itertools.count()
_unfinished: dict[str, dict[Origin, None]] = collections.defaultdict(dict)  # By the outermost function.
issued_by_the_program: collections.Counter[int | None] = collections.Counter()  # By group.


class Origin:
    """A callback, from the line that adds it. Groups go by their births, so as not to be kept alive."""

    def __init__(self, callback: Any, future: Any, order: Order | None, outer: Origin | None) -> None:
        while isinstance(callback, functools.partial):
            callback = callback.func
        code = getattr(callback, "__code__", None)
        self._function = f"{code.co_name}:{code.co_firstlineno}" if code else type(callback).__name__
        self._outers: tuple[Origin, ...] = (*outer._outers, outer) if outer else ()
        self._group = order and order.birth_ns
        self.home = self._group if not outer or outer.home == self._group else None  # Whose order times it.
        self.position: tuple[int, ...] = (*(outer.position if outer else ()), next(_positions))  # In the text.
        self.birth_ns: int = outer.birth_ns if outer else time.monotonic_ns()
        self._issued: collections.Counter[int | None] = collections.Counter()  # By group.
        self._issued_before = dict(outer._issued if outer else issued_by_the_program)
        self._has_started = self._has_failed = self._is_by_hand = False
        is_the_programs = not (order or outer) and isinstance(future, torch.futures.Future)
        self._own_future = weakref.ref(future) if is_the_programs else None
        self._adding_thread = threading.get_ident()
        self._family: dict[Origin, None] = outer._family if outer else _unfinished[self._function]
        self._family[self] = None

    def note_start(self, is_within_another: bool) -> None:
        self._has_started = True
        if self._own_future and not is_within_another:
            self._is_by_hand = self._adding_thread == threading.get_ident()

    def note_end(self, has_failed: bool) -> None:
        """One that fails stays unfinished for good: on other ranks it may issue at any time."""
        self._has_failed = has_failed
        if not has_failed:
            del self._family[self]

    def is_older_than(self, order: Order) -> bool:
        return self.birth_ns < order.birth_ns

    def next_place(self, order: Order, rank: int, insists: bool) -> Place:
        self._issued[order.birth_ns] += 1
        path, mark, relatives = self._path(order), self._mark(order), list(self._family)
        passed = [each for each in relatives if each.position < self.position and each not in self._outers
                  and each._may_issue(path, order)]
        if alike := [each for each in passed if _starts_with(mark, each._mark(order))]:
            first = (*self._outers, self)[0]
            if all(each._is_dropped() or first._has_chosen_to_pass(each) for each in alike):
                mark += [len(alike), sum(first._has_chosen_to_pass(each) for each in relatives)]
            else:
                mark = [f"refused by rank {rank}"]
        return Place(repr((path, self._issued[order.birth_ns])), repr(mark), insists, bool(passed))

    def _may_issue(self, path: list[object], order: Order) -> bool:
        """What follows a callback's first collective is of other kinds, so from then on it may fail."""
        own = self._path(order)
        return _starts_with(path, own) and not (self._has_failed and path == own and self._issued[order.birth_ns])

    def _is_dropped(self) -> bool:
        return self._own_future is not None and self._own_future() is None and not self._has_started

    def _has_chosen_to_pass(self, other: Origin) -> bool:
        return self._is_by_hand and other._own_future is not None and (other._has_failed or not other._has_started)

    def _path(self, order: Order) -> list[object]:
        """One function may serve several groups, also after it has failed in an earlier one."""
        return [(each._function, each._group == order.birth_ns, each.is_older_than(order))
                for each in (*self._outers, self)]

    def _mark(self, order: Order) -> list[object]:
        """Counts those in the collective's group and in the future's. Ranks may differ in any other."""
        return [(each._issued_before.get(order.birth_ns, 0), each._issued_before.get(each._group, 0))
                for each in (*self._outers, self)]


def _starts_with(whole: list[object], part: list[object]) -> bool:
    return whole[:len(part)] == part


def _word(text: str) -> int:
    return int(hashlib.sha256(text.encode()).hexdigest()[:15], 16) if text else 0


class Place:
    """Is compared by a maximum, since unlike a label it counts only if some rank *insists* on it.
    Otherwise one rank may issue from a callback what another issues itself. The program's own has no kind."""

    def __init__(self, kind: str = "", mark: str = "", insists: bool = False, passes: bool = False) -> None:
        self.kind, self._mark, self._insists, self._passes = kind, mark, insists, passes

    def start_comparison(self, comm: Handle, insists: bool, is_strict: bool) -> Request[None]:
        insists |= self._insists
        kind, mark = _word(self.kind), _word(self.kind + self._mark)
        kinds = (kind, -kind) if kind or insists else (_ANY, _ANY)
        self._words = (ctypes.c_int64 * 9)(insists, *kinds, is_strict, kind, -kind, self._passes, mark, -mark)
        address = ctypes.addressof(self._words)
        return comm.start_comparison(lib.lc_iallreduce, (address, address, *_MAXIMUM_OF_NINE), self._words)

    def differs(self) -> bool:
        """Once the comparison has ended. All ranks have the same answer."""
        return any(anyone_insists and highest != -lowest_negated
                   for anyone_insists, highest, lowest_negated in (self._words[:3], self._words[3:6], self._words[6:]))
