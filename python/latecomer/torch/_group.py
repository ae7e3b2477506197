"""Makes a group: the ranks meet, and hand their communicator to the native back end."""

from __future__ import annotations

import atexit
import os
import weakref
from collections.abc import Sequence
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from .._errors import ArgumentError
from .._lifetime import Handle, has_communicators
from .._native import lib
from . import _backend, _leaving, _losses
from ._flight_recorder import record_while_alive
from ._futures import origin_in_running_callback
from ._gates import open_gate
from ._meeting import Members, meet
from ._point_to_point import point_to_point_for
from ._startup import communicator_for

_groups: weakref.WeakSet[Group] = weakref.WeakSet()


class Group:
    """The Python half of a back end, which keeps it and calls its public methods."""

    def __init__(self, members: Members, parent: Handle | None, ranks: Sequence[int],
                 point_to_point: bool | None) -> None:
        members = meet(members)
        self._global_ranks, self._wants_point_to_point = members.global_ranks, point_to_point
        self.comm = communicator_for(members, parent, ranks)
        self.comm.global_ranks = members.global_ranks
        self.point_to_point = point_to_point_for(members, self.comm, point_to_point)
        self.gate = open_gate(self.comm, members.timeout)
        _groups.add(self)

    def backend(self) -> Any:
        return _backend.create(self.comm.rank, self.comm.size, self, None)

    def origin(self) -> tuple[str | None, str, bool, bool]:
        return origin_in_running_callback(self.gate)

    def split(self, store: dist.Store, ranks: list[int], timeout: timedelta) -> Any:
        known = [self._global_ranks[rank] for rank in ranks] if self._global_ranks else []
        members = Members(store, ranks.index(self.comm.rank), len(ranks), timeout, known)
        return Group(members, self.comm, ranks, self._wants_point_to_point).backend()

    def merge(self, store: dist.Store, rank: int, size: int, timeout: timedelta) -> Any:
        return Group(Members(store, rank, size, timeout, []), None, [], self._wants_point_to_point).backend()


class Reconfigurer:
    """For `enable_reconfigure=True`: gives a back end new members, who may be new processes."""

    def __init__(self, options: Any, is_default: bool, point_to_point: bool | None) -> None:
        self._store, self._timeout = options.store, options.timeout
        self._is_default, self._point_to_point = is_default, point_to_point
        self.handle = f"latecomer-{options.group_rank:09}-{os.urandom(8).hex()}"

    def place_among(self, handles: list[str] | set[str]) -> tuple[int, int]:
        ordered = handles if isinstance(handles, list) else sorted(handles)
        if self.handle not in ordered or len(set(ordered)) < len(ordered):
            raise ArgumentError("the handles must all differ, and include this rank's own")
        return ordered.index(self.handle), len(ordered)

    def join(self, uuid: int, place: tuple[int, int], timeout: timedelta | None) -> Group:
        store = dist.PrefixStore(f"reconfigured-{uuid}", self._store)
        group = Group(Members(store, *place, timeout or self._timeout, []), None, [], self._point_to_point)
        group.gate.set_timeout(self._timeout)
        if self._is_default:
            _losses.set_world(group.comm)
            _leaving.renumber_ranks(lib.lc_comm_id(group.comm.pointer))
        return group


def create(options: Any, own_options: Any) -> Any:
    """Only a group's members come here. `options` is PyTorch's _DistributedBackendOptions."""
    is_default = not dist.is_initialized()
    if is_default:
        _leaving.renumber_ranks(None)
    _leaving.forget_earlier_attempts(options.process_group.get_group_store() if is_default
                                     else c10d._get_default_store(), options.timeout, is_default)
    ranks = options.global_ranks_in_group  # Empty for a world, of which a library may make a second.
    members = Members(options.store, options.group_rank, options.group_size, options.timeout, ranks)
    wanted = own_options.get("point_to_point") if isinstance(own_options, dict) else None
    if options.enable_reconfigure:
        if is_default:
            _losses.set_world(None)
        return _backend.create(members.rank, members.size, None, Reconfigurer(options, is_default, wanted))
    group = Group(members, _losses.world() if ranks else None, ranks, wanted)
    record_while_alive(group, options.group_id)
    if is_default:
        _losses.set_world(group.comm)
    return group.backend()


@atexit.register
def _leave() -> None:
    for group in list(_groups):
        group.point_to_point.close_for_exit()
    if _groups:
        _leaving.announce()
    if has_communicators():
        _leaving.hang_up_after_python()


os.register_at_fork(after_in_child=_groups.clear)
