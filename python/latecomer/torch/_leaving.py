"""Ends the waits, outside the library, for a worker that has exited.

A worker that exits without an error stays until the others are done, since they may need it. So they
would not see it go, if they waited for it in the store or in Gloo.
"""

from __future__ import annotations

import contextlib
import os
import time
from typing import Any

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._errors import Error
from .._lifetime import keep_until_exit

_LEFT = "latecomer/left"  # One more than the rank of a worker that has exited.
_POLL_S = 0.01
_PID = os.getpid()


def announce() -> None:
    if dist.is_initialized() and os.getpid() == _PID:
        store = c10d._get_default_store()
        keep_until_exit(store)  # It may be this worker that serves it.
        with contextlib.suppress(RuntimeError):
            store.set(_LEFT, str(dist.get_rank() + 1))


def _left_rank() -> int | None:
    left = c10d._get_default_store().add(_LEFT, 0) if dist.is_initialized() else 0
    return left - 1 if left else None


class _Barrier:
    """Stands for a store in which `size` workers count themselves, in making a group."""

    def __init__(self, store: dist.Store, size: int) -> None:
        self._store, self._size = store, size

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def add(self, key: str, amount: int) -> int:
        left = _left_rank()  # First, because a worker may pass the barrier and then exit.
        count = self._store.add(key, amount)
        if left is not None and count < self._size:
            error = Error(f"rank {left} exited early, while others had a group to make")
            error.status, error.exited_rank = "startup", left
            raise error
        return count


def wait_for_members(options: Any) -> None:
    """Before anything waits in the store for a group's members, which nothing could interrupt."""
    # The store counts the groups, because it may still hold the keys of a destroyed one.
    key = f"latecomer/members-{options.store.add(f'latecomer/groups/{options.group_rank}', 1)}"
    barrier = _Barrier(options.store, options.group_size)
    limit_s = time.monotonic() + options.timeout.total_seconds()
    barrier.add(key, 1)
    while (count := barrier.add(key, 0)) < options.group_size:
        if time.monotonic() > limit_s:
            raise Error(f"only {count} of a group's {options.group_size} ranks came in {options.timeout}")
        time.sleep(_POLL_S)


def watch_barriers() -> None:
    """In version 1, all workers wait for each other after making a group, even those outside it."""
    plain = c10d._store_based_barrier

    def barrier(rank: int, store: dist.Store, *rest: Any, **keywords: Any) -> None:
        plain(rank, _Barrier(store, dist.get_world_size()) if len(rest) == 1 else store, *rest, **keywords)

    c10d._store_based_barrier = barrier
