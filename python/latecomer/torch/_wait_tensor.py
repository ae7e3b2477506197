"""Lets `wait_tensor` find a call that was started under allow_inflight_collective_as_graph_input_ctx.

PyTorch keeps a registry of works by their tensors' storages. A native group enters its works there,
and their `wait` removes them. Here, only `wait_tensor` can: it takes all of a storage's, and waits.
"""

from __future__ import annotations

from collections.abc import Iterable

import torch
import torch.distributed as dist
from torch import Tensor

_c10d = torch._C._distributed_c10d
_is_wanted = getattr(_c10d, "_allow_inflight_collective_as_graph_input", bool)  # Version 1 lacks it.
_unwaited: dict[dist.Work, dict[int, Tensor]] = {}  # A tensor for each storage that a work writes.


def register(work: dist.Work, outputs: Iterable[Tensor]) -> None:
    if not _is_wanted():
        return
    for tensor in outputs:
        if not tensor.is_sparse:  # Those have no storage, so wait_tensor refuses them.
            _unwaited.setdefault(work, {})[tensor.untyped_storage()._cdata] = tensor
            _c10d._register_work(tensor, work)


def unregister(work: dist.Work) -> None:
    """After its wait. A storage that has other works stays until the last of those."""
    for storage, tensor in _unwaited.pop(work, {}).items():
        if not any(storage in others for others in list(_unwaited.values())):
            torch.ops._c10d_functional.wait_tensor(tensor)
