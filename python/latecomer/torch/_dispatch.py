"""Cases in which PyTorch's dispatcher would lose one of our collectives, or its result.

It does not know that a collective writes its tensors. So for a conjugated or negated view, such as
`z.conj().imag`, it would pass on a resolved copy. And `make_fx` records a call, but not the wait for it.
A call that it refuses, or skips for a meta tensor, would take no place in the order, so that this rank's
next one would be summed with the others' present one.
Ordinary calls reach none of these kernels, and other back ends' are left as they are.
"""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch._C import DispatchKey
from torch.distributed._meta_registrations import _META_FUNCTIONS

from .._errors import ArgumentError

# Takes the operator, the key and the usual kernel, and then a kernel's keys, arguments and keywords.
Rule = Callable[[Any, DispatchKey, Any, Any, tuple[Any, ...], dict[str, Any]], Any]

_library = torch.library.Library("c10d", "IMPL")

_UNORDERED = ("send", "recv_", "recv_any_source_", "monitored_barrier_")  # These go through Gloo.
_UNUSUAL_TENSORS = ("QuantizedCPU", "SparseCPU", "SparseCsrCPU", "MkldnnCPU",
                    "NestedTensorCPU", "AutogradNestedTensor")


def _index_of(operator: Any, name: str) -> int | None:
    return next((index for index, each in enumerate(operator._schema.arguments) if each.name == name), None)


def _our_backend_of(argument: Any) -> Any:
    """None unless it is a group of ours."""
    if not isinstance(argument, torch.ScriptObject):
        return None
    group, cpu = dist.ProcessGroup.unbox(argument), torch.device("cpu")
    backend = group._get_backend(cpu) if cpu in group._device_types else None
    return backend if backend is not None and backend.name() == "latecomer" else None


def _take_a_place(group: Any) -> None:
    """By a call that the back end refuses: a mismatch, unless every rank's is refused."""
    if (backend := _our_backend_of(group)) is not None:
        with suppress(ArgumentError):
            backend.allreduce([])


def _keep_view(operator: Any, key: DispatchKey, _usual: Any, keys: Any, arguments: tuple[Any, ...],
               keywords: dict[str, Any]) -> Any:
    return operator.redispatch(keys.remove(key), *arguments, **keywords)


def _block_if_traced(operator: Any, _key: DispatchKey, usual: Any, keys: Any, arguments: tuple[Any, ...],
                     keywords: dict[str, Any]) -> Any:
    if keys.has(DispatchKey.PreDispatch) or torch._C._get_dispatch_mode(torch._C._TorchDispatchModeKey.PROXY):
        index = _index_of(operator, "async_op")
        if index is None:
            raise ArgumentError(f"this tracer would drop the wait for {operator}: call it outside the traced function")
        defaults = [each.default_value for each in operator._schema.arguments[len(arguments):index]]
        arguments = (*arguments[:index], *defaults, False, *arguments[index + 1:])
    return usual.call_boxed(keys, *arguments, **keywords)


def _add_rule(operator: Any, group_index: int, key: DispatchKey, rule: Rule) -> None:
    usual = torch.library.get_kernel(operator, key)

    def kernel(keys: Any, *arguments: Any, **keywords: Any) -> Any:
        if _our_backend_of(arguments[group_index]) is not None:
            return rule(operator, key, usual, keys, arguments, keywords)
        return usual.call_boxed(keys, *arguments, **keywords)

    _library.impl(operator, kernel, key.name, with_keyset=True)


def _keep_in_order(operator: Any, group_index: int) -> None:
    def skip(*arguments: Any, **keywords: Any) -> Any:
        if not torch._C._meta_in_tls_dispatch_include():  # Fake tensors run no program, and one rank may trace alone.
            _take_a_place(arguments[group_index])
        return _META_FUNCTIONS[operator._opname](*arguments, **keywords)

    def refuse(key: str, *arguments: Any, **_keywords: Any) -> Any:
        _take_a_place(arguments[group_index])
        raise NotImplementedError(f"Could not run '{operator.name()}' with arguments from the '{key}' backend")

    if operator._opname in _META_FUNCTIONS:
        _library.impl(operator, skip, "Meta", allow_override=True)
    for key in _UNUSUAL_TENSORS:
        if not torch._C._dispatch_has_kernel_for_dispatch_key(operator.name(), key):
            _library.impl(operator, partial(refuse, key), key)


def add_dispatch_rules() -> None:
    rules = {DispatchKey.Conjugate: _keep_view, DispatchKey.Negative: _keep_view,
             DispatchKey.PythonTLSSnapshot: _block_if_traced, DispatchKey.PythonDispatcher: _block_if_traced}
    names = (name.removeprefix("c10d::") for name in torch._C._dispatch_get_all_op_names() if name.startswith("c10d::"))
    for operator in (getattr(torch.ops.c10d, name).default for name in names):
        if (group_index := _index_of(operator, "process_group")) is not None:
            for key, rule in rules.items():
                _add_rule(operator, group_index, key, rule)
            if operator._opname not in _UNORDERED:
                _keep_in_order(operator, group_index)
