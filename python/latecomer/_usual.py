"""The usual calls, from python/quick.cpp. Each returns NotImplemented if it has not made the call."""

from __future__ import annotations

import importlib.util
import sys
from typing import TYPE_CHECKING, Any, Callable

import numpy as np

from ._arrays import _OP_CODES
from ._fields import _undelivered
from ._interruptible import TURN_S
from ._request import Request, Result

if TYPE_CHECKING:
    from ._lifetime import Handle


def _declined(*_: object) -> Any:
    return NotImplemented


allreduce: Callable[..., Any] = _declined
iallreduce = broadcast = barrier = halo = ihalo = wait = allreduce


class UsualRequest(Request[Result]):
    """One that has been started, and whose result is an array that the library writes, or None."""

    def __init__(self, comm: Handle, address: int, result: Result, *arrays: Any) -> None:
        super().__init__(comm, arrays, lambda: result)
        self._handle.value, self._is_starting = address, False
        self._result, self._has_result = result, True

    def wait(self) -> Result:
        if wait(self._comm, self._lock, self._handle, self._failures) is not True:
            return super().wait()
        self._finish = self._arrays = None
        self._comm.forget(self)
        return self._result


# A build without Python's headers leaves it out. A free-threaded Python would load it, but has another ABI.
if "t" not in sys.abiflags and importlib.util.find_spec("._quick", __package__):
    _quick = importlib.import_module("._quick", __package__)
    _quick.connect(np.ndarray, np.empty, np.float64, _OP_CODES, _undelivered, UsualRequest, TURN_S)
    allreduce, broadcast, barrier, halo = _quick.allreduce, _quick.broadcast, _quick.barrier, _quick.halo
    iallreduce, ihalo, wait = _quick.iallreduce, _quick.ihalo, _quick.wait
