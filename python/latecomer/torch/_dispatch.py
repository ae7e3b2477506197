"""Two cases in which PyTorch's dispatcher would lose the result of one of our collectives.

It does not know that a collective writes its tensors. So for a conjugated or negated view, such as
`z.conj().imag`, it would pass on a resolved copy. And `make_fx` records a call, but not the wait for it.
Ordinary calls reach neither kernel, and other back ends' are left as they are.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch._C import DispatchKey

from .._errors import ArgumentError

# Takes the operator, the key and the usual kernel, and then a kernel's keys, arguments and keywords.
Rule = Callable[[Any, DispatchKey, Any, Any, tuple[Any, ...], dict[str, Any]], Any]

_library = torch.library.Library("c10d", "IMPL")


def _index_of(operator: Any, name: str) -> int | None:
    return next((index for index, each in enumerate(operator._schema.arguments) if each.name == name), None)


def _is_ours(group: dist.ProcessGroup) -> bool:
    cpu = torch.device("cpu")
    return cpu in group._device_types and group._get_backend(cpu).name() == "latecomer"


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
        group = arguments[group_index]
        if isinstance(group, torch.ScriptObject) and _is_ours(dist.ProcessGroup.unbox(group)):
            return rule(operator, key, usual, keys, arguments, keywords)
        return usual.call_boxed(keys, *arguments, **keywords)

    _library.impl(operator, kernel, key.name, with_keyset=True)


def add_dispatch_rules() -> None:
    rules = {DispatchKey.Conjugate: _keep_view, DispatchKey.Negative: _keep_view,
             DispatchKey.PythonTLSSnapshot: _block_if_traced, DispatchKey.PythonDispatcher: _block_if_traced}
    names = (name.removeprefix("c10d::") for name in torch._C._dispatch_get_all_op_names() if name.startswith("c10d::"))
    for operator in (getattr(torch.ops.c10d, name).default for name in names):
        if (group_index := _index_of(operator, "process_group")) is not None:
            for key, rule in rules.items():
                _add_rule(operator, group_index, key, rule)
