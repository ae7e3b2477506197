"""The methods that torch.distributed calls, under the names of versions 1.13 and 2."""

from __future__ import annotations

import functools
import weakref
from datetime import timedelta
from typing import Any, Callable, List

import torch.distributed as dist
from torch import Tensor

from .._communicator import Communicator
from . import _tracing, _wait_tensor
from ._arguments import _only, _op, _root
from ._collective import Collective, check, require, size_bytes
from ._futures import (callbacks_added_before, label_for, place_in_running_callback, running_callback_is_older_than,
                       running_callback_passes_another)
from ._order import Order
from ._point_to_point import PointToPoint, Transfer
from ._work import Work

Tensors = List[Tensor]

# A list of blocks that are smaller than this is copied into one tensor, to save a call for each rank.
_SMALL_BLOCK_BYTES = 64 * 1024


def _collective(method: Callable[..., Tensors]) -> Callable[..., Work]:
    """The method is given a Collective to issue, and returns the tensors that its future will hold."""

    @_tracing.outside_compiled_graphs
    @functools.wraps(method)
    def issue(self: ProcessGroup, *arguments: Any, **keywords: Any) -> Work:
        require(self._release.alive, "the group has been destroyed")
        if recorded := _tracing.recorded(self, method.__name__, *arguments, **keywords):
            return recorded
        if _tracing.is_fake():
            _tracing.refuse_if_traced(method.__name__)
        call = Collective(self.communicator._handle, self._run)
        try:
            try:
                _tracing.refuse_if_traced(method.__name__)
                outputs = method(self, call, *arguments, **keywords)
            except Exception as error:
                call.refusal = error
                Work(self._order, call, [])
                raise
            return self._add(call, outputs)
        except BaseException as error:
            if not isinstance(error, Exception):  # Those have had their turn.
                self.communicator._handle.refuse(error)
            raise

    return issue


def _are_small_and_alike(blocks: Tensors) -> bool:
    kinds = {(check(block).dtype, block.numel()) for block in blocks}
    return len(kinds) == 1 and size_bytes(blocks[0]) < _SMALL_BLOCK_BYTES


def is_destroyed(group: ProcessGroup | None) -> bool:
    """Version 1 does not tell a group, but only forgets it."""
    if group is None or not (group._release.alive and dist.is_initialized()):
        return True
    try:
        dist.get_backend(group)
    except (AssertionError, RuntimeError, ValueError):
        return True
    return False


def _release(order: Order, point_to_point: PointToPoint) -> None:
    order.finish()
    point_to_point.close()


class ProcessGroup(dist.ProcessGroup):
    """`communicator` is the group's latecomer.Communicator. It is freed with the group."""

    def __init__(self, communicator: Communicator, name: str, timeout: timedelta,
                 point_to_point: PointToPoint) -> None:
        super().__init__(communicator.rank, communicator.size)
        self.communicator = communicator
        self._name = name
        group = weakref.ref(self)
        self._order = Order(communicator._handle, timeout.total_seconds(), lambda: is_destroyed(group()))
        self._point_to_point = point_to_point
        self._release = weakref.finalize(self, _release, self._order, point_to_point)
        self._release.atexit = False

    def shutdown(self) -> None:
        """Waits for no other rank. Older versions of PyTorch do not call it, and only drop the group."""
        self._release()

    def getBackendName(self) -> str:
        return "latecomer"

    @property
    def group_name(self) -> str:
        return self._name

    def abort(self) -> None:
        self.communicator.abort()

    @_collective
    def allreduce(self, call: Collective, tensors: Tensors, opts: Any = None) -> Tensors:
        outputs = call.writes([_only(tensors)])
        call.allreduce(outputs[0], _op(opts))
        return outputs

    @_collective
    def allreduce_coalesced(self, call: Collective, tensors: Tensors, opts: Any = None) -> Tensors:
        for tensor in call.writes(tensors):
            call.allreduce(tensor, _op(opts))
        return tensors

    @_collective
    def reduce(self, call: Collective, tensors: Tensors, opts: Any = None) -> Tensors:
        call.writes([_only(tensors)] if _root(opts) == self.rank() else [])
        call.reduce(_only(tensors), _only(tensors), _op(opts), _root(opts))
        return [_only(tensors)]

    @_collective
    def broadcast(self, call: Collective, tensors: Tensors, opts: Any = None) -> Tensors:
        call.writes([] if _root(opts) == self.rank() else [_only(tensors)])
        call.broadcast(_only(tensors), _root(opts))
        return [_only(tensors)]

    @_collective
    def barrier(self, call: Collective, opts: Any = None) -> Tensors:
        call.barrier()
        return []

    @_collective
    def allgather(self, call: Collective, outputs: list[Tensors], inputs: Tensors,
                  opts: Any = None) -> Tensors:
        blocks, own = call.writes(self._block_each(_only(outputs))), check(_only(inputs))
        require((own.dtype, own.numel()) == (blocks[self.rank()].dtype, blocks[self.rank()].numel()),
                "the input differs in type or size from this rank's output")
        if _are_small_and_alike(blocks):
            stacked = blocks[0].new_empty(len(blocks), blocks[0].numel())
            call.allgather(own, stacked)
            for row, block in zip(stacked, blocks):
                call.copy_afterwards(row, block)
        else:
            own = call.unspoilt(own)
            for rank, block in enumerate(blocks):
                call.broadcast(own if rank == self.rank() else block, rank)
                if rank == self.rank():
                    call.copy_afterwards(own, block)
        return blocks

    @_collective
    def _allgather_base(self, call: Collective, output: Tensor, own: Tensor,
                        opts: Any = None) -> Tensors:
        call.writes([output])
        call.allgather(own, output)
        return [output]

    @_collective
    def allgather_into_tensor_coalesced(self, call: Collective, outputs: Tensors, inputs: Tensors,
                                        opts: Any = None) -> Tensors:
        for output, own in zip(call.writes(outputs), inputs):
            call.allgather(own, output)
        return outputs

    @_collective
    def reduce_scatter(self, call: Collective, outputs: Tensors, inputs: list[Tensors],
                       opts: Any = None) -> Tensors:
        blocks, output = self._block_each(_only(inputs)), _only(outputs)
        call.writes([output])
        if _are_small_and_alike(blocks):
            call.reduce_scatter(call.joined(blocks), output, _op(opts))
        else:
            for rank, block in enumerate(blocks):
                call.reduce(block, output, _op(opts), rank)
        return [output]

    @_collective
    def _reduce_scatter_base(self, call: Collective, output: Tensor, blocks: Tensor,
                             opts: Any = None) -> Tensors:
        call.writes([output])
        call.reduce_scatter(blocks, output, _op(opts))
        return [output]

    @_collective
    def reduce_scatter_tensor_coalesced(self, call: Collective, outputs: Tensors, inputs: Tensors,
                                        opts: Any = None) -> Tensors:
        for output, blocks in zip(call.writes(outputs), inputs):
            call.reduce_scatter(blocks, output, _op(opts))
        return outputs

    @_collective
    def gather(self, call: Collective, outputs: list[Tensors], inputs: Tensors,
               opts: Any = None) -> Tensors:
        blocks = self._block_each(_only(outputs)) if _root(opts) == self.rank() else []
        call.exchange([(_root(opts), _only(inputs))], enumerate(call.writes(blocks)))
        return blocks

    @_collective
    def scatter(self, call: Collective, outputs: Tensors, inputs: list[Tensors],
                opts: Any = None) -> Tensors:
        blocks = self._block_each(_only(inputs)) if _root(opts) == self.rank() else []
        call.writes([_only(outputs)])
        call.exchange(enumerate(blocks), [(_root(opts), _only(outputs))])
        return [_only(outputs)]

    @_collective
    def alltoall(self, call: Collective, outputs: Tensors, inputs: Tensors,
                 opts: Any = None) -> Tensors:
        call.writes(outputs)
        call.exchange(enumerate(self._block_each(inputs)), enumerate(self._block_each(outputs)))
        return outputs

    @_collective
    def alltoall_base(self, call: Collective, output: Tensor, blocks: Tensor,
                      output_rows: list[int], input_rows: list[int], opts: Any = None) -> Tensors:
        call.exchange(enumerate(self._split(blocks, input_rows)),
                      enumerate(call.writes(self._split(output, output_rows))))
        return [output]

    # The latest releases' names.
    all_gather_single = _allgather_base
    all_gather_single_coalesced = allgather_into_tensor_coalesced
    reduce_scatter_single = _reduce_scatter_base
    reduce_scatter_single_coalesced = reduce_scatter_tensor_coalesced
    all_to_all_single = alltoall_base

    @_tracing.outside_compiled_graphs
    def send(self, tensors: Tensors, to: int, tag: int) -> Transfer:
        return self._point_to_point.send(check(_only(tensors)), to, tag)

    @_tracing.outside_compiled_graphs
    def recv(self, tensors: Tensors, source: int, tag: int) -> Transfer:
        return self._point_to_point.receive("recv", check(_only(tensors)), source, tag)

    @_tracing.outside_compiled_graphs
    def recv_anysource(self, tensors: Tensors, tag: int) -> Transfer:
        return self._point_to_point.receive("recv_anysource", check(_only(tensors)), tag)

    def monitored_barrier(self, timeout: timedelta = dist.default_pg_timeout,
                          wait_all_ranks: bool = False) -> None:
        """The function of that name in torch.distributed refuses every back end but Gloo."""
        self._point_to_point.gloo().monitored_barrier(timeout, wait_all_ranks)

    def _add(self, call: Collective, outputs: Tensors) -> Work:
        call.labels.append(label_for(self._order))
        call.callback_name = place_in_running_callback(self._order)
        call.insists = running_callback_is_older_than(self._order)
        call.callbacks_added = callbacks_added_before(self._order)
        call.passes = running_callback_passes_another()
        work = Work(self._order, call, list(outputs))
        error = work.exception()
        if error and getattr(error, "status", None) == "argument":  # The library has refused it.
            raise error
        _wait_tensor.register(work, outputs)
        return work

    def _run(self, call: Collective) -> None:
        self._add(call, []).wait()

    def _block_each(self, blocks: Tensors) -> Tensors:
        require(len(blocks) == self.size(), f"{len(blocks)} tensors for {self.size()} ranks")
        return blocks

    def _split(self, tensor: Tensor, rows: list[int]) -> Tensors:
        if not rows:
            require(len(tensor) % self.size() == 0,
                    f"cannot cut {len(tensor)} rows into {self.size()} equal blocks")
            rows = [len(tensor) // self.size()] * self.size()
        return self._block_each(list(check(tensor).detach().split(list(rows))))
