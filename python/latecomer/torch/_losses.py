"""Whom the default group has lost, and a store that does not wait for them.

PyTorch's stores wait for good if their server is frozen or cut off, and so does a file that a frozen rank has
locked. No timeout covers that, and nothing interrupts it. So each request runs on a thread that can be left behind.
"""

from __future__ import annotations

import math
import threading
from collections.abc import Callable, Collection
from concurrent.futures import Future, wait
from ctypes import c_int
from datetime import timedelta
from typing import Any

import torch.distributed as dist

from .. import _interruptible
from .._errors import Error
from .._interruptible import Result
from .._lifetime import Handle
from .._native import CAUSES, Notify, lib
from ._survivors import follow_survivors, later_loss

_LEAST_PATIENCE_S = 10  # A group's timeout may be shorter than a busy machine's delays.
_PATIENCE_AFTER_A_LOSS_S = 1
_USUAL_SERVER = 0

_failures: dict[int, str | None] = {}  # By the thread that has asked. Only a loss has its text.
_world: Handle | None = None  # Of the latest default group that was ours.


@Notify
def _note_failure(cause: int, text: bytes, key: int) -> None:
    _failures[key] = text.decode(errors="replace") if CAUSES[cause] in ("lost", "aborted") else None


def set_world(comm: Handle | None) -> None:
    global _world
    _world = comm
    if comm:
        follow_survivors(comm)


def world() -> Handle | None:
    """The default group's communicator, if that group is ours."""
    return _world if dist.is_initialized() and "latecomer" in dist.get_backend() else None


def _failure_of(comm: Handle) -> tuple[bool, str | None]:
    # The library tells at once of a failure that it knows.
    comm.use_if_there(lib.lc_comm_on_failure, _note_failure, threading.get_ident())
    comm.use_if_there(lib.lc_comm_on_failure, None, None)
    return threading.get_ident() in _failures, _failures.pop(threading.get_ident(), None)


def loss_of(comm: Handle) -> str | None:
    return _failure_of(comm)[1]


def loss_in(comm: Handle, ranks: Collection[int]) -> str | None:
    """Its failure, if this rank can no longer count on one of these."""
    has_failed, text = _failure_of(comm) if ranks else (False, None)
    if not has_failed:
        return None
    comm.use_if_there(lib.lc_find_survivors, survives := (c_int * comm.size)())
    if text and any(rank < comm.size and not survives[rank] for rank in ranks):
        return text
    return later_loss(comm, ranks) or _agreed_loss_in_world(comm, ranks)


def _agreed_loss_in_world(part: Handle, ranks: Collection[int]) -> str | None:
    if not (part.global_ranks and (whole := world()) and whole.job is part.job and has_verdict(whole)):
        return None
    return loss_in(whole, [part.global_ranks[rank] for rank in ranks])


def has_verdict(comm: Handle) -> bool:
    answers: list[int] = []
    comm.use_if_there(lambda pointer: answers.append(lib.lc_find_survivors(pointer, (c_int * comm.size)())))
    return any(answers)


def loss_among(ranks: Collection[int]) -> str | None:
    return loss_in(comm, ranks) if (comm := world()) else None


def failure_to_start(text: str) -> Error:
    error = Error(text)
    error.status = "startup"
    return error


def unless_lost(connect: Callable[[], Result], find_loss: Callable[[], str | None],
                abandon: Callable[[Future[Result]], None] = lambda _: None) -> Result:
    """For Gloo's wait for its connections, which notices no loss."""
    def look() -> None:
        if loss := find_loss():
            raise failure_to_start(f"the group cannot be made: {loss}")

    return _interruptible.call(connect, abandon, look)


class BoundedStore(dist.Store):
    """For a group of these `global_ranks`. Raises after the timeout, or soon after a loss that explains its silence."""

    def __init__(self, store: dist.Store, global_ranks: Collection[int], timeout: timedelta = timedelta()) -> None:
        super().__init__()
        self._store, self._global_ranks = store, global_ranks
        self._patience_s = max(timeout.total_seconds(), _LEAST_PATIENCE_S)
        self._silence: str | None = None

    def add(self, key: str, amount: int) -> int:
        return int(self._ask(0, self._store.add, key, amount))

    def set(self, key: str, value: bytes) -> None:
        self._ask(0, self._store.set, key, value)

    def get(self, key: str) -> bytes:
        return bytes(self._ask(self.wait_s(), self._store.get, key))

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        self._ask(self.wait_s(timeout), self._store.wait, keys, timeout or self._store.timeout)

    def wait_s(self, timeout: timedelta | None = None) -> float:
        """How long a key may take to be set."""
        return (timeout or self._store.timeout).total_seconds() or math.inf

    def dismiss(self, user: Future[Any]) -> None:
        """Fails its requests, and lets it return. Python's exit would end its thread within C++, which aborts."""
        self._silence = "it has been given up"
        wait([user], 2 * _interruptible.TURN_S)

    def _ask(self, wait_s: float, method: Any, *arguments: Any) -> Any:
        waited_s = 0.0  # Counted in turns, so that a pause of this rank is not the store's.

        def look() -> None:
            nonlocal waited_s
            waited_s += _interruptible.TURN_S
            if waited_s >= _PATIENCE_AFTER_A_LOSS_S and self._global_ranks:
                self._silence = self._silence or loss_among({_USUAL_SERVER, *self._global_ranks})
            if waited_s >= wait_s + self._patience_s:
                self._silence = f"PyTorch's store has not answered for {waited_s:.0f} s"
            self._require_answers()

        self._require_answers()
        return _interruptible.call(lambda: method(*arguments), lambda _: None, look)

    def _require_answers(self) -> None:
        if self._silence:
            raise failure_to_start(f"the group cannot be made: {self._silence}")
