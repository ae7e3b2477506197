"""The forms in which torch.distributed passes tensors and options to a group's methods."""

from typing import Any

import torch.distributed as dist
from torch import Tensor

from ._collective import require


def _only(items: Any) -> Any:
    """PyTorch passes a list with an entry for each of this rank's devices, or sometimes a tensor."""
    if isinstance(items, Tensor):
        return items
    require(len(items) == 1, "the latecomer back end takes one tensor for each rank")
    return items[0]


def _op(opts: Any) -> dist.ReduceOp:
    return dist.ReduceOp.SUM if opts is None else getattr(opts, "reduceOp", opts)


def _root(opts: Any) -> int:
    return 0 if opts is None else getattr(opts, "rootRank", opts)
