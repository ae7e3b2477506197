"""Importing this adds the back end "latecomer" to torch.distributed, for CPU tensors.

    import latecomer.torch
    torch.distributed.init_process_group("latecomer")

docs/pytorch.md says what it supports.
"""

import inspect
import weakref

import torch.distributed as dist

from ._group import ProcessGroup
from ._point_to_point import PointToPoint
from ._startup import add_store_to_launcher, communicator_for

__all__ = ["ProcessGroup"]

_groups: "weakref.WeakSet[ProcessGroup]" = weakref.WeakSet()


def _create(options, backend_options) -> ProcessGroup:
    _shut_down_destroyed_groups()
    communicator = communicator_for(options)
    point_to_point = PointToPoint(options, (backend_options or {}).get("point_to_point"))
    group = ProcessGroup(communicator, options.group_id, point_to_point)
    _groups.add(group)
    return group


# A model that waits for the garbage collector would keep its group, and they would pile up.
def _shut_down_destroyed_groups() -> None:
    for group in list(_groups):
        try:
            dist.get_backend(group)
        except (AssertionError, RuntimeError, ValueError):
            group.shutdown()


# Version 2 wants to be told the devices, and version 1 must not be.
_takes_devices = "devices" in inspect.signature(dist.Backend.register_backend).parameters
dist.Backend.register_backend("latecomer", _create, extended_api=True,
                              **({"devices": ["cpu"]} if _takes_devices else {}))
add_store_to_launcher()
