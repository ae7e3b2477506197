"""From tensors to the library's calls. A dense tensor of a type that it knows is never copied."""

from __future__ import annotations

import bisect
import functools
from typing import Any, Callable, Iterable, Sequence, Tuple

import torch
import torch.distributed as dist
from torch import Tensor

from .._arrays import c_integer, label_of, movement, reduction
from .._errors import ArgumentError
from .._labels import Block, halo_arguments
from .._lifetime import Handle
from .._native import lib
from .._request import Request
from ._place import Place

Blocks = Iterable[Tuple[int, Tensor]]

_REDUCIBLE = (torch.float64, torch.float32, torch.float16, torch.bfloat16, torch.complex128,
              torch.complex64, torch.int64, torch.int32, torch.uint8, torch.bool)
_WIDENED = {torch.int8: torch.int32, torch.int16: torch.int32}
_OPS = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max",
        "BAND": "bit_and", "BOR": "bit_or", "BXOR": "bit_xor"}
_BOOLEAN_OPS = {**_OPS, "SUM": "logical_or", "PRODUCT": "logical_and"}


def size_bytes(tensor: Tensor) -> int:
    return tensor.numel() * tensor.element_size()


def require(condition: bool, text: str) -> None:
    if not condition:
        raise ArgumentError(text)


def check(tensor: Tensor) -> Tensor:
    if tensor.device.type != "cpu":
        raise ArgumentError(f"the latecomer back end takes only CPU tensors, and this one is on "
                            f"{tensor.device}: move it with .cpu(), or use another back end for it")
    require(tensor.layout == torch.strided, "only all_reduce takes sparse tensors, in the COO layout")
    require(not tensor.is_quantized, "a quantized tensor would lose its scale and zero point: "
                                     "pass its .dequantize(), or use the forms for objects")
    return tensor


def _is_plain(tensor: Tensor) -> bool:
    plain = check(tensor).is_contiguous() and not (tensor.is_conj() or tensor.is_neg())
    if plain and tensor._python_dispatch and tensor.numel():  # Its address may be a mere offset.
        require(tensor.data_ptr() > tensor.storage_offset() * tensor.element_size(),
                f"a {type(tensor).__name__} has no memory of its own: pass an ordinary tensor")
    return plain


def _name_of(dtype: torch.dtype) -> str:
    return str(dtype).partition(".")[2]


def _extent(tensor: Tensor) -> tuple[int, int]:
    """Its first byte, and the one after its last."""
    last = sum((length - 1) * stride for length, stride in zip(tensor.shape, tensor.stride()))
    return tensor.data_ptr(), tensor.data_ptr() + (last + 1) * tensor.element_size()


def _movement(tensor: Tensor) -> tuple[int, int]:
    return movement(_name_of(tensor.dtype), tensor.numel(), size_bytes(tensor))


def _reduction(dtype: torch.dtype, count: int, op: str) -> tuple[int, int, int]:
    ops = _BOOLEAN_OPS if dtype == torch.bool else _OPS
    if dtype not in _REDUCIBLE or op not in ops or (dtype.is_complex and op not in ("SUM", "AVG")):
        raise ArgumentError(f"the latecomer back end has no {op} of {dtype}")
    return reduction(_name_of(dtype), count, ops[op])  # type: ignore[arg-type]


def _halo_blocks(blocks: Sequence[tuple[int, Tensor]]) -> list[Block]:
    require(all(rank >= 0 for rank, _ in blocks), "the root is negative")  # The library would skip it.
    return [Block(c_integer(rank, "the root"), 0, tensor.data_ptr(), size_bytes(tensor),
                  _name_of(tensor.dtype)) for rank, tensor in blocks]


class Collective:
    """The library's calls for one call of a process group, and the steps that must follow them.

    The result is as if all inputs were read first, and then the outputs written one after the other.
    So a tensor that overlaps an output goes through a copy, unless the library's call is in place.
    """

    def __init__(self, comm: Handle, run: Callable[[Collective], object]) -> None:
        """`run` gives another Collective its turn, and waits for it."""
        self._comm, self._run = comm, run
        self._firsts: list[int] = []  # These two hold the outputs' extents, each in ascending order.
        self._ends: list[int] = []
        self._calls: list[tuple[Any, tuple[Any, ...], object]] = []
        self._copies: list[tuple[Tensor, Tensor]] = []  # Made in its turn, since a callback may write until then.
        self.labels: list[str | None] = []  # What the ranks must have alike, and the library is not told.
        self.callback_name: str | None = None  # Of the one that has asked for it.
        self.insists = False  # On that place, even if this rank has kept the order.
        self.callbacks_added: str | None = None  # A digest of those since the program's last collective.
        self.passes = False  # An earlier callback, so that its name may be another's on other ranks.
        self.refusal: Exception | None = None
        self.steps: list[Callable[[], object]] = []  # To be run in order once all have succeeded.

    def issue(self, place: Place) -> list[Request[None]]:
        if self.refusal:
            self._comm.refuse(self.refusal)
            return []
        self._make_copies()
        comparison = place.start_comparison(self._comm)
        self._comm.compare(" ".join(filter(None, self.labels)) or None)
        return [comparison, *(self._comm.start(*call, lambda: None) for call in self._calls)]

    def writes(self, outputs: list[Tensor]) -> list[Tensor]:
        """Must come first, with all that this rank's call may write."""
        extents = [_extent(check(each)) for each in outputs if not each.is_sparse and each.numel()]
        self._firsts, self._ends = (sorted(extent[side] for extent in extents) for side in (0, 1))
        return outputs

    def unspoilt(self, tensor: Tensor) -> Tensor:
        """What the tensor holds when the call starts, whatever that writes."""
        return self._copy(tensor, tensor.new_empty(tensor.shape)) if self._overlaps(tensor) else tensor

    def joined(self, blocks: list[Tensor]) -> Tensor:
        """They must be alike."""
        whole = blocks[0].new_empty(len(blocks), blocks[0].numel())
        for block, row in zip(blocks, whole):
            self._copy(block, row.view(block.shape))
        return whole

    def allreduce(self, tensor: Tensor, op: dist.ReduceOp) -> None:
        if tensor.is_sparse:
            return self._sum_sparse(tensor, op)
        self._reduce(lib.lc_iallreduce, tensor, tensor, op, slice(None))

    def reduce(self, source: Tensor, target: Tensor, op: dist.ReduceOp, root: int) -> None:
        own = target if root == self._comm.rank else None
        self._reduce(lib.lc_ireduce, source, own, op, slice(None), c_integer(root, "the root"))

    def reduce_scatter(self, source: Tensor, target: Tensor, op: dist.ReduceOp) -> None:
        self._require_a_block_each(source, target)
        first = self._comm.rank * target.numel()
        self._reduce(lib.lc_ireduce_scatter, source, target, op, slice(first, first + target.numel()))

    def broadcast(self, tensor: Tensor, root: int) -> None:
        data = self._input(tensor) if root == self._comm.rank else self._output(tensor)
        self.labels.append(label_of(_name_of(tensor.dtype)))
        self._start(lib.lc_ibroadcast, data, data.data_ptr(), *_movement(data), c_integer(root, "the root"))

    def allgather(self, source: Tensor, target: Tensor) -> None:
        self._require_a_block_each(target, source)
        out = self._output(target)
        given = self._input(source, in_place_at=out.data_ptr() + self._comm.rank * size_bytes(source))
        self.labels.append(label_of(_name_of(source.dtype)))
        self._start(lib.lc_iallgather, (given, out), given.data_ptr(), out.data_ptr(), *_movement(given))

    def barrier(self) -> None:
        self._start(lib.lc_ibarrier, None)

    def exchange(self, sends: Blocks, receives: Blocks) -> None:
        """Both are (rank, tensor) pairs."""
        sent = [(rank, self._input(tensor)) for rank, tensor in sends]
        filled = [(rank, self._output(tensor)) for rank, tensor in receives]
        self._start(lib.lc_ihalo_tagged, (sent, filled),
                    *halo_arguments(_halo_blocks(sent), _halo_blocks(filled)))

    def copy_afterwards(self, source: Tensor, target: Tensor) -> None:
        self.steps.append(lambda: target.detach().copy_(source.reshape(target.shape)))

    def _reduce(self, function: Any, source: Tensor, target: Tensor | None, op: dist.ReduceOp,
                part: slice, *root: int) -> None:
        """`target` gets that part of the reduced source."""
        count = len(range(source.numel())[part])
        require(target is None or (target.dtype, target.numel()) == (source.dtype, count),
                "the output must have the input's type and number of elements")
        name = getattr(op, "op", op).name
        if name == "PRODUCT" and source.dtype != torch.bool and not source.is_complex():
            self.labels.append(f"{function.__name__} of a product {root}")
            return self._multiply(source, target, part)
        dtype = _WIDENED.get(source.dtype, source.dtype)
        how = (*_reduction(dtype, count, name), *root)
        out = None if target is None else self._output(target, dtype)
        place = None if out is None else out.data_ptr() - (part.start or 0) * out.element_size()
        given = self._input(source, dtype, in_place_at=place)
        self.labels.append(label_of(_name_of(source.dtype)))
        self._start(function, (given, out), given.data_ptr(), None if out is None else out.data_ptr(), *how)

    # The ranks first learn which entries any of them has, and wait for that. Then those are a dense sum.
    def _sum_sparse(self, tensor: Tensor, op: dist.ReduceOp) -> None:
        require(getattr(op, "op", op).name in ("SUM", "AVG"), "sparse tensors have only SUM and AVG")
        turn = Collective(self._comm, self._run)  # An earlier callback may still write the tensor.
        turn.barrier()
        self._run(turn)
        own = tensor.detach().coalesce()
        indices, values = check(own.indices()), own.values()
        form = f"sparse {tuple(tensor.shape)} with {len(indices)} indices"
        counts = self._gather_now(torch.tensor(len(values)), form).tolist()
        padded = torch.nn.functional.pad(indices, (0, max(counts) - len(values)))
        everyones = self._gather_now(padded)
        listed = torch.cat([each[:, :count] for each, count in zip(everyones, counts)], 1)
        union, places = listed.unique(dim=1, return_inverse=True) if any(counts) else (listed, listed[0])
        total = values.new_zeros(union.shape[1], *values.shape[1:])
        total[places.split(counts)[self._comm.rank]] = values
        self._reduce(lib.lc_iallreduce, total, total, op, slice(None))

        @torch.inference_mode(tensor.is_inference())  # Or its new entries could not be written later.
        def put_in_place() -> None:
            with torch.no_grad():
                tensor.copy_(torch.sparse_coo_tensor(union, total, tensor.shape)._coalesced_(True))

        self.steps.append(put_in_place)

    def _gather_now(self, own: Tensor, label: str | None = None) -> Tensor:
        call, everyones = Collective(self._comm, self._run), own.new_empty(self._comm.size, *own.shape)
        call.labels.append(label)
        call.allgather(own, everyones)
        self._run(call)
        return everyones

    # The library has no exact product. In the order of the ranks it is at least always the same.
    def _multiply(self, source: Tensor, target: Tensor | None, part: slice) -> None:
        factors = check(source).new_empty(self._comm.size, source.numel())
        self.allgather(source, factors)
        if target is not None:
            check(target)
            self.steps.append(lambda: target.detach().copy_(
                functools.reduce(torch.mul, factors[:, part]).view(target.shape)))

    def _require_a_block_each(self, whole: Tensor, block: Tensor) -> None:
        require((whole.dtype, whole.numel()) == (block.dtype, self._comm.size * block.numel()),
                f"{whole.numel()} x {whole.dtype} is not {self._comm.size} blocks of "
                f"{block.numel()} x {block.dtype}")

    def _overlaps(self, tensor: Tensor) -> int:
        """The number of outputs that it may share memory with."""
        if not check(tensor).numel():
            return 0
        first, end = _extent(tensor)
        return bisect.bisect_left(self._firsts, end) - bisect.bisect_right(self._ends, first)

    def _input(self, tensor: Tensor, dtype: torch.dtype | None = None,
               in_place_at: int | None = None) -> Tensor:
        if (_is_plain(tensor) and dtype in (None, tensor.dtype)
                and self._overlaps(tensor) <= (tensor.data_ptr() == in_place_at)):
            return tensor
        return self._copy(tensor, tensor.new_empty(tensor.shape, dtype=dtype))

    def _make_copies(self) -> None:
        try:
            while self._copies:
                source, target = self._copies.pop(0)
                with torch.inference_mode():
                    target.copy_(source)
        except Exception as error:
            self._comm.refuse(error)  # Or the next collective would take this one's place.
            raise

    def _copy(self, source: Tensor, target: Tensor) -> Tensor:
        self._copies.append((source.detach(), target))
        return target

    def _output(self, tensor: Tensor, dtype: torch.dtype | None = None) -> Tensor:
        if _is_plain(tensor) and dtype in (None, tensor.dtype) and self._overlaps(tensor) <= 1:
            return tensor
        plain = tensor.new_empty(tensor.shape, dtype=dtype)
        self.copy_afterwards(plain, tensor)
        return plain

    def _start(self, function: Any, tensors: object, *arguments: Any) -> None:
        self._calls.append((function, arguments, tensors))
