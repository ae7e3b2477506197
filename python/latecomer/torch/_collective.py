"""From tensors to the library's calls. A dense tensor of a type that it knows is never copied."""

from __future__ import annotations

import functools
from typing import Any, Callable, Iterable, Sequence, Tuple

import torch
import torch.distributed as dist
from torch import Tensor

from .._arrays import op_code
from .._communicator import Communicator
from .._errors import ArgumentError
from .._native import TYPES, HaloBlock, lib
from .._request import Request

Blocks = Iterable[Tuple[int, Tensor]]

_BYTE = TYPES.index("byte")
_TYPES = {torch.float64: "float64", torch.float32: "float32", torch.float16: "float16",
          torch.bfloat16: "bfloat16", torch.complex128: "float64", torch.complex64: "float32",
          torch.int64: "int64", torch.int32: "int32", torch.uint8: "byte", torch.bool: "byte"}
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
    return tensor


def _is_plain(tensor: Tensor) -> bool:
    return check(tensor).is_contiguous() and not (tensor.is_conj() or tensor.is_neg())


def _reduction(dtype: torch.dtype, op: str) -> tuple[int, int]:
    ops = _BOOLEAN_OPS if dtype == torch.bool else _OPS
    if dtype not in _TYPES or op not in ops or (dtype.is_complex and op not in ("SUM", "AVG")):
        raise ArgumentError(f"the latecomer back end has no {op} of {dtype}")
    return TYPES.index(_TYPES[dtype]), op_code(ops[op])  # type: ignore[arg-type]


class Collective:
    """Issues the requests for one call of a process group, and notes what must follow them."""

    def __init__(self, comm: Communicator) -> None:
        self._comm = comm
        self.requests: list[Request[None]] = []
        self.steps: list[Callable[[], object]] = []  # To be run in order once all have succeeded.

    def allreduce(self, tensor: Tensor, op: dist.ReduceOp) -> None:
        if tensor.is_sparse:
            return self._sum_sparse(tensor, op)
        self._reduce(lib.lc_iallreduce, tensor, tensor, op, slice(None))

    def reduce(self, source: Tensor, target: Tensor, op: dist.ReduceOp, root: int) -> None:
        own = target if root == self._comm.rank else None
        self._reduce(lib.lc_ireduce, source, own, op, slice(None), root)

    def reduce_scatter(self, source: Tensor, target: Tensor, op: dist.ReduceOp) -> None:
        self._require_a_block_each(source, target)
        first = self._comm.rank * target.numel()
        self._reduce(lib.lc_ireduce_scatter, source, target, op, slice(first, first + target.numel()))

    def broadcast(self, tensor: Tensor, root: int) -> None:
        data = self._input(tensor) if root == self._comm.rank else self._output(tensor)
        self._start(lib.lc_ibroadcast, data, data.data_ptr(), size_bytes(data), _BYTE, root)

    def allgather(self, source: Tensor, target: Tensor) -> None:
        self._require_a_block_each(target, source)
        given, out = self._input(source), self._output(target)
        self._start(lib.lc_iallgather, (given, out), given.data_ptr(), out.data_ptr(),
                    size_bytes(given), _BYTE)

    def barrier(self) -> None:
        self._start(lib.lc_ibarrier, None)

    def exchange(self, sends: Blocks, receives: Blocks) -> None:
        """Both are (rank, tensor) pairs."""
        sent = [(rank, self._input(tensor)) for rank, tensor in sends]
        filled = [(rank, self._output(tensor)) for rank, tensor in receives]
        self._start(lib.lc_ihalo, (sent, filled), *_halo_list(sent), *_halo_list(filled))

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
            return self._multiply(source, target, part)
        dtype = _WIDENED.get(source.dtype, source.dtype)
        how = (count * (2 if dtype.is_complex else 1), *_reduction(dtype, name), *root)
        given = self._input(source, dtype)
        out = None if target is None else self._output(target, dtype)
        self._start(function, (given, out), given.data_ptr(), None if out is None else out.data_ptr(), *how)

    # The ranks first learn which entries any of them has, and wait for that. Then those are a dense sum.
    def _sum_sparse(self, tensor: Tensor, op: dist.ReduceOp) -> None:
        require(getattr(op, "op", op).name in ("SUM", "AVG"), "sparse tensors have only SUM and AVG")
        own = tensor.detach().coalesce()
        indices, values = check(own.indices()), own.values()
        counts = self._comm.allgather(len(values)).tolist()
        padded = torch.nn.functional.pad(indices, (0, max(counts) - len(values)))
        everyones = torch.from_numpy(self._comm.allgather(padded.contiguous().numpy()))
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

    def _input(self, tensor: Tensor, dtype: torch.dtype | None = None) -> Tensor:
        if _is_plain(tensor) and dtype in (None, tensor.dtype):
            return tensor
        return tensor.new_empty(tensor.shape, dtype=dtype).copy_(tensor.detach())

    def _output(self, tensor: Tensor, dtype: torch.dtype | None = None) -> Tensor:
        if _is_plain(tensor) and dtype in (None, tensor.dtype):
            return tensor
        plain = tensor.new_empty(tensor.shape, dtype=dtype)
        self.copy_afterwards(plain, tensor)
        return plain

    def _start(self, function: Any, tensors: object, *arguments: Any) -> None:
        self.requests.append(self._comm._handle.start(function, arguments, tensors, lambda: None))


def _halo_list(blocks: Sequence[tuple[int, Tensor]]) -> tuple[Any, int]:
    array = (HaloBlock * len(blocks))(*(HaloBlock(rank, tensor.data_ptr(), size_bytes(tensor))
                                        for rank, tensor in blocks))
    return array, len(blocks)
