"""Tells the gate (native/gate.hpp) of the callbacks of futures, and names them.

PyTorch runs a callback on the thread that ends the future, or on the caller's if it has ended already,
so timing would decide when it runs. It tells a back end nothing of callbacks, least of all those of the
program's own futures. So the methods of its class are wrapped.

A callback has a turn in one group only. What it issues in another is labelled, so that it can match
only what the same callback issues on the other ranks: any other order is a mismatch.
"""

from __future__ import annotations

import collections
import functools
import hashlib
import inspect
import itertools
import threading
import time
import weakref
from typing import Any, Callable, Iterator

import torch

from .._errors import Error
from . import _backend, _gates
from ._gates import Gate

Callback = Callable[[Any], Any]

_plain_then = torch._C.Future.then
_plain_add_done_callback = torch._C.Future.add_done_callback
_plain_wait = torch._C.Future.wait
_plain_done = torch._C.Future.done
_plain_collect_all = torch._C._collect_all
_plain_get_future = torch.distributed.Work.get_future

_POLL_S = 0.001
_LOOK_FOR_DEADLOCK_S = 0.005
_PATIENCE_S = 1
_LONGEST_LOOK_S = 0.02  # A stall of the whole process is not held against a callback.


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()


class _Name:
    """The same on all ranks, and no other callback's."""

    def __init__(self, text: str = "", parent: _Name | None = None, function: str = "", count: int = 0) -> None:
        self.text, self._parent, self.function, self._count = text, parent, function, count
        self._counts: dict[str, Iterator[int]] = collections.defaultdict(itertools.count)
        self._issued: dict[int, int] = collections.defaultdict(int)  # Collectives, by their group's birth.
        self._unreturned: dict[_Name, None] = {}  # Of the callbacks that it has added: running, or failed.
        self._unstarted: dict[_Name, None] = {}  # Of those that it has added to the program's own futures.
        self._thread: int | None = None
        self._has_failed = False

    def next_for(self, callback: Callback) -> _Name:
        """Each function is counted by itself, since a rank may add others that the rest do not."""
        while isinstance(callback, functools.partial):
            callback = callback.func
        code = getattr(inspect.unwrap(callback), "__code__", None)
        function = f"{code.co_name}:{code.co_firstlineno}" if code else type(callback).__name__
        count = next(self._counts[function])
        return _Name(_hash(self.text, function, count), self, function, count)

    def note_unordered(self) -> None:
        self._parent._unstarted[self] = None

    def passes_another(self) -> bool:
        """Whether it, or one that has added it, has started before an unordered earlier one of its function."""
        name = self
        while name._parent:
            earlier = list(name._parent._unstarted)
            if any(each.function == name.function and each._count < name._count for each in earlier):
                return True
            name = name._parent
        return False

    def _runs_beside_an_earlier_one(self) -> bool:
        return bool(self._parent) and any(
            each.function == self.function and each._count < self._count and not each._has_failed
            and each._thread != self._thread for each in list(self._parent._unreturned))

    def wait_for_earlier(self, gate: Gate) -> bool:
        """One of its function that runs on another thread may be about to issue there, or may issue nothing.
        Only its return tells, since it counts a collective before that has a turn. Returns `passes_another`."""
        waited_s = 0.0
        while True:
            passes = self.passes_another()  # First, or one that starts between the two looks would escape both.
            if gate.birth_ns in self._issued or waited_s >= _PATIENCE_S or not self._runs_beside_an_earlier_one():
                return passes
            before_s = time.monotonic()
            time.sleep(_POLL_S)
            waited_s += min(time.monotonic() - before_s, _LONGEST_LOOK_S)

    def note_start(self) -> None:
        self._thread = threading.get_ident()
        if self._parent:
            self._parent._unreturned[self] = None
            self._parent._unstarted.pop(self, None)

    def note_end(self, has_failed: bool) -> None:
        self._has_failed = has_failed
        if self._parent and not has_failed:
            del self._parent._unreturned[self]

    def next_place(self, gate: Gate) -> str:
        """Of a collective. The text alone would pass for that of an earlier callback, on a rank that
        has one more of the same function. So this also says how many earlier ones were skipped."""
        self._issued[gate.birth_ns] += 1
        skipped, name = [], self
        while name._parent:
            skipped.append(sum(name._skips(each, gate) for each in list(name._parent._unreturned)))
            name = name._parent
        return _hash(self.text, self._issued[gate.birth_ns], skipped)

    def _skips(self, other: _Name, gate: Gate) -> bool:
        """One that merely runs on another thread does not count, since that depends on timing."""
        return (other.function == self.function and other._count < self._count
                and gate.birth_ns not in other._issued and (other._has_failed or other._thread == self._thread))


class _Origin:
    """Where in the program a callback was added."""

    def __init__(self, gate: Gate | None, number: int, name: _Name, name_in_group: _Name) -> None:
        self.gate = gate  # None if no one group's order says when it runs.
        self.number = number  # Rises with each that the program itself adds.
        self.name = name
        self.name_in_group = name_in_group  # Some ranks may have used the function in other groups too.
        self.label = name.text  # For what it issues outside that group.
        self.birth_ns = time.monotonic_ns()
        self.is_inline = False  # It runs within its line, perhaps before earlier ones of its group.


class _Thread(threading.local):
    origin: _Origin | None = None  # Of the callback that is running.


_thread = _Thread()
_turn_of: weakref.WeakKeyDictionary[Any, tuple[Gate, int]] = weakref.WeakKeyDictionary()  # That ends a future.
_NO_TURN = None, 0
_sequel_of: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()  # Of the handle that a future derives from.
# For a future of no one group: the last position in each that it waits for.
_awaited_by: weakref.WeakKeyDictionary[Any, dict[Gate, int]] = weakref.WeakKeyDictionary()
_called_back: weakref.WeakSet[Any] = weakref.WeakSet()  # Futures whose callback may have told of their end.
_of_the_program: weakref.WeakSet[Any] = weakref.WeakSet()  # Futures that depend on one that the program has made.
_waiting: dict[_CallbackTurn, _Origin] = {}  # Those that have not returned.
_numbers = itertools.count()
_program = _Name()
_program_in: weakref.WeakKeyDictionary[Gate, _Name] = weakref.WeakKeyDictionary()


def _belonging_to(gate: Gate | None, position: int, future: Any) -> Any:
    if gate and future is not None:
        _turn_of[future] = gate, position
    return future


def origin_in_running_callback(gate: Gate) -> tuple[str | None, str, bool, bool]:
    """Of a collective that this thread is about to issue there: its label, and the rest as in native/place.hpp."""
    origin = _thread.origin
    is_at_home = origin.gate is gate
    passes = origin.gate is None and origin.name.wait_for_earlier(gate)
    label = None if is_at_home else _label_away_from_home(origin)
    # On another rank, a callback that is older than the group may have failed before there was one to tell.
    return (label, (origin.name_in_group if is_at_home else origin.name).next_place(gate),
            origin.birth_ns < gate.birth_ns, passes)


def _label_away_from_home(origin: _Origin) -> str:
    if origin.gate is None:
        return origin.label
    while origin.is_inline and any(each.gate and each.number < origin.number for each in list(_waiting.values())):
        time.sleep(_POLL_S)
    # One that has overtaken another of its own group must neither pass for it, nor wait for those that wait for it.
    first = min(each.number for each in [origin, *list(_waiting.values())] if each.gate is origin.gate)
    while any(each.gate not in (None, origin.gate) and each.number < first for each in list(_waiting.values())):
        time.sleep(_POLL_S)
    return origin.name.text if first < origin.number else origin.label


def _call(callback: Callback, future: Any, origin: _Origin) -> Any:
    outer, _thread.origin = _thread.origin, origin
    _backend.set_in_callback(True)
    origin.name.note_start(), origin.name_in_group.note_start()
    has_failed = False
    try:
        return callback(future)
    except BaseException:
        has_failed = True
        _gates.note_failed_callback()
        if origin.gate and _plain_done(future):  # Otherwise we have refused it, and it has not run.
            origin.gate.note_own_failure()
        raise
    finally:
        _thread.origin = outer
        _backend.set_in_callback(outer is not None)
        origin.name.note_end(has_failed), origin.name_in_group.note_end(has_failed)


class _CallbackTurn:
    def __init__(self, gate: Gate, future: Any, callback: Callback, origin: _Origin) -> None:
        self._gate, self._arguments = gate, (callback, future, origin)
        self.trigger: torch.futures.Future = torch.futures.Future()

    def run(self, _trigger: Any) -> Any:
        try:
            if not _plain_done(self._arguments[1]):  # The callback before it is stuck, or has brought it forward.
                return _call(self._refuse, *self._arguments[1:])
            return _call(*self._arguments)
        finally:
            _called_back.add(self._arguments[1])
            del _waiting[self]
            self._gate.callback_has_returned()

    def start(self) -> None:
        self.trigger.set_result(None)

    def _refuse(self, _future: Any) -> None:
        self._gate.require_running()
        raise Error("a callback cannot run, because the one before it waits for a later collective")


def _origin_of(callback: Callback, gate: Gate | None) -> _Origin:
    if outer := _thread.origin:
        return _Origin(gate if outer.gate is gate else None, outer.number,
                       outer.name.next_for(callback), outer.name_in_group.next_for(callback))
    in_group = _program_in.setdefault(gate, _Name("in a group")).next_for(callback) if gate else _Name()
    origin = _Origin(gate, next(_numbers), _program.next_for(callback), in_group)
    if gate:  # These share a label, since ranks may be in different groups. They go by their numbers.
        origin.label = "a callback of another group"
        gate.note_added(in_group.function)
    return origin


def _is_of_collectives(future: Any) -> bool:
    return not isinstance(future, torch.futures.Future) and future not in _of_the_program


def _turns_before(future: Any) -> list[tuple[Gate, int]]:
    return [_turn_of[future]] if future in _turn_of else list(_awaited_by.get(future, {}).items())


def _derived(gate: Gate | None, position: int, future: Any, *causes: Any) -> Any:
    if gate and future is not None:
        _sequel_of[future] = _sequel_of.get(max(causes, key=lambda cause: _turn_of[cause][1]))
    elif future is not None:
        turns = (turn for cause in causes for turn in _turns_before(cause))
        _awaited_by[future] = dict(sorted(turns, key=lambda turn: turn[1]))
        if not all(map(_is_of_collectives, causes)):
            _of_the_program.add(future)
    return _belonging_to(gate, position, future)


def _runs_inline(gate: Gate, position: int, future: Any) -> bool:
    """PyTorch promises that for a future that has ended. If the program cannot know so, timing must not decide."""
    return _plain_done(future) and (gate.has_seen(position) or gate.is_idle() or (
        future in _called_back and all(turn._gate is not gate for turn in list(_waiting))))


def _attach(plain: Callable[[Any, Callback], Any], future: Any, callback: Callback) -> Any:
    gate, position = _turn_of.get(future, _NO_TURN)
    if gate:
        gate.advance_until(lambda: _plain_done(future))
        if gate.is_own_thread() and not _plain_done(future):  # It is the running callback's own.
            gate = None
    origin = _origin_of(callback, gate)
    if not _is_of_collectives(future):
        origin.name.note_unordered()
    origin.is_inline = bool(gate) and not gate.is_own_thread() and _runs_inline(gate, position, future)
    if not gate or gate.is_own_thread() or origin.is_inline:
        child = plain(future, lambda done: _call(callback, _belonging_to(gate, position, done), origin))
        return _derived(gate, position, child, future)
    turn = _CallbackTurn(gate, future, callback, origin)
    child = plain(turn.trigger, turn.run)
    _waiting[turn] = origin
    return _derived(gate, _gates.add_callback(gate, turn.start, _sequel_of.get(future)), child, future)


def _done(future: Any) -> bool:
    if is_done := _plain_done(future):
        for gate, position in _turns_before(future):
            gate.note_seen(position)
    return is_done


def _wait_in_another_groups_callback(gate: Gate, position: int, future: Any) -> None:
    has_ended = threading.Event()
    _plain_add_done_callback(future, lambda _: has_ended.set())
    while not (has_ended.wait(_LOOK_FOR_DEADLOCK_S) or _plain_done(future)):
        gate.avoid_deadlock(position, lambda: _plain_done(future))


def _wait(future: Any) -> Any:
    gate, position = _turn_of.get(future, _NO_TURN)
    if gate:
        gate.advance_until(lambda: _plain_done(future))
        if _thread.origin and not _plain_done(future):
            _wait_in_another_groups_callback(gate, position, future)
    try:
        return _plain_wait(future)
    finally:
        _done(future)


def _collect_all(futures: list[Any]) -> Any:
    collected = _plain_collect_all(futures)
    turns = [_turn_of.get(future, _NO_TURN) for future in futures]
    gates, last = {gate for gate, _ in turns}, max((position for _, position in turns), default=0)
    return _derived(gates.pop() if len(gates) == 1 else None, last, collected, *futures)


def _future_of(work: Any) -> Any:
    _sequel_of[future := _plain_get_future(work)] = work._sequel
    return _belonging_to(work._gate, work._position, future)


def give_callbacks_turns() -> None:
    torch._C.Future.then = lambda future, callback: _attach(_plain_then, future, callback)
    torch._C.Future.add_done_callback = lambda future, callback: _attach(_plain_add_done_callback, future,
                                                                         callback)
    torch._C.Future.wait = _wait
    torch._C.Future.done = _done
    torch._C._collect_all = _collect_all
    _backend.Work.get_future = _future_of
