"""Makes it an error if ranks that have left the order of the text (_order.py) pair the wrong collectives.

A collective's *kind* says which functions' callbacks it comes from. Each rank issues those of one kind
in the order of the text: one that would pass an unfinished or failed callback of its kind is refused.
And wherever a rank cannot vouch for the order of different kinds, all ranks must have the same kind.
So the n-th of a kind meets the n-th of that kind. Callbacks are never counted, so it does not matter
how many a rank adds that issue nothing.

The program's own collectives have no callback to be known by. After a callback has raised, the next of
them must come from the same line on all ranks.
"""

from __future__ import annotations

import collections
import ctypes
import functools
import hashlib
import itertools
import sys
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

_numbers = itertools.count()
# By the function of the outermost callback. One whose future has been dropped can never run.
_unfinished: dict[str, weakref.WeakValueDictionary[int, Origin]] = collections.defaultdict(
    weakref.WeakValueDictionary)
_failed: list[Origin] = []  # Keeps them unfinished for good: on other ranks they may issue at any time.


class Origin:
    """A callback, from the line that adds it. Groups go by their births, so as not to be kept alive."""

    def __init__(self, callback: Any, order: Order | None, outer: Origin | None) -> None:
        while isinstance(callback, functools.partial):
            callback = callback.func
        code = getattr(callback, "__code__", None)
        self._function = f"{code.co_name}:{code.co_firstlineno}" if code else type(callback).__name__
        self._outers: tuple[Origin, ...] = (*outer._outers, outer) if outer else ()
        self._group = order and order.birth_ns
        self.home = self._group if not outer or outer.home == self._group else None  # Whose order times it.
        self.position: tuple[int, ...] = (*(outer.position if outer else ()), next(_numbers))  # In the text.
        self.birth_ns: int = outer.birth_ns if outer else time.monotonic_ns()
        self._issued: collections.Counter[int] = collections.Counter()  # By group.
        self._has_failed = False
        self._is_loose = not (order or outer)  # It has no turn, the program has added it, and it has not started.
        self._family: Any = outer._family if outer else _unfinished[self._function]
        self._family[self.position[-1]] = self
        self.adding_thread: int | None = None  # Set once its line has been passed.

    def note_start(self, is_within_another: bool) -> None:
        """If the program itself ends a future of its own, the text says that the callback runs there.
        That is another kind, and so is each way to pass others."""
        if self._is_loose and self.adding_thread == threading.get_ident() and not is_within_another:
            waiting = [each.position < self.position for each in self._relatives() if each._is_loose]
            self._function += f" by hand {any(waiting) and (sum(waiting), len(waiting))}"
        self._is_loose = False

    def note_end(self, has_failed: bool) -> None:
        self._has_failed = has_failed
        if has_failed:
            _failed.append(self)
        else:
            del self._family[self.position[-1]]

    def is_older_than(self, order: Order) -> bool:
        return self.birth_ns < order.birth_ns

    def next_kind(self, order: Order) -> str:
        self._issued[order.birth_ns] += 1
        return repr((self._path(order), self._issued[order.birth_ns]))

    def passes_its_own_kind(self, order: Order) -> bool:
        """What follows a callback's first collective is of other kinds, so from then on it may fail."""
        own = self._path(order)
        for other in self._relatives():
            if other.position < self.position and other not in self._outers:
                path = other._path(order)
                is_spent = other._has_failed and path == own and other._issued[order.birth_ns]
                if path == own[:len(path)] and not is_spent:
                    return True
        return False

    def _path(self, order: Order) -> list[object]:
        """One function may serve several groups, also after it has failed in an earlier one."""
        return [(each._function, each._group == order.birth_ns, each.is_older_than(order))
                for each in (*self._outers, self)]

    def _relatives(self) -> list[Origin]:
        return [each for reference in self._family.valuerefs() if (each := reference())]


def _lines_of_the_stack() -> int:
    lines, frame = [], sys._getframe()
    while frame := frame.f_back:
        lines.append(frame.f_lineno or 0)
    return hash(tuple(lines)) >> 4


class Place:
    """Is compared by a maximum, since unlike a label it counts only if some rank *insists* on it.
    Otherwise one rank may issue from a callback what another issues itself."""

    def __init__(self, kind: str | None) -> None:
        self.is_the_programs = kind is None
        self._kind = int(hashlib.sha256(kind.encode()).hexdigest()[:15], 16) if kind else 0
        self._line = self._kind or _lines_of_the_stack()

    def start_comparison(self, comm: Handle, insists_on_kind: bool, insists_on_line: bool) -> Request[None]:
        kinds = (self._kind, -self._kind) if self._kind or insists_on_kind else (_ANY, _ANY)
        self._words = (ctypes.c_int64 * 6)(insists_on_kind, *kinds, insists_on_line, self._line, -self._line)
        address = ctypes.addressof(self._words)
        return comm.start_comparison(lib.lc_iallreduce, (address, address, *_MAXIMUM_OF_SIX), self._words)

    def differs(self) -> bool:
        """Once the comparison has ended. All ranks have the same answer."""
        return any(anyone_insists and highest != -lowest_negated
                   for anyone_insists, highest, lowest_negated in (self._words[:3], self._words[3:]))
