"""Three of PyTorch's transforms lose a collective or its result without a word, on any back end.

`vmap` reads a functional collective's rows before they have come. `symbolic_trace` runs at once whatever has no
traced argument, and strict `export` takes `x.data` for a constant. The first is mended, and the others raise.
"""

from __future__ import annotations

import inspect
from functools import partial, wraps
from typing import Any

import torch
from torch._subclasses import FakeTensor
from torch.distributed import distributed_c10d as c10d
from torch.fx.experimental.proxy_tensor import PythonKeyTracer, get_proxy_mode
from torch.utils._pytree import tree_leaves

from .._errors import ArgumentError
from ._backend import accepted_calls_of_thread
from ._places import is_ordered, operators_with_a_group, our_backend_of


def _row_by_row(operator: Any, _info: Any, axes: tuple[Any, ...], rows: Any, *others: Any) -> tuple[Any, int]:
    results = [operator(row.contiguous(), *others) for row in rows.unbind(axes[0])]
    return torch.stack([torch.ops._c10d_functional.wait_tensor(each) for each in results]), 0


def _maps_one_tensor_to_another(operator: Any) -> bool:
    schema = operator._schema
    types = [str(each.type) for each in (*schema.arguments, *schema.returns)]
    return not schema.is_mutable and types[0] == types[-1] == "Tensor" and "Tensor" not in "".join(types[1:-1])


def _writes_an_untraced_tensor(tracer: Any, node: Any) -> bool:
    """The tracer has by now computed all that follows from that tensor's old values."""
    if getattr(node.target, "__module__", None) != c10d.__name__ or node.target.__name__ in ("send", "isend"):
        return False
    given = inspect.signature(node.target).bind(*node.args, **node.kwargs).arguments
    if not c10d.is_initialized() or our_backend_of(given.get("group") or c10d._get_default_group()) is None:
        return False
    traced = dict(tracer.root.named_parameters())
    if tracer.proxy_buffer_attributes:
        traced.update(tracer.root.named_buffers())
    outputs = list(given.values())[node.target.__name__.startswith("gather")]
    return any(getattr(each, "op", None) == "get_attr" and each.target not in traced for each in tree_leaves(outputs))


def _check_symbolic_traces() -> None:
    @wraps(plain := torch.fx.Tracer.trace)
    def trace(tracer: Any, *arguments: Any, **keywords: Any) -> Any:
        before = accepted_calls_of_thread()
        graph = plain(tracer, *arguments, **keywords)
        if not isinstance(tracer, PythonKeyTracer) and (  # That is make_fx's, which sees every operator.
                accepted_calls_of_thread() != before or any(_writes_an_untraced_tensor(tracer, each) for each in graph.nodes)):
            raise ArgumentError("this tracer would drop a collective whose output does not derive from a traced "
                                "tensor: call it outside the traced function")
        return graph

    torch.fx.Tracer.trace = trace


def require_traced_inputs() -> None:
    """Of the collective that has just been traced, if it is for an export."""
    if not (torch.compiler.is_exporting() and (mode := get_proxy_mode())):
        return
    nodes = [next(iter(reversed(mode.tracer.graph.nodes)), None)]
    seen = set(nodes)
    while nodes and (node := nodes.pop()):
        if node.op == "get_attr" and node.target.startswith("_tensor_constant") and isinstance(
                getattr(mode.tracer.root, node.target), FakeTensor):
            raise ArgumentError("this tracer has lost track of a collective's tensor, as it does of `x.data`: "
                                "use `x.detach()`, or call it outside the traced function")
        nodes += (earlier := set(node.all_input_nodes) - seen)
        seen |= earlier


def mend_tracers() -> None:
    _check_symbolic_traces()
    for operator, _ in operators_with_a_group():
        if is_ordered(operator) and _maps_one_tensor_to_another(operator):
            torch.library.register_vmap(operator, partial(_row_by_row, operator))
