"""send and recv, which the library does not have. They go through a Gloo group of the same ranks."""

from __future__ import annotations

import os
import zlib
from datetime import timedelta
from typing import Any, Callable

import torch
import torch.distributed as dist
from torch import Tensor

from .._errors import Error
from . import _wait_tensor
from ._leaving import watched
from ._tracing import refuse_if_traced

# Gloo connects every two ranks before the first message, so large groups must ask for it.
_MOST_RANKS_UNASKED = 128
# Where Gloo cannot connect, a program that never sends must still be able to start.
_TIME_TO_CONNECT = timedelta(seconds=30)
# Gloo moves plain bytes, so a message starts with a hash of its type and its length, as two int64.
_HEADER_BYTES = 16


class PointToPoint:
    """Making one is collective. `wanted` is None unless the program has said."""

    def __init__(self, options: Any, wanted: bool | None) -> None:
        self._timeout = options.timeout
        self._gloo: Any = None
        self._obstacle = 'the group was made without pg_options={"point_to_point": True}'
        if wanted or (wanted is None and options.group_size <= _MOST_RANKS_UNASKED):
            try:
                self._gloo = _connect(options, options.timeout if wanted else _TIME_TO_CONNECT)
            except (AttributeError, RuntimeError) as error:
                if wanted:
                    raise
                self._obstacle = f"Gloo could not connect; see GLOO_SOCKET_IFNAME ({error})"

    def gloo(self) -> Any:
        if self._gloo is None:
            raise RuntimeError(f"send and recv are not available: {self._obstacle}")
        return self._gloo

    def send(self, tensor: Tensor, to: int, tag: int) -> Transfer:
        refuse_if_traced("send")
        message = _message_for(tensor)
        _header(message).copy_(torch.tensor([_type_hash(tensor), tensor.numel()]))
        _body(message, tensor).copy_(tensor.detach())
        return Transfer(self.gloo().send([message], to, tag), self._timeout)

    def receive(self, name: str, tensor: Tensor, *arguments: int) -> Transfer:
        refuse_if_traced("recv")
        message = _message_for(tensor)
        work = getattr(self.gloo(), name)([message], *arguments)
        transfer = Transfer(work, self._timeout, lambda: _unpack(message, tensor))
        _wait_tensor.register(transfer, [tensor])
        return transfer

    def close(self) -> None:
        self._gloo, self._obstacle = None, "the group has been destroyed"


class Transfer(dist.Work):
    """Gloo's own handle would wait only for as long as it had to connect."""

    def __init__(self, work: dist.Work, timeout: timedelta, finish: Callable[[], None] = lambda: None) -> None:
        super().__init__()
        self._work, self._timeout, self._finish = work, timeout, finish
        self._has_ended = False  # Gloo would take a second wait for one for another message.

    def wait(self, timeout: timedelta | None = None) -> bool:
        if not self._has_ended and self._work.wait(timeout or self._timeout):
            self._finish()
            self._has_ended = True
            _wait_tensor.unregister(self)
        return self._has_ended

    def is_completed(self) -> bool:
        return self._work.is_completed()

    def _source_rank(self) -> int:
        return self._work._source_rank()


def _type_hash(tensor: Tensor) -> int:
    return zlib.crc32(str(tensor.dtype).encode())


def _message_for(tensor: Tensor) -> Tensor:
    return torch.empty(_HEADER_BYTES + tensor.numel() * tensor.element_size(), dtype=torch.uint8)


def _header(message: Tensor) -> Tensor:
    return message[:_HEADER_BYTES].view(torch.int64)


def _body(message: Tensor, like: Tensor) -> Tensor:
    return message[_HEADER_BYTES:].view(like.dtype).view(like.shape)


@torch.inference_mode()  # In which even the tensors of that mode may be written.
def _unpack(message: Tensor, tensor: Tensor) -> None:
    type_hash, count = _header(message).tolist()
    if type_hash != _type_hash(tensor):
        raise Error(f"the tensor to receive is of {tensor.dtype}, but the one that was sent is not")
    body = _body(message, tensor)
    if count < tensor.numel():  # Gloo allows that.
        body.view(-1)[count:] = tensor.reshape(-1)[count:]
    tensor.detach().copy_(body)


def _connect(options: Any, timeout: timedelta) -> Any:
    # The store counts the groups, because it may still hold the keys of a destroyed one.
    serial = options.store.add(f"latecomer/gloo/{options.group_rank}", 1)
    store = watched(dist.PrefixStore(f"latecomer/gloo-{serial}", options.store), options)
    place = store, options.group_rank, options.group_size
    route = os.environ.get("LATECOMER_INTERNAL_ROUTE")
    if route is None or "GLOO_SOCKET_IFNAME" in os.environ:
        return dist.ProcessGroupGloo(*place, timeout)
    # `latecomer run` knows an address that the other machines reach. The host's name may not be one.
    address = "127.0.0.1" if route == "0.0.0.0" else route
    settings = dist.ProcessGroupGloo._Options()
    settings._devices = [dist.ProcessGroupGloo.create_device(hostname=address)]
    settings._timeout, settings._threads = timeout, 1
    return dist.ProcessGroupGloo(*place, settings)
