"""Ends the waits, outside the library, for a worker that has exited or is lost.

A worker that exits without an error stays until the others are done, since they may need it. So they
would not see it go, if they waited for it in the store or in Gloo.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import os
from typing import Collection

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._lifetime import Handle, keep_until_exit
from .._native import CAUSES, Notify, lib

_EXITS = "latecomer/exits"  # Their count. Each has an entry, with one more than its rank.
_HAS_NO_SERVER = "latecomer/no-server"

# For the latest store without a server: a file in which each worker locks a byte for as long as it lives.
_presence: int | None = None
_losses: dict[int, str] = {}  # By the address of the communicator.
_world: Handle | None = None  # Of the latest default group that was ours.
_forgotten_exits: int | None = None


@Notify
def _note_failure(cause: int, text: bytes, key: int) -> None:
    if CAUSES[cause] in ("lost", "aborted"):
        _losses[key] = text.decode(errors="replace")


def set_world(comm: Handle | None) -> None:
    global _world
    _world = comm


def world() -> Handle | None:
    """The default group's communicator, if that group is ours."""
    return _world if dist.is_initialized() and "latecomer" in dist.get_backend() else None


def forget_earlier_attempts(default_store: dist.Store) -> None:
    """torchrun keeps one store for all the attempts of a job."""
    if _forgotten_exits is None and dist.is_torchelastic_launched():
        forget_exits(default_store)


def forget_exits(default_store: dist.Store) -> None:
    global _forgotten_exits
    _forgotten_exits = _store_of_exits(default_store).add(_EXITS, 0)


def _enter_exit(store: dist.Store, rank: int) -> None:
    store.add(f"{_EXITS}/{store.add(_EXITS, 1)}", rank + 1)


def _store_of_exits(default_store: dist.Store) -> dist.Store:
    """Any store but our own file may be shared with other jobs, each under its prefix."""
    return default_store._underlying_non_prefix_store if _has_no_server(default_store) else default_store


def announce() -> None:
    if not dist.is_initialized():
        return
    store = c10d._get_default_store()
    with contextlib.suppress(RuntimeError):
        _enter_exit(_store_of_exits(store), dist.get_rank())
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
    store.set(_HAS_NO_SERVER, "1")

    @atexit.register
    def tell() -> None:
        if os.getpid() == owner:
            with contextlib.suppress(RuntimeError):
                _enter_exit(store, rank)


def is_watched() -> bool:
    """Whether `who_is_gone` can tell of a worker that is killed."""
    return dist.is_initialized() and bool(world() or _has_no_server(c10d._get_default_store()))


def _has_no_server(default_store: dist.Store) -> bool:
    return _presence is not None and default_store._underlying_non_prefix_store.add(_HAS_NO_SERVER, 0) > 0


def _has_ended(rank: int) -> bool:
    try:
        fcntl.lockf(_presence, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, rank)
    except OSError:
        return False
    return True


def who_is_gone(members: Collection[int]) -> str | None:
    if not (members and dist.is_initialized()):
        return None
    if comm := world():
        # The library tells at once of a failure that it knows.
        comm.use_if_there(lib.lc_comm_on_failure, _note_failure, comm.pointer)
        comm.use_if_there(lib.lc_comm_on_failure, None, None)
        if comm.pointer in _losses:
            return _losses.pop(comm.pointer)
    store = _store_of_exits(default_store := c10d._get_default_store())
    entries = range((_forgotten_exits or 0) + 1, store.add(_EXITS, 0) + 1)
    gone = [store.add(f"{_EXITS}/{entry}", 0) - 1 for entry in entries]
    if not comm and _has_no_server(default_store):
        gone += [other for other in members if other != dist.get_rank() and _has_ended(other)]
    return next((f"rank {rank} exited early" for rank in gone if rank in members), None)
