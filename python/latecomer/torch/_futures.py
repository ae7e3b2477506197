"""Gives the callbacks of our futures their turns (see _order.py).

PyTorch runs a callback on the thread that ends the future, or on the caller's if it has ended already,
so timing would decide when it runs. A future that can carry an error to C++ cannot be of a class of
ours. So the methods of PyTorch's own class are replaced.

A callback has a turn in one group only. What it issues in another is labelled (see _place.py).
"""

from __future__ import annotations

import threading
import time
import weakref
from typing import Any, Callable

import torch

from .._errors import Error
from ._order import POLL_S, Order, Turn, is_a_groups_thread, note_failed_callback, wait_at
from ._place import Origin, Place, issued_by_the_program

Callback = Callable[[Any], Any]

plain_then = torch._C.Future.then
_plain_add_done_callback = torch._C.Future.add_done_callback
_plain_wait = torch._C.Future.wait
_plain_collect_all = torch._C._collect_all

_PATIENCE_S = 3


class _Thread(threading.local):
    origin: Origin | None = None  # Of the callback that is running.


_thread = _Thread()
_order_of: weakref.WeakKeyDictionary[Any, Order] = weakref.WeakKeyDictionary()
_waiting: dict[_CallbackTurn, Origin] = {}  # Those that have not returned.


def belonging_to(order: Order | None, future: Any) -> Any:
    if order and future is not None:
        _order_of[future] = order
    return future


def position() -> tuple[int, ...]:
    return _thread.origin.position if _thread.origin else ()


def next_place(order: Order, rank: int) -> tuple[Place, str | None]:
    """For a collective that this thread is about to issue in that group, with its label."""
    origin = _thread.origin
    if origin is None:
        issued_by_the_program[order.birth_ns] += 1
        return Place(), None
    if origin.home in (order.birth_ns, None):
        place = origin.next_place(order, rank, insists=False)
        return place, None if origin.home else place.kind
    # One that has overtaken another of its own group must not wait for those that wait for it.
    first = min(each.position for each in [origin, *list(_waiting.values())] if each.home == origin.home)
    place = origin.next_place(order, rank, insists=not _wait_for_other_groups(origin.home, first))
    if first == origin.position and len(first) == 1 and not origin.is_older_than(order):
        return place, "a callback of another group"  # These keep the order of the text, whatever their functions.
    return place, place.kind


def _wait_for_other_groups(home: int | None, first: tuple[int, ...]) -> bool:
    """For their callbacks above that position. It may give up, since they may in turn be waiting for this one."""
    limit_s = time.monotonic() + _PATIENCE_S
    while any(each.home not in (None, home) and each.position < first for each in list(_waiting.values())):
        if time.monotonic() > limit_s:
            return False
        time.sleep(POLL_S)
    return True


def _call(callback: Callback, future: Any, origin: Origin) -> Any:
    outer, _thread.origin = _thread.origin, origin
    origin.note_start(is_within_another=outer is not None)
    has_failed = False
    try:
        return callback(future)
    except BaseException:
        has_failed = True
        note_failed_callback()
        raise
    finally:
        _thread.origin = outer
        origin.note_end(has_failed)


class _CallbackTurn(Turn):
    is_callback = True

    def __init__(self, order: Order, future: Any, callback: Callback, origin: Origin) -> None:
        super().__init__(origin.position)
        self._order, self._arguments = order, (callback, future, origin)
        self.trigger: torch.futures.Future = torch.futures.Future()

    def run(self, _trigger: Any) -> Any:
        try:
            if not self._arguments[1].done():  # The callback before it is stuck, or has brought it forward.
                return _call(self._refuse, *self._arguments[1:])
            return _call(*self._arguments)
        finally:
            del _waiting[self]
            self._order.callback_has_returned()

    def can_end(self) -> bool:
        return self._arguments[1].done()

    def end(self, order: Order) -> None:
        self.trigger.set_result(None)

    def _refuse(self, _future: Any) -> None:
        self._order.require_running()
        raise Error("a callback cannot run, because the one before it waits for a later collective")


def _attach(plain: Callable[[Any, Callback], Any], future: Any, callback: Callback) -> Any:
    order = _order_of.get(future)
    if order:
        order.advance_until(future.done)
        if order.is_own_thread() and not future.done():  # It is the running callback's own.
            order = None
    origin = Origin(callback, future, order, _thread.origin)
    if not order or order.is_own_thread() or (future.done() and order.is_idle()):
        child = plain(future, lambda done: _call(callback, belonging_to(order, done), origin))
        return belonging_to(order, child)
    turn = _CallbackTurn(order, future, callback, origin)
    child = plain(turn.trigger, turn.run)
    _waiting[turn] = origin
    order.add(turn)
    return belonging_to(order, child)


def _wait(future: Any) -> Any:
    if order := _order_of.get(future):
        order.advance_until(future.done)
    if is_a_groups_thread() and not future.done():
        gate = threading.Lock()
        gate.acquire()
        _plain_add_done_callback(future, lambda _: gate.release())
        while not (future.done() or wait_at(gate, POLL_S)):
            pass
    return _plain_wait(future)


def _collect_all(futures: list[Any]) -> Any:
    collected = _plain_collect_all(futures)
    orders = {_order_of.get(future) for future in futures}
    return belonging_to(orders.pop() if len(orders) == 1 else None, collected)


def give_callbacks_turns() -> None:
    torch._C.Future.then = lambda future, callback: _attach(plain_then, future, callback)
    torch._C.Future.add_done_callback = lambda future, callback: _attach(_plain_add_done_callback, future,
                                                                         callback)
    torch._C.Future.wait = _wait
    torch._C._collect_all = _collect_all
