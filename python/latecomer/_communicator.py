from __future__ import annotations

import functools
import math
import operator
from collections.abc import Mapping, Set
from ctypes import byref, c_char, c_uint64, sizeof
from typing import Any, Callable, Iterable, Optional, Sequence, Tuple, TypeVar, Union, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _interruptible, _usual
from ._arrays import Op, c_integer, label_of, movement, name_of, output, readable, reduction, writable
from ._errors import ArgumentError, Error
from ._fields import Outputs, steady
from ._labels import Block, bounded_arguments, halo_arguments, tag_of_rows
from ._lifetime import Handle, adopt
from ._loan import Loan
from ._native import Checkpoint, Config, lib
from ._request import Request, Result

_NUMBERS = (int, float, complex, np.generic)

Blocks = Iterable[Union[Tuple[Optional[int], np.ndarray], Tuple[Optional[int], np.ndarray, int]]]
Method = TypeVar("Method", bound=Callable[..., Any])


def init(*, interface: str | None = None, ports: str | None = None, timeout_s: float = 0,
         deadline_s: float = 0) -> Communicator:
    """Joins the job, and returns the communicator of all its ranks.

    The arguments override LATECOMER_INTERFACE, _PORTS, _TIMEOUT and _DEADLINE.
    """
    config = Config(struct_bytes=sizeof(Config), timeout_s=timeout_s, deadline_s=deadline_s,
                    interface=interface.encode() if interface else None,
                    ports=ports.encode() if ports else None)
    return Communicator(cast(Handle, adopt(lib.lc_init, None, byref(config))))


def _collective(method: Method) -> Method:
    """Whatever stops a call before it reaches the library, the call takes its place in the order."""

    @functools.wraps(method)
    def checked(self: Communicator, *arguments: Any, **keywords: Any) -> Any:
        try:
            return method(self, *arguments, **keywords)
        except BaseException as error:
            self._handle.refuse(error)
            raise

    return cast(Method, checked)


def _like(given: Any, result: np.ndarray, out: np.ndarray | None = None) -> Callable[[], Any]:
    """A number for a number, and otherwise the array."""
    if out is None and isinstance(given, _NUMBERS):
        return lambda: result[()]
    return lambda: result


def _block(rank: int, array: np.ndarray, tag: int = 0) -> Block:
    return Block(c_integer(rank, "a neighbour"), c_integer(tag, "a tag"), array.ctypes.data,
                 array.nbytes, name_of(array.dtype))


def _reduction(array: np.ndarray, op: Op) -> tuple[int, int, int]:
    return reduction(name_of(array.dtype), array.size, op)


def _movement(array: np.ndarray) -> tuple[int, int]:
    return movement(name_of(array.dtype), array.size, array.nbytes)


class Communicator:
    """One rank's end of a group of ranks. It is freed by free(), by `with`, or at exit.

    Arrays must be C-contiguous. A collective returns a new array, or fills and returns `out`; for
    a reduction in place, pass the input as `out`. Each has a form with an i that returns a Request.
    """

    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self.rank: int = handle.rank
        self.size: int = handle.size
        self.id: int = lib.lc_comm_id(handle.pointer)  # The same on all its ranks.

    def __repr__(self) -> str:
        return f"<latecomer.Communicator: rank {self.rank} of {self.size}>"

    def __enter__(self) -> Communicator:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: object) -> None:
        if isinstance(error, SystemExit) and error.code in (0, None):
            kind = None  # That leaves the block in good order, as a `return` does.
        # The other ranks cannot know of an exception, and must not wait for this one.
        if kind and self._handle.is_open:
            self.abort()
        try:
            self.free()
        except Error:
            if not kind:
                raise

    def free(self) -> None:
        """Collective. Completes what is in flight. Arrays from the library stay valid."""
        self._handle.close()

    def job_rank(self, rank: int) -> int:
        """The number that `rank` has in the communicator of `init`."""
        return self._handle.use_if_open(lib.lc_comm_job_rank, self._existing(rank))

    def node(self, rank: int) -> int:
        """The node that `rank` is on, numbered from 0."""
        return self._handle.use_if_open(lib.lc_comm_node, self._existing(rank))

    def host(self, rank: int) -> str:
        return self._handle.use_if_open(lib.lc_comm_host, self._existing(rank)).decode()

    @_collective
    def split(self, color: int, key: int = 0) -> Communicator | None:
        """Ranks of one colour form a communicator, ordered by key. A negative colour joins none."""
        arguments = c_integer(color, "color"), c_integer(key, "key")
        self._handle.calls += 1
        return self._derive(lib.lc_comm_split, *arguments)

    def dup(self) -> Communicator:
        return cast(Communicator, self.split(0))

    def await_verdict(self) -> None:
        """After a failure that is not agreed, waits for the verdict that `shrink` needs."""
        _interruptible.call(lambda: self._handle.call(lib.lc_comm_await_verdict), lambda _: None)

    def shrink(self) -> Communicator:
        """After a verdict, collective over the ranks not blamed: a communicator of them."""
        return cast(Communicator, self._derive(lib.lc_comm_shrink))

    def rejoin(self, timeout_s: float = 0) -> Communicator:
        """After a failure, collective over all ranks of the job: a new communicator of them all.

        A restarted process takes part by calling init(). If some have not come in time, the Error
        has their `missing_ranks`, and this communicator can still be shrunk.
        """
        handle = adopt(lib.lc_comm_rejoin, self._handle, self._handle.get(), timeout_s, new_job=True)
        return Communicator(cast(Handle, handle))

    def agree(self) -> None:
        """Waits for the outcome of all collectives so far, and raises the first error.

        Not collective. It confirms what Request.wait_local has returned.
        """
        self._handle.settle_requests()
        self._handle.call(lib.lc_comm_agree)
        self._handle.tell(self._handle.untold)

    def abort(self) -> None:
        """Fails the communicator on every rank, blaming this one. Not collective."""
        self._handle.call(lib.lc_comm_abort)

    def dump(self, fd: int = 2) -> None:
        """Writes this rank's latest collectives to a file descriptor."""
        self._handle.call(lib.lc_comm_dump, c_integer(fd, "fd"))

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike = np.float64) -> np.ndarray:
        """As numpy.empty, but a library buffer, which a reduction reads without a copy."""
        element = readable(np.empty((), dtype), "the dtype")  # It may have a shape of its own.
        model = np.broadcast_to(element, np.broadcast_shapes(shape) + element.shape)
        if model.nbytes == 0:
            return model.copy()
        job = self._handle.job
        loan = Loan(model.nbytes, False, job.free_buffer)
        job.buffers.add(loan)
        self._handle.call(lib.lc_alloc, model.nbytes, byref(loan.address))
        return loan.view(model.shape, model.dtype)

    def allreduce(self, array: ArrayLike, op: Op = "sum", *, out: np.ndarray | None = None) -> Any:
        """Floating-point sums and averages are exact, and rounded once. A number gives a number."""
        result = _usual.allreduce(self._handle, array, op, out)
        return self.iallreduce(array, op, out=out).wait() if result is NotImplemented else result

    def allreduce_shared(self, array: ArrayLike, op: Op = "sum") -> np.ndarray:
        """The result is read-only and shared by the node, so nothing is copied out. Drop it soon."""
        return self.iallreduce_shared(array, op).wait()

    def sum_terms(self, terms: ArrayLike, *, out: np.ndarray | None = None) -> Any:
        """The exact sum along the last axis and over all ranks, rounded once. That axis may have
        any length on each rank, and the bits do not depend on how the terms are shared out."""
        return self.isum_terms(terms, out=out).wait()

    def reduce(self, array: ArrayLike, op: Op = "sum", *, root: int = 0,
               out: np.ndarray | None = None) -> Any:
        """Returns None, and ignores `out`, except at the root."""
        return self.ireduce(array, op, root=root, out=out).wait()

    def reduce_scatter(self, array: ArrayLike, op: Op = "sum", *,
                       out: np.ndarray | None = None) -> np.ndarray:
        """Cuts the first axis into a block for each rank, who gets that block reduced."""
        return self.ireduce_scatter(array, op, out=out).wait()

    def broadcast(self, array: np.ndarray | float, root: int = 0) -> Any:
        """Overwrites the array with the root's, and returns it. Any dtype but objects will do."""
        result = _usual.broadcast(self._handle, array, root)
        return self.ibroadcast(array, root).wait() if result is NotImplemented else result

    def allgather(self, array: ArrayLike, *, out: np.ndarray | None = None) -> np.ndarray:
        """Stacks the ranks' arrays along a new first axis. Any dtype but objects will do."""
        return self.iallgather(array, out=out).wait()

    def allgatherv(self, array: ArrayLike, counts: Sequence[int], *,
                   out: np.ndarray | None = None) -> np.ndarray:
        """Joins the ranks' arrays along the first axis, whose length on rank r is `counts[r]`."""
        return self.iallgatherv(array, counts, out=out).wait()

    def alltoall(self, array: ArrayLike, *, out: np.ndarray | None = None) -> np.ndarray:
        """Cuts the first axis into a block for each rank, and joins the blocks from all ranks."""
        return self.ialltoall(array, out=out).wait()

    def alltoallv(self, array: ArrayLike, counts: Sequence[int], out_counts: Sequence[int], *,
                  out: np.ndarray | None = None) -> np.ndarray:
        """The same, with `counts[r]` rows for rank r, and `out_counts[r]` from it."""
        return self.ialltoallv(array, counts, out_counts, out=out).wait()

    def gather(self, array: ArrayLike, root: int = 0, *, out: np.ndarray | None = None) -> Any:
        """As allgather, but returns None, and ignores `out`, except at the root."""
        return self.igather(array, root, out=out).wait()

    def gatherv(self, array: ArrayLike, counts: Sequence[int] | None, root: int = 0, *,
                out: np.ndarray | None = None) -> Any:
        """Likewise for allgatherv. Only the root needs the counts."""
        return self.igatherv(array, counts, root, out=out).wait()

    def scatter(self, array: ArrayLike | None, root: int = 0, *, out: np.ndarray) -> np.ndarray:
        """Cuts the first axis of the root's array into a block for each rank, which fills its `out`."""
        return self.iscatter(array, root, out=out).wait()

    def scatterv(self, array: ArrayLike | None, counts: Sequence[int] | None, root: int = 0, *,
                 out: np.ndarray) -> np.ndarray:
        """The same, with `counts[r]` rows for rank r. Only the root needs the counts."""
        return self.iscatterv(array, counts, root, out=out).wait()

    def barrier(self) -> None:
        if _usual.barrier(self._handle) is NotImplemented:
            self.ibarrier().wait()

    def halo(self, sends: Blocks, receives: Blocks) -> None:
        """Both hold (rank, array) or (rank, array, tag). A's n-th array for B with a tag fills B's n-th
        from A with that tag, which is 0 by default. A rank of None, or a negative one, is skipped."""
        if _usual.halo(self._handle, sends, receives) is NotImplemented:
            self.ihalo(sends, receives).wait()

    def halo_bounded(self, sends: Blocks, receives: Blocks) -> list[int]:
        """The same, but a block may be shorter than the array that receives it, and fills its start.
        Returns how many elements each of `receives` has got. One that is too long is a mismatch."""
        return self.ihalo_bounded(sends, receives).wait()

    def save(self, part: ArrayLike | bytes) -> None:
        """Keeps each rank's bytes in its own memory and on another node, in place of the last."""
        self.isave(part).wait()

    def restore(self) -> dict[int, bytes] | None:
        """This rank's parts of the newest checkpoint, by the rank that saved each, or None if there
        is none. If a part is gone, all ranks get an Error whose status is "checkpoint_lost"."""
        self.irestore().wait()
        return self.restored()

    def restored(self) -> dict[int, bytes] | None:
        """What restore() returns, for after irestore(). Not collective."""
        checkpoint = Checkpoint()
        self._handle.call(lib.lc_restored, byref(checkpoint))
        parts = {part.rank: bytes((c_char * part.bytes).from_address(part.data))
                 for part in checkpoint.parts[:checkpoint.part_count]}
        return parts if checkpoint.ranks else None

    @_collective
    def iallreduce(self, array: ArrayLike, op: Op = "sum", *,
                   out: np.ndarray | None = None) -> Request[Any]:
        if (request := _usual.iallreduce(self._handle, array, op, out)) is not NotImplemented:
            return request
        given, outputs = readable(array), Outputs(self._handle)
        result = output(out, given.shape, given.dtype)
        given, room = outputs.add_beside(given, result, 0)
        arguments = (given.ctypes.data, room.ctypes.data, *_reduction(given, op))
        return self._start(lib.lc_iallreduce, arguments, given, _like(array, result, out), outputs)

    @_collective
    def iallreduce_shared(self, array: ArrayLike, op: Op = "sum") -> Request[np.ndarray]:
        given, handle = steady(self._handle, readable(array)), self._handle
        loan = Loan(given.nbytes, True, handle.release_result)

        def finish() -> np.ndarray:
            if not loan.address:
                return np.empty_like(given)
            handle.results.add(loan)
            return loan.view(given.shape, given.dtype)

        arguments = (given.ctypes.data, byref(loan.address), *_reduction(given, op))
        return self._start(lib.lc_iallreduce_shared, arguments, given, finish)

    @_collective
    def isum_terms(self, terms: ArrayLike, *, out: np.ndarray | None = None) -> Request[Any]:
        given = readable(terms, "the terms")
        if name_of(given.dtype) not in ("float64", "float32"):
            raise ArgumentError(f"the terms must be float64 or float32, not {name_of(given.dtype)}")
        result = output(out, given.shape[:-1], given.dtype)
        arguments = (given.ctypes.data, given.shape[-1] if given.ndim else 1, result.ctypes.data,
                     *_movement(result))
        return self._start(lib.lc_isum_terms, arguments, given,
                           lambda: result[()] if out is None and given.ndim < 2 else result)

    @_collective
    def ireduce(self, array: ArrayLike, op: Op = "sum", *, root: int = 0,
                out: np.ndarray | None = None) -> Request[Any]:
        given = readable(array)
        how = (*_reduction(given, op), c_integer(root, "root"))
        if root != self.rank:
            given = steady(self._handle, given)
            return self._start(lib.lc_ireduce, (given.ctypes.data, None, *how), given, lambda: None)
        result, outputs = output(out, given.shape, given.dtype), Outputs(self._handle)
        given, room = outputs.add_beside(given, result, 0)
        arguments = (given.ctypes.data, room.ctypes.data, *how)
        return self._start(lib.lc_ireduce, arguments, given, _like(array, result, out), outputs)

    @_collective
    def ireduce_scatter(self, array: ArrayLike, op: Op = "sum", *,
                        out: np.ndarray | None = None) -> Request[np.ndarray]:
        given, outputs = readable(array), Outputs(self._handle)
        result = output(out, (self._shares(given)[0], *given.shape[1:]), given.dtype)
        given, room = outputs.add_beside(given, result, 0, -self.rank * result.nbytes)
        arguments = (given.ctypes.data, room.ctypes.data, *_reduction(result, op))
        return self._start(lib.lc_ireduce_scatter, arguments, given, lambda: result, outputs)

    @_collective
    def ibroadcast(self, array: np.ndarray | float, root: int = 0) -> Request[Any]:
        is_number = isinstance(array, _NUMBERS)
        data: Any = np.array(array) if is_number else array
        data = readable(data) if root == self.rank else writable(data, "the array")
        outputs = Outputs(self._handle)
        moved = steady(self._handle, data) if root == self.rank else outputs.add(data)
        arguments = (moved.ctypes.data, *_movement(data), c_integer(root, "root"))
        return self._start(lib.lc_ibroadcast, arguments, moved, _like(array, data), outputs)

    @_collective
    def iallgather(self, array: ArrayLike, *, out: np.ndarray | None = None) -> Request[np.ndarray]:
        given, outputs = readable(array), Outputs(self._handle)
        result = output(out, (self.size, *given.shape), given.dtype)
        given, room = outputs.add_beside(given, result, self.rank * given.nbytes)
        arguments = (given.ctypes.data, room.ctypes.data, *_movement(given))
        return self._start(lib.lc_iallgather, arguments, given, lambda: result, outputs)

    @_collective
    def iallgatherv(self, array: ArrayLike, counts: Sequence[int], *,
                    out: np.ndarray | None = None) -> Request[np.ndarray]:
        given, outputs, counts = readable(array), Outputs(self._handle), self._rows(counts)
        result, listed = self._joined(given, counts, out)
        if len(given) != counts[self.rank]:
            raise ArgumentError(f"the input has shape {given.shape}, but its count is {counts[self.rank]}")
        row_bytes = math.prod(given.shape[1:]) * given.itemsize
        given, room = outputs.add_beside(given, result, sum(counts[:self.rank]) * row_bytes)
        arguments = (given.ctypes.data, room.ctypes.data, listed, _movement(given)[1])
        return self._start(lib.lc_iallgatherv, arguments, given, lambda: result, outputs)

    @_collective
    def ialltoall(self, array: ArrayLike, *, out: np.ndarray | None = None) -> Request[np.ndarray]:
        given = readable(array)
        return self._alltoall(given, self._shares(given), self._shares(given), out)

    @_collective
    def ialltoallv(self, array: ArrayLike, counts: Sequence[int], out_counts: Sequence[int], *,
                   out: np.ndarray | None = None) -> Request[np.ndarray]:
        given = readable(array)
        return self._alltoall(given, counts, out_counts, out, given.shape[1:])

    @_collective
    def igather(self, array: ArrayLike, root: int = 0, *, out: np.ndarray | None = None) -> Request[Any]:
        return self._gather(readable(array)[np.newaxis], [1] * self.size, root, out)

    @_collective
    def igatherv(self, array: ArrayLike, counts: Sequence[int] | None, root: int = 0, *,
                 out: np.ndarray | None = None) -> Request[Any]:
        given = readable(array)
        return self._gather(given, counts, root, out, given.shape[1:])

    @_collective
    def iscatter(self, array: ArrayLike | None, root: int = 0, *, out: np.ndarray) -> Request[np.ndarray]:
        given = readable(array) if root == self.rank else None
        return self._scatter(given, None if given is None else self._shares(given), root, out)

    @_collective
    def iscatterv(self, array: ArrayLike | None, counts: Sequence[int] | None, root: int = 0, *,
                  out: np.ndarray) -> Request[np.ndarray]:
        return self._scatter(readable(array) if root == self.rank else None, counts, root, out)

    @_collective
    def ibarrier(self) -> Request[None]:
        return Outputs(self._handle).start(lib.lc_ibarrier, (), None, lambda: None)

    @_collective
    def ihalo(self, sends: Blocks, receives: Blocks) -> Request[None]:
        if (request := _usual.ihalo(self._handle, sends, receives)) is not NotImplemented:
            return request
        sent = self._to_send(sends)
        filled = [(rank, writable(array, "a block to receive"), *tag)
                  for rank, array, *tag in receives if rank is not None]
        outputs = Outputs(self._handle)
        filled = [(rank, array if rank < 0 else outputs.add(array), *tag) for rank, array, *tag in filled]
        arguments = halo_arguments([_block(*each) for each in sent], [_block(*each) for each in filled])
        return outputs.start(lib.lc_ihalo_tagged, arguments, (sent, filled), lambda: None)

    @_collective
    def ihalo_bounded(self, sends: Blocks, receives: Blocks) -> Request[list[int]]:
        def count(index: int) -> int:
            return int(lengths[index] // max(rooms[index][1].itemsize, 1))

        sent, outputs = self._to_send(sends), Outputs(self._handle)
        rooms: list[tuple[Any, ...]] = []
        for index, (rank, array, *tag) in enumerate(receives):
            if rank is None or rank < 0:
                rooms.append((-1, np.empty(0), 0))
            else:
                room = outputs.add(writable(array, "a block to receive"), functools.partial(count, index))
                rooms.append((rank, room, *tag))
        arguments, lengths = bounded_arguments([_block(*each) for each in sent], [_block(*each) for each in rooms])
        return outputs.start(lib.lc_ihalo_bounded, arguments, (sent, rooms, lengths),
                             lambda: list(map(count, range(len(rooms)))))

    @_collective
    def isave(self, part: ArrayLike | bytes) -> Request[None]:
        given = readable(np.frombuffer(part, np.uint8) if isinstance(part, bytes) else part, "the part")
        return Outputs(self._handle).start(lib.lc_isave, (given.ctypes.data, given.nbytes), given, lambda: None)

    @_collective
    def irestore(self) -> Request[None]:
        return Outputs(self._handle).start(lib.lc_irestore, (), None, lambda: None)

    def _to_send(self, blocks: Blocks) -> list[tuple[Any, ...]]:
        return [(rank, steady(self._handle, readable(array, "a block to send")), *tag)
                for rank, array, *tag in blocks if rank is not None]

    def _start(self, function: Any, arguments: tuple, given: np.ndarray,
               finish: Callable[[], Result], outputs: Outputs | None = None) -> Request[Result]:
        self._handle.compare(label_of(name_of(given.dtype)))
        return (outputs or Outputs(self._handle)).start(function, arguments, given, finish)

    def _alltoall(self, given: np.ndarray, counts: Sequence[int], out_counts: Sequence[int],
                  out: np.ndarray | None, row: tuple[int, ...] = ()) -> Request[np.ndarray]:
        given, outputs = steady(self._handle, given), Outputs(self._handle)
        result, received = self._joined(given, out_counts, out)
        arguments = (given.ctypes.data, self._listed(given, counts), outputs.add(result).ctypes.data, received,
                     _movement(given)[1], tag_of_rows(row))
        return self._start(lib.lc_ialltoallv_tagged, arguments, given, lambda: result, outputs)

    def _gather(self, given: np.ndarray, counts: Sequence[int] | None, root: int,
                out: np.ndarray | None, row: tuple[int, ...] = ()) -> Request[Any]:
        given, outputs = steady(self._handle, given), Outputs(self._handle)
        result, listed = self._joined(given, counts, out) if root == self.rank else (None, None)
        count, type_code = _movement(given)
        arguments = (given.ctypes.data, count, None if result is None else outputs.add(result).ctypes.data,
                     listed, type_code, c_integer(root, "root"), tag_of_rows(row))
        return self._start(lib.lc_igatherv_tagged, arguments, given, lambda: result, outputs)

    def _scatter(self, given: np.ndarray | None, counts: Sequence[int] | None, root: int,
                 out: np.ndarray) -> Request[np.ndarray]:
        outputs, source = Outputs(self._handle), writable(out, "out")
        if given is not None:
            source = steady(self._handle, given)
            output(out, out.shape, given.dtype)
        arguments = (source.ctypes.data, None if given is None else self._listed(given, counts),
                     outputs.add(out).ctypes.data, *_movement(out), c_integer(root, "root"))
        return self._start(lib.lc_iscatterv, arguments, source, lambda: out, outputs)

    def _shares(self, array: np.ndarray) -> list[int]:
        if array.ndim == 0 or len(array) % self.size != 0:
            raise ArgumentError(f"cannot cut shape {array.shape} into {self.size} equal blocks")
        return [len(array) // self.size] * self.size

    def _rows(self, counts: Sequence[int] | None) -> list[int]:
        if isinstance(counts, (Mapping, Set)):
            raise ArgumentError(f"counts must be a list in the order of the ranks, not a {type(counts).__name__}")
        rows = [] if counts is None else [operator.index(count) for count in counts]
        if len(rows) != self.size or min(rows) < 0:
            raise ArgumentError("counts must have one number for each rank, and no negative one")
        return rows

    def _listed(self, array: np.ndarray, counts: Sequence[int] | None) -> Any:
        """For the library, the counts of the blocks that make up the first axis."""
        rows, row = self._rows(counts), math.prod(array.shape[1:])
        if array.shape[:1] != (sum(rows),):
            raise ArgumentError(f"the counts add up to {sum(rows)}, but their array has shape {array.shape}")
        unit, _ = movement(name_of(array.dtype), row, row * array.itemsize)
        return (c_uint64 * self.size)(*(count * unit for count in rows))

    def _joined(self, like: np.ndarray, counts: Sequence[int] | None, out: np.ndarray | None) -> tuple[np.ndarray, Any]:
        """An output with so many rows from each rank, and its counts for the library."""
        if like.ndim == 0:
            raise ArgumentError("the input needs an axis along which to count")
        shape = (sum(self._rows(counts)), *like.shape[1:])
        result = output(out, shape, like.dtype)
        return result, self._listed(result.reshape(shape), counts)

    def _existing(self, rank: int) -> int:
        if not 0 <= rank < self.size:
            raise ArgumentError(f"there is no rank {rank}: the ranks are 0 to {self.size - 1}")
        return operator.index(rank)

    def _derive(self, function: Any, *arguments: int) -> Communicator | None:
        handle = adopt(function, self._handle, self._handle.get(), *arguments)
        return Communicator(handle) if handle else None
