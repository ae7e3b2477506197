"""How the members of a new group wait for each other in the store, for as long as none of them is gone.

A store may hold the keys of a destroyed group, or of the job's earlier attempts, in which some ranks got
further than others. No count that ranks keep by themselves, such as torchrun's of a node's restarts, is
then the same on all. So each rank draws a ticket, which nobody has had before. Rank 0 answers the others'
with its own, and that names the folder of all further keys.
"""

from __future__ import annotations

import inspect
import time
from collections.abc import Iterator, Sequence
from datetime import timedelta
from functools import wraps
from typing import Any, NamedTuple

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._errors import Error
from ._leaving import is_watched, note_group, who_is_gone
from ._losses import BoundedStore, failure_to_start, loss_among, unless_lost

_TICKETS = "latecomer/tickets"
_ANSWERED = "latecomer/answered"
_SHORTEST_POLL_S, _LONGEST_POLL_S = 0.001, 0.1
_LEAST_TIME_TO_DECIDE_S = 2


class Members(NamedTuple):
    store: dist.Store
    rank: int
    size: int
    timeout: timedelta
    global_ranks: Sequence[int]  # Empty if they are not all of the default group.


def _polls(members: Members, timeout_s: float) -> Iterator[None]:
    """Ends after the timeout. Raises if the look after a member's end was in vain too: it may come, and then go."""
    start_s = time.monotonic()
    yield
    while (waited_s := time.monotonic() - start_s) < timeout_s:
        time.sleep(min(max(waited_s / 10, _SHORTEST_POLL_S), _LONGEST_POLL_S))
        gone = who_is_gone(members.global_ranks, members.timeout)
        yield
        if gone:
            raise failure_to_start(f"the group cannot be made: {gone}")


class _WatchedStore(BoundedStore):
    """Waits for a key only while no member is gone. A store's own wait cannot be interrupted, so each has a mark."""

    def __init__(self, store: dist.Store, members: Members) -> None:
        super().__init__(store, members.global_ranks, members.timeout)
        self._members = members

    def set(self, key: str, value: bytes) -> None:
        super().set(key, value)
        self.add(f"{key}/set", 1)

    def get(self, key: str) -> bytes:
        self.wait([key])
        return super().get(key)

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        for key in keys:
            if not any(self.add(f"{key}/set", 0) for _ in _polls(self._members, self.wait_s(timeout))):
                raise failure_to_start("the group cannot be made: a rank has stopped answering")


def _answer_tickets(store: dist.Store, own: int) -> None:
    answered = store.add(_ANSWERED, 0)
    for ticket in range(answered + 1, store.add(_TICKETS, 0) + 1):
        store.add(_ANSWERED, 1)
        store.add(f"{_ANSWERED}/{ticket}", own)


def _too_few(count: int, members: Members) -> Error:
    return failure_to_start(f"only {count} of a group's {members.size} ranks came in {members.timeout}")


def _ticket_of_rank_0(members: Members, store: dist.Store, own: int) -> int:
    for _ in _polls(members, members.timeout.total_seconds()):
        if answer := store.add(f"{_ANSWERED}/{own}", 0):
            return answer
    raise _too_few(min(store.add(_TICKETS, 0) - store.add(_ANSWERED, 0), members.size - 1), members)


def meet(members: Members) -> Members:
    """Returns them once all have come, with a store that is empty."""
    tickets = BoundedStore(members.store, members.global_ranks, members.timeout)
    ticket = tickets.add(_TICKETS, 1)
    folder = dist.PrefixStore(f"latecomer/{_ticket_of_rank_0(members, tickets, ticket) if members.rank else ticket}",
                              members.store)
    # Nothing can watch while the first group is made.
    store = _WatchedStore(folder, members) if dist.is_initialized() else BoundedStore(folder, (), members.timeout)
    count = store.add("come", 1)
    try:
        for _ in _polls(members, members.timeout.total_seconds()):
            if (count := store.add("come", 0)) >= members.size:
                break
            if members.rank == 0:
                _answer_tickets(tickets, ticket)
    finally:  # The first to stop waiting decides for all, so that a late one does not go on alone.
        if store.add("stopped", 1) == 1:  # Not every store has `compare_set`.
            store.add("in-time", count)
    polls = _polls(members, max(members.timeout.total_seconds(), _LEAST_TIME_TO_DECIDE_S))
    if not (count := next(filter(None, (store.add("in-time", 0) for _ in polls)), 0)):
        raise failure_to_start("the group cannot be made: a rank was lost meanwhile")
    if count < members.size:
        raise _too_few(count, members)
    return members._replace(store=store)


def watch_gloo_groups() -> None:
    """Gloo waits for a group's members in C++, where only the end of the store's server could free it."""
    @wraps(plain := c10d._new_process_group_helper)
    def make(*arguments: Any, **keywords: Any) -> Any:
        given = inspect.signature(plain).bind(*arguments, **keywords).arguments
        size, rank, global_ranks, backend, store, name, *_ = given.values()
        if "gloo" in backend and "latecomer" not in backend and rank is not None and global_ranks and is_watched():
            timeout = given.get("timeout") or dist.default_pg_timeout
            meet(Members(dist.PrefixStore(name, store), rank, size, timeout, global_ranks))
            made = unless_lost(lambda: plain(*arguments, **keywords), lambda: loss_among(global_ranks))
        else:
            made = plain(*arguments, **keywords)
        note_group(made[0])
        return made

    c10d._new_process_group_helper = make
    for group in c10d._world.pg_map:
        note_group(group)
