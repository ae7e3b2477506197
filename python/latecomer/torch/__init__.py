"""Importing this adds the back end "latecomer" to torch.distributed, for CPU tensors.

    import latecomer.torch
    torch.distributed.init_process_group("latecomer")

docs/pytorch.md says what it supports.
"""

import inspect

import torch.distributed as dist

from ._group import ProcessGroup
from ._startup import add_store_to_launcher, communicator_for

__all__ = ["ProcessGroup"]


def _create(options, _backend_options) -> ProcessGroup:
    return ProcessGroup(communicator_for(options), options.group_id)


# Version 2 wants to be told the devices, and version 1 must not be.
_takes_devices = "devices" in inspect.signature(dist.Backend.register_backend).parameters
dist.Backend.register_backend("latecomer", _create, extended_api=True,
                              **({"devices": ["cpu"]} if _takes_devices else {}))
add_store_to_launcher()
