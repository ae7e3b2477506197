"""Importing this adds the back end "latecomer" to torch.distributed, for CPU tensors.

    import latecomer.torch
    torch.distributed.init_process_group("latecomer")

docs/pytorch.md says what it supports.
"""

import atexit
import inspect
import os
import weakref
from typing import Any

import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

from . import _leaving
from ._futures import give_callbacks_turns
from ._group import ProcessGroup, is_destroyed
from ._point_to_point import PointToPoint
from ._startup import add_store_to_launcher, communicator_for

__all__ = ["ProcessGroup"]

_groups: "weakref.WeakSet[ProcessGroup]" = weakref.WeakSet()


def _create(options, backend_options) -> ProcessGroup:
    _shut_down_destroyed_groups()
    if dist.is_initialized():
        _leaving.wait_for_members(options)
    communicator = communicator_for(options)
    point_to_point = PointToPoint(options, (backend_options or {}).get("point_to_point"))
    group = ProcessGroup(communicator, options.group_id, options.timeout, point_to_point)
    _groups.add(group)
    return group


# A model that waits for the garbage collector would keep its group, and they would pile up.
def _shut_down_destroyed_groups() -> None:
    for group in list(_groups):
        if is_destroyed(group):
            group.shutdown()


@atexit.register
def _leave() -> None:
    for group in list(_groups):
        group._point_to_point.close()
    if _groups:
        _leaving.announce()


os.register_at_fork(after_in_child=_groups.clear)


def _make_reducer(reducer: dist.Reducer, *arguments: Any, **keywords: Any) -> None:
    """A reducer does not tell its group."""
    _make_plain_reducer(reducer, *arguments, **keywords)
    for argument in *arguments, *keywords.values():
        if isinstance(argument, ProcessGroup):
            _group_of[reducer] = argument


# The C++ form of this hook takes only a future that was made in C++.
def _register_builtin_comm_hook(reducer: dist.Reducer, comm_hook_type: Any) -> None:
    if reducer in _group_of and comm_hook_type == dist.BuiltinCommHookType.FP16_COMPRESS:
        dist._register_comm_hook(reducer, _group_of[reducer], fp16_compress_hook)
    else:
        _register_cpp_hook(reducer, comm_hook_type)


_group_of: "weakref.WeakKeyDictionary[dist.Reducer, ProcessGroup]" = weakref.WeakKeyDictionary()
_make_plain_reducer, dist.Reducer.__init__ = dist.Reducer.__init__, _make_reducer
_register_cpp_hook, dist._register_builtin_comm_hook = dist._register_builtin_comm_hook, _register_builtin_comm_hook

# Version 2 wants to be told the devices, and version 1 must not be.
_takes_devices = "devices" in inspect.signature(dist.Backend.register_backend).parameters
dist.Backend.register_backend("latecomer", _create, extended_api=True,
                              **({"devices": ["cpu"]} if _takes_devices else {}))
add_store_to_launcher()
give_callbacks_turns()
_leaving.watch_barriers()
