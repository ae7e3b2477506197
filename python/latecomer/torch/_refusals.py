"""A collective that raises before it reaches the back end, as `all_reduce(None)` does, takes its place all the same.

So each way into a collective gets a guard (native/guard.hpp): PyTorch's functions, the methods of its groups and
back ends, and its operators. They call each other, and the innermost that fails takes the place.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial, update_wrapper, wraps
from types import FunctionType
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
import torch.distributed.nn.functional as differentiable
from torch._C._dynamo import eval_frame
from torch._subclasses import FakeTensor
from torch.distributed import distributed_c10d as c10d

from ._backend import (
    await_all_turns,
    await_writers_of,
    calls_of_thread,
    guard,
    read_inputs_at_the_line,
)
from ._places import (
    COMPILER,
    is_called_from,
    is_ordered,
    operators_with_a_group,
    our_backend_of,
    take_a_place,
    take_a_place_if_rejected,
)
from ._tracers import require_traced_inputs

# Finds the group among a call's arguments and keywords.
Finder = Callable[[tuple[Any, ...], dict[str, Any]], Any]

_KINDS = ("allreduce", "allgather", "alltoall", "barrier", "broadcast", "gather", "permute", "reduce", "scatter")
_PLAIN_TENSORS = (torch.Tensor, torch.nn.Parameter)
# The functions that make more than one collective, and so may fail between two.
_STEPS = {"all_gather_object": 2, "gather_object": 2, "broadcast_object_list": 2, "scatter_object_list": 3}


def _never_compile_alone(function: Any, callees: Any = eval_frame._FrameAction.DEFAULT) -> None:
    """Between two graphs it must run as it is."""
    eval_frame.set_code_exec_strategy(function.__code__,
                                      eval_frame._FrameExecStrategy(eval_frame._FrameAction.SKIP, callees))


def _guarded(usual: Any, find_group: Finder, is_method: bool = False) -> Any:
    def on_failure(made: int, arguments: tuple[Any, ...], keywords: dict[str, Any] | None) -> None:
        if made >= _STEPS.get(usual.__name__, 1):
            return
        try:
            group = find_group(arguments, keywords or {})
            backends = [] if group == dist.GroupMember.NON_GROUP_MEMBER else [our_backend_of(group)]
        except Exception:  # noqa: BLE001 (the group is itself the mistake, so any may have been meant)
            backends = [our_backend_of(group) for group in list(c10d._world.pg_map)]
        for backend in backends:
            take_a_place(backend)

    _never_compile_alone(on_failure, callees=eval_frame._FrameAction.SKIP)
    return guard(usual, on_failure, is_method)


def _guarded_reader(usual: Any, find_group: Finder) -> Any:
    """For a function that reads its tensors before the back end has them, so what is to write them must end first."""
    first, is_functional = next(iter(inspect.signature(usual).parameters)), usual.__module__ == functional.__name__

    @wraps(usual)
    def call(*arguments: Any, **keywords: Any) -> Any:
        given: Any = arguments[0] if arguments else keywords.get(first)
        for each in given if type(given) is list else (given,):
            if type(each) not in _PLAIN_TENSORS:
                continue
            if is_functional:
                await_writers_of(each)
            elif each.is_sparse and (backend := _backend_of(find_group, arguments, keywords)) is not None:
                await_all_turns(backend)  # A callback may give it new indices and values.
        return usual(*arguments, **keywords)

    _never_compile_alone(call)
    return _guarded(call, find_group)


def _backend_of(find_group: Finder, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    with suppress(Exception):  # A graph may name a group that this process does not have.
        return our_backend_of(find_group(arguments, keywords))


def _guarded_context(usual: Any, find_group: Finder) -> Any:
    """For the generator of a context that makes its collective as it ends."""
    finish = _guarded(lambda steps, *_: next(steps, None), lambda arguments, _: find_group(*arguments[1:]))

    def run(*arguments: Any, **keywords: Any) -> Iterator[Any]:
        yield next(steps := usual(*arguments, **keywords))
        finish(steps, arguments, keywords)

    return run


def _group_of_function(usual: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    signature = inspect.signature(usual)
    given = dict(zip(signature.parameters, arguments), **keywords)
    if "group" not in given:
        signature.bind_partial(*arguments, **keywords)  # Raises if it may be misspelt.
    if (group := given.get("group")) is None:
        return c10d._get_default_group()
    return group if isinstance(group, int) else functional._resolve_group(group, given.get("tag", ""))


def _detour(*arguments: Any, _ways: Any, **keywords: Any) -> Any:
    is_compiling, usual, guarded = _ways  # It runs with another module's globals.
    return (usual if is_compiling() else guarded)(*arguments, **keywords)


def _detour_of_generator(*arguments: Any, _ways: Any, **keywords: Any) -> Any:
    is_compiling, usual, guarded = _ways
    yield from (usual if is_compiling() else guarded)(*arguments, **keywords)


def _guard_function(function: Any, add_guard: Callable[[Any, Finder], Any] = _guarded) -> None:
    """Changes its code, since the program may have imported it already, and the compiler knows it by its identity."""
    usual = FunctionType(function.__code__, function.__globals__, function.__name__, function.__defaults__)
    usual.__kwdefaults__ = function.__kwdefaults__
    function.__signature__ = inspect.signature(function)
    detour = _detour_of_generator if inspect.isgeneratorfunction(function) else _detour
    function.__code__ = detour.__code__.replace(co_name=function.__name__)
    guarded = add_guard(usual, partial(_group_of_function, usual))
    function.__defaults__ = None
    function.__kwdefaults__ = {"_ways": (torch.compiler.is_dynamo_compiling, usual, guarded)}
    function.__wrapped__ = usual
    _never_compile_alone(function)


class _OperatorCall:
    def __init__(self, usual: Any, find_group: Finder) -> None:
        update_wrapper(self, usual)
        self._usual, self._guarded, self._find_group = usual, _guarded(usual, find_group), find_group

    def __hash__(self) -> int:
        return hash(self._usual)  # It is the operator's too, which is in PyTorch's tables already.

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Any:
        before = calls_of_thread()
        try:
            result = self._guarded(*arguments, **keywords)
        except RuntimeError as error:
            # This ends the compiled function's call. After a subclass, it runs without a graph.
            if type(error) is RuntimeError and calls_of_thread() == before and is_called_from(COMPILER):
                take_a_place(_backend_of(self._find_group, arguments, keywords), even_if_traced=True)
            raise
        if calls_of_thread() == before and (backend := _backend_of(self._find_group, arguments, keywords)) is not None:
            require_traced_inputs()
            first = result[0] if isinstance(result, list) and result else result
            is_skipped = type(first) in (torch.Tensor, FakeTensor) and first.is_meta
            (take_a_place if is_skipped else take_a_place_if_rejected)(backend)
        return result


def _guard_operator(operator: Any, index: int) -> None:
    def find_group(arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        return arguments[index] if index < len(arguments) else keywords[operator._schema.arguments[index].name]

    if "functional" in operator.namespace:
        read_inputs_at_the_line(operator.namespace, operator._opname)
    for each in operator, operator.overloadpacket:
        each._op = _OperatorCall(each._op, find_group)
    torch.jit._builtins._register_builtin(operator.overloadpacket._op, operator.name())


def _collectives_of(owner: Any) -> dict[str, Any]:
    return {name: each for name, each in vars(owner).items() if name.replace("_", "").startswith(_KINDS)}


def guard_collectives() -> None:
    functions = {inspect.unwrap(each) for module in (c10d, functional, differentiable)
                 for each in _collectives_of(module).values() if type(each) is FunctionType}
    readers = set(map(inspect.unwrap, (c10d.all_reduce, c10d.all_reduce_coalesced, functional.reduce_scatter_single,
                                       functional.reduce_scatter_single_coalesced)))
    for function in functions:
        if "group" in inspect.signature(function).parameters:
            _guard_function(function, _guarded_reader if function in readers else _guarded)
    _guard_function(inspect.unwrap(c10d._coalescing_manager), _guarded_context)
    for owner in dist.ProcessGroup, torch._C._distributed_c10d.Backend:
        for name, method in _collectives_of(owner).items():
            setattr(owner, name, _guarded(method.__func__, lambda arguments, _: arguments[0], is_method=True))
    _never_compile_alone(_OperatorCall.__call__, callees=eval_frame._FrameAction.SKIP)
    for operator, index in operators_with_a_group():
        if is_ordered(operator):
            _guard_operator(operator, index)
