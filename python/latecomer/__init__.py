"""Exact collectives on NumPy arrays, for ranks that arrive at different times.

    comm = latecomer.init()
    total = comm.allreduce(forces)

Every rank of a communicator issues the same collectives in the same order. Other threads run while
one waits. latecomer.h has the details of each call, and docs/guarantees.md the contract.
"""

from ._arrays import Op, indexed
from ._communicator import Communicator, init
from ._errors import ArgumentError, Error
from ._native import lib as _lib
from ._request import Request, wait_all

__all__ = ["ArgumentError", "Communicator", "Error", "Op", "Request", "indexed", "init", "wait_all"]
__version__: str = _lib.lc_version().decode()
