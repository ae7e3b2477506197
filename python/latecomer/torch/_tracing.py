"""A tracer sees only PyTorch's dispatcher, which a process group in Python goes round.

So under a tracer, a collective is made through the functional operator that stands for it, or is
refused. When that operator runs, it calls the group again, with the tracer switched off.
"""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from ._arguments import _only, _op, _root
from ._collective import require

_IS_VERSION_1 = torch.__version__.startswith("1.")
_functional = torch.ops._c10d_functional


def _has_mode(name: str) -> bool:
    modes = map(torch._C._get_dispatch_stack_at, range(torch._C._len_torch_dispatch_stack()))
    return any(kind.__name__ == name for mode in modes for kind in type(mode).__mro__)


def is_fake() -> bool:
    """Whether tensors have no data. A call is then none of the collectives that all ranks must make."""
    return _has_mode("FakeTensorMode")


def _needs_operators() -> bool:
    before_dispatch = not _IS_VERSION_1 and torch._C._dispatch_tls_is_dispatch_key_included("PreDispatch")
    return before_dispatch or _has_mode("ProxyTorchDispatchMode") or is_fake()


def refuse_if_traced(name: str) -> None:
    require(not (_needs_operators() or torch.jit.is_tracing()),
            f"this tracer would drop the latecomer back end's {name}: call it outside the traced function, "
            "or use torch.distributed._functional_collectives")


def outside_compiled_graphs(method: Callable[..., Any]) -> Callable[..., Any]:
    """Has torch.compile call the method between two graphs. Importing the compiler for that would take seconds."""
    if _IS_VERSION_1:
        return method
    disabled = torch._disable_dynamo(method)

    @functools.wraps(method)
    def call(*arguments: Any, **keywords: Any) -> Any:
        return (disabled if "torch._dynamo" in sys.modules else method)(*arguments, **keywords)

    return call


def recorded(group: dist.ProcessGroup, name: str, *arguments: Any, **keywords: Any) -> dist.Work | None:
    """Makes the collective through the dispatcher, if a tracer needs that and an operator can."""
    if _IS_VERSION_1 or name not in _FUNCTIONAL_FORMS or not _needs_operators():
        return None
    output, pending = _FUNCTIONAL_FORMS[name](group, *arguments, **keywords)
    output.detach().copy_(_functional.wait_tensor(pending).view(output.shape))
    future: torch.futures.Future = torch.futures.Future()
    future.set_result([output])
    return torch._C._distributed_c10d._create_work_from_future(future)


def _flat(tensor: Tensor) -> Tensor:
    return tensor.detach().contiguous().view(-1)


def _op_name(opts: Any) -> str:
    op = _op(opts)
    return getattr(op, "op", op).name.lower()


def _allreduce(group: dist.ProcessGroup, tensors: list[Tensor], opts: Any = None) -> tuple[Tensor, Tensor]:
    return _only(tensors), _functional.all_reduce(_flat(_only(tensors)), _op_name(opts), group.group_name)


def _broadcast(group: dist.ProcessGroup, tensors: list[Tensor], opts: Any = None) -> tuple[Tensor, Tensor]:
    return _only(tensors), _functional.broadcast(_flat(_only(tensors)), _root(opts), group.group_name)


def _allgather(group: dist.ProcessGroup, output: Tensor, own: Tensor, opts: Any = None) -> tuple[Tensor, Tensor]:
    return output, _functional.all_gather_into_tensor(_flat(own), group.size(), group.group_name)


def _reduce_scatter(group: dist.ProcessGroup, output: Tensor, blocks: Tensor,
                    opts: Any = None) -> tuple[Tensor, Tensor]:
    return output, _functional.reduce_scatter_tensor(_flat(blocks), _op_name(opts), group.size(), group.group_name)


# By the name of the group's method. Each returns the output, and what is to be copied into it.
_FUNCTIONAL_FORMS: dict[str, Callable[..., tuple[Tensor, Tensor]]] = {
    "allreduce": _allreduce, "broadcast": _broadcast,
    "_allgather_base": _allgather, "_reduce_scatter_base": _reduce_scatter}
