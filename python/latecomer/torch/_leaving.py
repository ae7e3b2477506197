"""Ends the waits, outside the library, for a worker that has exited or is lost.

A worker that exits without an error stays until the others are done, since they may need it. So they
would not see it go, if they waited for it in the store or in Gloo.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import math
import os
import time
from datetime import timedelta
from typing import Any, Container

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._errors import Error
from .._lifetime import keep_until_exit
from .._native import CAUSES, Notify, lib

_LEFT = "latecomer/left"  # One more than the rank of a worker that has exited.
_HAS_NO_SERVER = "latecomer/no-server"
_POLL_S = 0.01
# In version 1, all workers wait for each other after making a group, even those outside it.
_ALL_WAIT = torch.__version__.startswith("1.")

# For the latest store without a server: a file in which each worker locks a byte for as long as it lives.
_presence: int | None = None
_losses: dict[int, str] = {}  # By the id of the communicator.


@Notify
def _note_failure(cause: int, text: bytes, key: int) -> None:
    if CAUSES[cause] in ("lost", "aborted"):
        _losses[key] = text.decode(errors="replace")


def announce() -> None:
    if not dist.is_initialized():
        return
    store = c10d._get_default_store()
    with contextlib.suppress(RuntimeError):
        store.set(_LEFT, str(dist.get_rank() + 1))
    while isinstance(store, dist.PrefixStore) and hasattr(store, "underlying_store"):
        store = store.underlying_store
    if isinstance(store, dist.TCPStore):
        keep_until_exit(store)  # It may be this worker that serves it.


def stand_in_for_server(store: dist.Store, path: str, rank: int) -> None:
    """For a store that has no server whose end would tell. It lasts beyond destroy_process_group."""
    global _presence
    owner, store = os.getpid(), dist.PrefixStore("default_pg", store)
    if _presence is not None:
        os.close(_presence)
    _presence = os.open(f"{path}-presence", os.O_RDWR | os.O_CREAT, 0o600)
    fcntl.lockf(_presence, fcntl.LOCK_EX, 1, rank)
    store.set(_HAS_NO_SERVER, "1")

    @atexit.register
    def tell() -> None:
        if os.getpid() == owner:
            with contextlib.suppress(RuntimeError):
                store.set(_LEFT, str(rank + 1))


def _has_no_server() -> bool:
    return _presence is not None and c10d._get_default_store().add(_HAS_NO_SERVER, 0) > 0


def _has_ended(rank: int) -> bool:
    try:
        fcntl.lockf(_presence, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, rank)
    except OSError:
        return False
    return True


def _who_is_gone(members: Container[int]) -> str | None:
    if not dist.is_initialized():
        return None
    if world := getattr(c10d._get_default_group(), "communicator", None):
        # The library tells at once of a failure that it knows.
        world._handle.use_if_there(lib.lc_comm_on_failure, _note_failure, world.id)
        world._handle.use_if_there(lib.lc_comm_on_failure, None, None)
        if world.id in _losses:
            return _losses.pop(world.id)
    rank = c10d._get_default_store().add(_LEFT, 0) - 1
    if rank < 0 and not world and _has_no_server():
        rank = next((other for other in range(dist.get_world_size())
                     if other != dist.get_rank() and _has_ended(other)), -1)
    return f"rank {rank} exited early" if rank >= 0 and (_ALL_WAIT or rank in members) else None


class _Barrier:
    """Stands for a store in which `size` workers count themselves, in making a group."""

    def __init__(self, store: dist.Store, size: int, members: Container[int] = ()) -> None:
        self._store, self._size, self._members = store, size, members

    def add(self, key: str, amount: int) -> int:
        gone = _who_is_gone(self._members)  # First, because a worker may pass the barrier and then go.
        count = self._store.add(key, amount)
        if gone and count < self._size and amount == 0:
            raise _failure(f"the group cannot be made: {gone}")
        return count

    def meet(self, key: str, timeout: timedelta) -> None:
        """The first to stop waiting decides for all, so that a late one does not go on alone."""
        limit_s = time.monotonic() + timeout.total_seconds()
        count = self._store.add(key, 1)
        try:
            while (count := self.add(key, 0)) < self._size and time.monotonic() <= limit_s:
                time.sleep(_POLL_S)
        finally:
            if self._store.add(f"{key}/stopped", 1) == 1:  # Not every store has `compare_set`.
                self._store.add(f"{key}/in-time", count)
        limit_s = max(limit_s, time.monotonic() + 2)
        while True:
            gone = _who_is_gone(self._members)  # First, as in `add`.
            if count := self._store.add(f"{key}/in-time", 0):
                break
            if gone or time.monotonic() > limit_s:
                raise _failure("the group cannot be made: a rank was lost meanwhile")
            time.sleep(_POLL_S)
        if count < self._size:
            raise _failure(f"only {count} of a group's {self._size} ranks came in {timeout}")


class _WatchedStore(dist.Store):
    """Waits for a key only while no worker is gone. A store's own wait cannot be interrupted, so each key has a mark."""

    def __init__(self, store: dist.Store, members: Container[int]) -> None:
        super().__init__()
        self._store, self._members = store, members

    def add(self, key: str, amount: int) -> int:
        return self._store.add(key, amount)

    def set(self, key: str, value: bytes) -> None:
        self._store.set(key, value)
        self._store.add(f"{key}/set", 1)

    def get(self, key: str) -> bytes:
        self.wait([key])
        return self._store.get(key)

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        limit_s = time.monotonic() + ((timeout or self._store.timeout).total_seconds() or math.inf)
        for key in keys:
            gone = None
            while not self._store.add(f"{key}/set", 0):
                if gone or time.monotonic() > limit_s:
                    raise _failure(f"the group cannot be made: {gone or 'a rank has stopped answering'}")
                time.sleep(_POLL_S)
                gone = _who_is_gone(self._members)


def watched(store: dist.Store, options: Any) -> dist.Store:
    """For what a new group's members tell each other. Nothing can watch while the first group is made."""
    return _WatchedStore(store, options.global_ranks_in_group) if dist.is_initialized() else store


def _failure(text: str) -> Error:
    error = Error(text)
    error.status = "startup"
    return error


def wait_for_members(options: Any) -> None:
    """Before anything waits in the store for a group's members, which nothing could interrupt."""
    # The store counts the groups, because it may still hold the keys of a destroyed one.
    key = f"latecomer/members-{options.store.add(f'latecomer/groups/{options.group_rank}', 1)}"
    _Barrier(options.store, options.group_size, options.global_ranks_in_group).meet(key, options.timeout)


def _after_all_have_come(make_group: Any) -> Any:
    """Gloo waits for a group's members in C++, where only the end of the store's server could free it."""
    def make(*arguments: Any, **keywords: Any) -> Any:
        backend = arguments[3]
        if backend != "latecomer" and dist.is_initialized() and (dist.get_backend() == "latecomer" or _has_no_server()):
            store = c10d._get_default_store()
            key = f"latecomer/all-{store.add(f'latecomer/any-groups/{dist.get_rank()}', 1)}"
            _Barrier(store, dist.get_world_size()).meet(key, keywords.get("timeout", dist.default_pg_timeout))
        return make_group(*arguments, **keywords)
    return make


def watch_barriers() -> None:
    if _ALL_WAIT:
        c10d._new_process_group_helper = _after_all_have_come(c10d._new_process_group_helper)
        plain = c10d._store_based_barrier
        c10d._store_based_barrier = lambda rank, store, timeout: plain(
            rank, _Barrier(store, dist.get_world_size()), timeout)
