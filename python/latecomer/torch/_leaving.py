"""Ends the waits, outside the library, for a worker that has exited or is lost.

A worker that exits without an error stays until the others are done, since they may need it. So they
would not see it go, if they waited for it in the store or in Gloo.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import os
import weakref
from datetime import timedelta
from typing import Collection

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._lifetime import keep_until_exit
from . import _backend
from ._losses import BoundedStore, loss_among, world

_FIRST_EXITS = "latecomer/exits"

# For the latest store without a server: a file in which each worker locks a byte for as long as it lives.
_presence: int | None = None
_own_files: set[str] = set()  # Of all such stores.
_exits = _FIRST_EXITS  # The key of their count. Each has an entry, with one more than its rank.
_forgotten_exits: int | None = None
_process_groups: weakref.WeakSet[dist.ProcessGroup] = weakref.WeakSet()  # A model may keep a destroyed one.


def forget_earlier_attempts(default_store: dist.Store, timeout: timedelta, is_new_world: bool) -> None:
    """torchrun keeps one store for all the attempts of a job, and so may a program of the user's."""
    global _forgotten_exits
    if is_new_world and _has_no_server(default_store):  # It is new, and tells even of exits before the world is made.
        _forgotten_exits = 0
    elif is_new_world or (_forgotten_exits is None and dist.is_torchelastic_launched()):
        _forgotten_exits = _store_of_exits(default_store, (), timeout).add(_exits, 0)


def renumber_ranks(world_id: int | None) -> None:
    """Those who are left out may still announce their exits, under numbers that are now others'. None is for a new world."""
    global _exits
    _exits = _FIRST_EXITS if world_id is None else f"{_FIRST_EXITS}-{world_id}"


def _enter_exit(store: dist.Store, rank: int) -> None:
    store.add(f"{_exits}/{store.add(_exits, 1)}", rank + 1)


def _store_of_exits(default_store: dist.Store, members: Collection[int], timeout: timedelta) -> dist.Store:
    """Any store but our own file may be shared with other jobs, each under its prefix."""
    store = default_store._underlying_non_prefix_store if _has_no_server(default_store) else default_store
    return BoundedStore(store, members, timeout)


def _everyone() -> range:
    return range(dist.get_world_size() if dist.is_initialized() else 0)


def note_group(group: object) -> None:
    if isinstance(group, dist.ProcessGroup):
        _process_groups.add(group)


def hang_up_after_python() -> None:
    """See native/hang_up.hpp."""
    for group in list(_process_groups):
        for backend in {group._get_backend(device) for device in group._device_types}:
            if backend.name() == "gloo":
                _backend.hang_up_later(backend)
    _backend.hang_up_after_python()


def announce() -> None:
    if not dist.is_initialized():
        return
    store = c10d._get_default_store()
    with contextlib.suppress(RuntimeError):
        _enter_exit(_store_of_exits(store, _everyone(), timedelta()), dist.get_rank())
    if isinstance(store := store._underlying_non_prefix_store, dist.TCPStore):
        keep_until_exit(store)  # It may be this worker that serves it.


def stand_in_for_server(store: dist.Store, path: str, rank: int) -> None:
    """For a store that has no server whose end would tell. It lasts beyond destroy_process_group."""
    global _presence
    owner = os.getpid()
    if _presence is not None:
        os.close(_presence)
    _presence = os.open(f"{path}-presence", os.O_RDWR | os.O_CREAT, 0o600)
    fcntl.lockf(_presence, fcntl.LOCK_EX, 1, rank)
    _own_files.add(path)

    @atexit.register
    def tell() -> None:
        if os.getpid() == owner and _exits == _FIRST_EXITS:
            with contextlib.suppress(RuntimeError):
                _enter_exit(BoundedStore(store, _everyone()), rank)


def is_watched() -> bool:
    """Whether `who_is_gone` can tell of a worker that is killed."""
    return dist.is_initialized() and bool(world() or _has_no_server(c10d._get_default_store()))


def _has_no_server(default_store: dist.Store) -> bool:
    store = default_store._underlying_non_prefix_store
    return isinstance(store, dist.FileStore) and store.path in _own_files


def _has_ended(rank: int) -> bool:
    try:
        fcntl.lockf(_presence, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, rank)
    except OSError:
        return False
    return True


def who_is_gone(members: Collection[int], timeout: timedelta) -> str | None:
    if not (members and dist.is_initialized()):
        return None
    if loss := loss_among(members):
        return loss
    store = _store_of_exits(default_store := c10d._get_default_store(), members, timeout)
    is_first = _exits == _FIRST_EXITS
    entries = range((is_first and _forgotten_exits or 0) + 1, store.add(_exits, 0) + 1)
    gone = [store.add(f"{_exits}/{entry}", 0) - 1 for entry in entries]
    if is_first and _has_no_server(default_store) and (not world() or loss_among(_everyone())):
        gone += [other for other in members if other != dist.get_rank() and _has_ended(other)]
    return next((f"rank {rank} exited early" for rank in gone if rank in members), None)


os.register_at_fork(after_in_child=_process_groups.clear)
