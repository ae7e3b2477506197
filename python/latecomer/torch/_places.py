"""Gives a collective that is not made its place in the order: a mismatch, unless no rank makes it.

Otherwise this rank's next collective would be summed with the others' present one.
"""

from __future__ import annotations

import sys
import traceback
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary

import torch
import torch.distributed as dist
from torch._guards import CompileContext
from torch._library.fake_class_registry import FakeScriptObject

from .._errors import Error

# These go through Gloo.
_UNORDERED = ("send", "recv_", "recv_any_source_", "monitored_barrier_", "isend", "irecv", "batch_p2p_ops")
_NAMESPACES = ("c10d", "_c10d_functional", "_c10d_functional_autograd", "_dtensor")
COMPILER = "torch._dynamo.convert_frame"
_TRACERS = (COMPILER, "torch._inductor.compile_fx", "torch.export._trace",
            "torch.export.exported_program", "torch.fx.experimental.proxy_tensor", "torch.fx.passes.",
            "torch._functorch._aot_autograd.collect_metadata_analysis")

_traced_backends: WeakKeyDictionary[CompileContext, set[Any]] = WeakKeyDictionary()


def operators_with_a_group() -> list[tuple[Any, int]]:
    """Each with the index of that argument."""
    names = (name.split("::") for name in torch._C._dispatch_get_all_op_names())
    operators = (getattr(getattr(torch.ops, space), name).default for space, name in names if space in _NAMESPACES)
    return [(operator, index) for operator in operators for index, each in enumerate(operator._schema.arguments)
            if each.name in ("process_group", "group_name")]


def is_ordered(operator: Any) -> bool:
    return operator._opname not in _UNORDERED


def our_backend_of(group: Any) -> Any:
    """None if it has another. Raises unless it is a back end, a group, or what an operator takes for one."""
    if isinstance(group, str):
        group = dist.distributed_c10d._resolve_process_group(group)
    if isinstance(group, FakeScriptObject):
        group = group.real_obj
    if isinstance(group, torch.ScriptObject):
        group = dist.ProcessGroup.unbox(group)
    if isinstance(group, dist.ProcessGroup):
        if (cpu := torch.device("cpu")) not in group._device_types:
            return None
        group = group._get_backend(cpu)
    return group if group.name() == "latecomer" else None


def is_called_from(*modules: str) -> bool:
    return any(str(frame.f_globals.get("__name__")).startswith(modules) for frame, _ in traceback.walk_stack(None))


def _is_only_traced() -> bool:
    """One rank may compile alone, and the graph's collectives take their places when it runs.

    Only the stack tells: a tracer has set its modes aside by the time that a kernel is called.
    """
    is_fake = (torch._C._meta_in_tls_dispatch_include()
               or torch._C._get_dispatch_mode(torch._C._TorchDispatchModeKey.FAKE) is not None)
    return is_fake and is_called_from(*_TRACERS)


def take_a_place(backend: Any, even_if_traced: bool = False) -> None:
    """By a call that it refuses. It may be None."""
    if backend is not None and (even_if_traced or not _is_only_traced()):
        with suppress(Error):
            backend.allreduce([])


def take_a_place_if_rejected(backend: Any) -> None:
    """If an operation raises as a function is compiled, the collectives before it are not made either."""
    if (compilation := CompileContext.try_get()) and not torch.compiler.is_exporting():
        _traced_backends.setdefault(compilation, set()).add(backend)
        if _end_compilation not in torch._dynamo.callback_handler.end_callbacks:  # A reset removes it.
            torch._dynamo.on_compile_end(_end_compilation)


def _would_be_raised_uncompiled(error: Any) -> bool:
    kinds = torch._dynamo.exc
    if isinstance(error, kinds.Unsupported):  # That is what `fullgraph` makes of the function's own exception.
        return str(error.gb_type).startswith(("Observed exception", "Data-dependent assertion failed"))
    return isinstance(error, kinds.TorchRuntimeError) or not isinstance(error, kinds.TorchDynamoException)


def _compiler_falls_back(error: Any) -> bool:
    """Whether it will run the function uncompiled. A full graph is compiled without the frame that does so."""
    dynamo = torch._dynamo
    catcher = dynamo.convert_frame.ConvertFrame.__call__.__code__
    traced = getattr(error, "_torch_dynamo_tracer_output", None)
    return (any(frame.f_code is catcher for frame, _ in traceback.walk_stack(None))
            and not (traced and traced.error_on_graph_break)
            and (isinstance(error, dynamo.exc.Unsupported) or bool(dynamo.config.suppress_errors)))


def _end_compilation(_: object) -> None:
    """After the compiler's own errors, the program may still run the function uncompiled."""
    _type, error, raised_through = sys.exc_info()
    if raised_through is None or raised_through.tb_frame.f_globals is not vars(torch._dynamo.callback):
        return  # Any error is an earlier one, which the program is handling.
    if _would_be_raised_uncompiled(error) and not _compiler_falls_back(error):
        for backend in _traced_backends.pop(CompileContext.get(), ()):
            take_a_place(backend, even_if_traced=True)
