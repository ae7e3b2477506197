"""send and recv, which the library does not have. They go through a Gloo group of the same ranks."""

from __future__ import annotations

import os
from datetime import timedelta
from typing import Any

import torch.distributed as dist

# Gloo connects every two ranks before the first message, so large groups must ask for it.
_MOST_RANKS_UNASKED = 128
# Where Gloo cannot connect, a program that never sends must still be able to start.
_TIME_TO_CONNECT = timedelta(seconds=30)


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

    def start(self, name: str, *arguments: Any) -> Transfer:
        return Transfer(getattr(self.gloo(), name)(*arguments), self._timeout)

    def close(self) -> None:
        self._gloo, self._obstacle = None, "the group has been destroyed"


class Transfer(dist.Work):
    """Gloo's own handle would wait only for as long as it had to connect."""

    def __init__(self, work: dist.Work, timeout: timedelta) -> None:
        super().__init__()
        self._work, self._timeout = work, timeout

    def wait(self, timeout: timedelta | None = None) -> bool:
        return self._work.wait(timeout or self._timeout)

    def is_completed(self) -> bool:
        return self._work.is_completed()

    def _source_rank(self) -> int:
        return self._work._source_rank()


def _connect(options: Any, timeout: timedelta) -> Any:
    # The store counts the groups, because it may still hold the keys of a destroyed one.
    serial = options.store.add(f"latecomer/gloo/{options.group_rank}", 1)
    store = dist.PrefixStore(f"latecomer/gloo-{serial}", options.store)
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
