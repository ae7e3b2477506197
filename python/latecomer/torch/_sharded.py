"""On a rank without a shard, PyTorch's ShardedTensor takes every back end but Gloo for one of GPUs."""

from __future__ import annotations

import sys

import torch.distributed as dist

from ._places import our_backend_of

_PACKAGE = "torch.distributed._shard.sharded_tensor"


def keep_sharded_tensors_on_the_cpu() -> None:
    usual = dist.ProcessGroup._get_backend_name

    def backend_name(group: dist.ProcessGroup) -> str:
        is_asked_by_it = str(sys._getframe(1).f_globals.get("__name__")).startswith(_PACKAGE)
        is_only_ours = is_asked_by_it and len(group._device_types) == 1 and our_backend_of(group) is not None
        return "gloo" if is_only_ours else str(usual(group))

    dist.ProcessGroup._get_backend_name = backend_name
