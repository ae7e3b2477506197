"""Feeds PyTorch's flight recorder, but only if it is given a size: it takes a stack trace in every call."""

import inspect
import os
import weakref
from typing import Any

from torch._C._distributed_c10d import FlightRecorderHook
from torch.distributed import distributed_c10d as c10d

# A hook keeps its group alive, and must go with our half of that, which a destroy lets go of.
_owners: weakref.WeakValueDictionary[str, object] = weakref.WeakValueDictionary()
_hooks: weakref.WeakKeyDictionary[object, FlightRecorderHook] = weakref.WeakKeyDictionary()


def record_while_alive(owner: object, group_name: str) -> None:
    size = os.environ.get("TORCH_FR_BUFFER_SIZE") or os.environ.get("TORCH_NCCL_TRACE_BUFFER_SIZE")
    if size and size != "0":
        _owners[group_name] = owner


def hook_new_groups() -> None:
    """A group takes a hook only once PyTorch has finished making it."""
    def make(*arguments: Any, **keywords: Any) -> Any:
        group, store = plain(*arguments, **keywords)
        name = inspect.signature(plain).bind(*arguments, **keywords).arguments["group_name"]
        if (owner := _owners.pop(name, None)) is not None:
            _hooks[owner] = FlightRecorderHook.attach(group)
        return group, store

    plain, c10d._new_process_group_helper = c10d._new_process_group_helper, make
