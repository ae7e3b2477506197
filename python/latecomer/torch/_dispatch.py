"""Cases in which PyTorch's dispatcher would lose one of our collectives, or its result.

It does not know that a collective writes its tensors. So for a conjugated or negated view, such as
`z.conj().imag`, it would pass on a resolved copy. And `make_fx` records a call, but not the wait for it.
A call that it refuses, or skips for a meta or fake tensor, would take no place in the order.
Ordinary calls reach none of these kernels, and other back ends' are left as they are.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch._C import DispatchKey
from torch.distributed._meta_registrations import _META_FUNCTIONS

from .._errors import ArgumentError
from ._places import is_ordered, operators_with_a_group, our_backend_of, take_a_place

# Takes the operator, the key and the usual kernel, and then a kernel's keys, arguments and keywords.
Rule = Callable[[Any, DispatchKey, Any, Any, tuple[Any, ...], dict[str, Any]], Any]

_library = torch.library.Library("c10d", "IMPL")

_UNUSUAL_TENSORS = ("QuantizedCPU", "SparseCPU", "SparseCsrCPU", "MkldnnCPU",
                    "NestedTensorCPU", "AutogradNestedTensor")


def _index_of(operator: Any, name: str) -> int | None:
    return next((index for index, each in enumerate(operator._schema.arguments) if each.name == name), None)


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
        if our_backend_of(arguments[group_index]) is not None:
            return rule(operator, key, usual, keys, arguments, keywords)
        return usual.call_boxed(keys, *arguments, **keywords)

    _library.impl(operator, kernel, key.name, with_keyset=True)


def _keep_in_order(operator: Any, group_index: int) -> None:
    def skip(*arguments: Any, **keywords: Any) -> Any:
        take_a_place(our_backend_of(arguments[group_index]))
        return _META_FUNCTIONS[operator._opname](*arguments, **keywords)

    def refuse(key: str, *arguments: Any, **_keywords: Any) -> Any:
        take_a_place(our_backend_of(arguments[group_index]))
        raise NotImplementedError(f"Could not run '{operator.name()}' with arguments from the '{key}' backend")

    if operator._opname in _META_FUNCTIONS:
        _library.impl(operator, skip, "Meta", allow_override=True)
    for key in _UNUSUAL_TENSORS:
        if not torch._C._dispatch_has_kernel_for_dispatch_key(operator.name(), key):
            _library.impl(operator, partial(refuse, key), key)


def add_dispatch_rules() -> None:
    rules = {DispatchKey.Conjugate: _keep_view, DispatchKey.Negative: _keep_view,
             DispatchKey.PythonTLSSnapshot: _block_if_traced, DispatchKey.PythonDispatcher: _block_if_traced}
    for operator, group_index in operators_with_a_group():
        if operator.namespace == "c10d":  # The functional ones call these.
            for key, rule in rules.items():
                _add_rule(operator, group_index, key, rule)
            if is_ordered(operator):
                _keep_in_order(operator, group_index)
