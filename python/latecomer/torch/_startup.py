"""How the members of a process group find each other: through PyTorch's key-value store."""

from __future__ import annotations

import ctypes
import importlib
import os
import socket
from datetime import timedelta
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import torch.distributed as dist

from .._communicator import Communicator, init
from .._errors import Error
from .._lifetime import Handle, adopt
from .._native import Allgather, Config, lib
from ._leaving import stand_in_for_server, watched

_PATH_BYTES = 4096

# The default group's communicator and timeout, if that group is ours.
_world: tuple[Communicator, timedelta] | None = None


class _StoreAllgather:
    """Rank 0 collects the blocks, so that the store's requests grow only as the ranks do."""

    def __init__(self, store: dist.Store, rank: int, size: int) -> None:
        self._store, self._rank, self._size = store, rank, size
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
        # The store counts the rounds, because it may still hold the keys of a destroyed group.
        prefix = f"latecomer/{self._store.add(f'latecomer/rounds/{self._rank}', 1)}"
        self._store.set(f"{prefix}/{self._rank}", block)
        if self._rank == 0:
            blocks = b"".join(self._store.get(f"{prefix}/{rank}") for rank in range(self._size))
            self._store.set(f"{prefix}/all", blocks)
        return self._store.get(f"{prefix}/all")


def communicator_for(options: Any) -> Communicator:
    """Only a group's members come here. `options` is PyTorch's _DistributedBackendOptions.

    A subgroup shares the default group's threads and connections. But a deadline belongs to a whole
    job, so a group with another timeout starts a job of its own, as does one under another back end.
    """
    global _world
    allgather = _StoreAllgather(watched(options.store, options), options.group_rank, options.group_size)
    is_subgroup = dist.is_initialized()
    try:
        if is_subgroup and dist.get_backend() == "latecomer" and _world and _world[1] == options.timeout:
            ranks = list(options.global_ranks_in_group)
            return Communicator(_create(_world[0]._handle, ranks, allgather))
        comm = Communicator(_join(options, allgather))
    except Error as error:
        if isinstance(allgather.error, Error):  # It names who is gone.
            raise allgather.error from None
        raise error from allgather.error
    finally:
        allgather.close()
    if not is_subgroup:
        _world = comm, options.timeout
    return comm


def _create(parent: Handle, ranks: list[int], allgather: _StoreAllgather) -> Any:
    return adopt(lib.lc_comm_create, parent, parent.get(), (ctypes.c_int * len(ranks))(*ranks),
                 len(ranks), allgather.function, None)


def _join(options: Any, allgather: _StoreAllgather) -> Any:
    deadline_s = 0 if "LATECOMER_DEADLINE" in os.environ else options.timeout.total_seconds()
    config = Config(struct_bytes=ctypes.sizeof(Config), allgather=allgather.function, allgather_is_public=1,
                    rank=options.group_rank, size=options.group_size, deadline_s=deadline_s)
    return adopt(lib.lc_init, None, ctypes.byref(config))


def add_store_to_launcher() -> None:
    """`latecomer run` names no MASTER_ADDR and MASTER_PORT, so env:// needs help to find a store."""
    if "LATECOMER_INTERNAL_LAUNCHER_FD" not in os.environ:
        return
    handlers = importlib.import_module("torch.distributed.rendezvous")._rendezvous_handlers
    usual = handlers["env"]

    def handler(url: str, **keywords: Any) -> Iterator[tuple[dist.Store, int, int]]:
        if "MASTER_ADDR" in os.environ:
            yield from usual(url, **keywords)
        else:
            yield _open_store(keywords.get("timeout", dist.default_pg_timeout))

    handlers["env"] = handler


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
