"""How the members of a process group find each other: through PyTorch's key-value store."""

from __future__ import annotations

import ctypes
import importlib
import os
import socket
from datetime import timedelta
from pathlib import Path
from typing import Any, Iterator, Sequence
from urllib.parse import parse_qsl, urlparse

import numpy as np
import torch.distributed as dist

from .._communicator import Communicator, init
from .._errors import ArgumentError, Error
from .._lifetime import Handle, adopt
from .._native import Allgather, Config, lib
from ._leaving import stand_in_for_server
from ._meeting import Members

_PATH_BYTES = 4096


class _StoreAllgather:
    """Rank 0 collects the blocks, so that the store's requests grow only as the ranks do."""

    def __init__(self, store: dist.Store, rank: int, size: int) -> None:
        self._store, self._rank, self._size = store, rank, size
        self._rounds = 0
        self.error: Exception | None = None  # An exception cannot pass through C.
        self.function = Allgather(self._callback)

    def close(self) -> None:
        """The callback refers to this object, so the store would wait for the garbage collector."""
        del self._store

    def _callback(self, mine: int, everyone: int, size_bytes: int, _context: None) -> int:
        try:
            blocks = self._gather(ctypes.string_at(mine, size_bytes))
            if len(blocks) != size_bytes * self._size:
                raise ValueError("the ranks have different versions of Latecomer")
        except Exception as error:
            self.error = error
            return 1
        ctypes.memmove(everyone, blocks, len(blocks))
        return 0

    def _gather(self, block: bytes) -> bytes:
        self._rounds += 1
        prefix = f"round-{self._rounds}"
        self._store.set(f"{prefix}/{self._rank}", block)
        if self._rank == 0:
            blocks = b"".join(self._store.get(f"{prefix}/{rank}") for rank in range(self._size))
            self._store.set(f"{prefix}/all", blocks)
        return self._store.get(f"{prefix}/all")


def communicator_for(members: Members, parent: Handle | None, ranks: Sequence[int]) -> Handle:
    """With a `parent`, of those of its `ranks`. It then shares the parent's threads and connections."""
    allgather = _StoreAllgather(members.store, members.rank, members.size)
    try:
        if parent:
            return adopt(lib.lc_comm_create, parent, parent.get(), (ctypes.c_int * len(ranks))(*ranks),
                         len(ranks), allgather.function, None)
        config = Config(struct_bytes=ctypes.sizeof(Config), allgather=allgather.function, allgather_is_public=1,
                        rank=members.rank, size=members.size)
        return adopt(lib.lc_init, None, ctypes.byref(config))
    except Error as error:
        if isinstance(allgather.error, Error):  # It names who is gone.
            raise allgather.error from None
        raise error from allgather.error
    finally:
        allgather.close()


def add_store_to_launcher() -> None:
    """`latecomer run` names no MASTER_ADDR and MASTER_PORT, so env:// needs help to find a store."""
    if "LATECOMER_INTERNAL_LAUNCHER_FD" not in os.environ:
        return
    handlers = importlib.import_module("torch.distributed.rendezvous")._rendezvous_handlers
    usual = handlers["env"]

    def handler(url: str, **keywords: Any) -> Iterator[tuple[dist.Store, int, int]]:
        if {"MASTER_ADDR", "MASTER_PORT"} <= os.environ.keys():
            yield from usual(url, **keywords)
        else:
            _require_the_launchers_numbers(url)
            yield _open_store(keywords.get("timeout", dist.default_pg_timeout))

    handlers["env"] = handler


def _require_the_launchers_numbers(url: str) -> None:
    for name, asked in parse_qsl(urlparse(url).query):
        if name in ("rank", "world_size") and asked != (given := os.environ.get(name.upper())):
            raise ArgumentError(f"{name} is {asked}, but `latecomer run` has made it {given}. Leave it out, or name a "
                                "store of your own, by init_method or by MASTER_ADDR and MASTER_PORT")


def _init_for_the_store() -> Communicator:
    """The recording's folder is for the program's own first group. And as on any back end, the ranks meet
    whatever their commands are."""
    trace = os.environ.pop("LATECOMER_TRACE", None)
    os.environ["LATECOMER_INTERNAL_FOR_PYTORCH"] = "1"
    try:
        return init()
    finally:
        del os.environ["LATECOMER_INTERNAL_FOR_PYTORCH"]
        if trace is not None:
            os.environ["LATECOMER_TRACE"] = trace


def _open_store(timeout: timedelta) -> tuple[dist.Store, int, int]:
    route = os.environ["LATECOMER_INTERNAL_ROUTE"]
    with _init_for_the_store() as comm:
        store = _store_in_a_file(comm) if route == "0.0.0.0" else _store_at(route, comm, timeout)
        store.set_timeout(timeout)
        return store, comm.rank, comm.size


def _store_in_a_file(comm: Communicator) -> dist.Store:
    """For one machine, since a TCPStore listens on every interface. The launcher removes the folder."""
    path = b""
    if comm.rank == 0:
        folder = Path(os.environ["LATECOMER_INTERNAL_FOLDER"])
        for each in [*reversed(folder.parents), folder]:
            each.mkdir(0o700, exist_ok=True)
        path = bytes(folder / f"store-{os.urandom(8).hex()}")
    name = os.fsdecode(comm.broadcast(np.array(path, f"S{_PATH_BYTES}")).item())
    store = dist.FileStore(name)
    stand_in_for_server(store, name, comm.rank)
    return store


def _store_at(host: str, comm: Communicator, timeout: timedelta) -> dist.Store:
    """Rank 0 lets the kernel choose a port, and tells the others."""
    address = np.zeros((), [("ip", "V4"), ("port", int)])
    if comm.rank == 0:
        store = dist.TCPStore(host, 0, comm.size, True, timeout, wait_for_workers=False)
        address[()] = socket.inet_aton(host), store.port
    ip, port = comm.broadcast(address).item()
    return store if comm.rank == 0 else dist.TCPStore(socket.inet_ntoa(ip), port, comm.size, False, timeout)
