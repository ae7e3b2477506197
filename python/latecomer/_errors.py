from __future__ import annotations

import re
from ctypes import POINTER, byref, c_int, c_size_t

from ._native import CAUSES, STATUSES, Failure, Suspicion, lib

# How the library describes a rank's farewell (_lifetime.py), a call that users cannot make.
_FAREWELL_CALL = "allgather(1 x float32_pair)"
_FAREWELL = re.compile(rf"rank (\d+) called {re.escape(_FAREWELL_CALL)}")
_LABEL = re.compile(r"called halo|halo block.* 0 bytes")  # See _labels.py.
_ROWS = re.compile(r", (?:gather|alltoall)\b.*block")


class Error(RuntimeError):
    """Anything that the library reports. The text names the rank, its host and the call.

    If `status` is "failed", the communicator has failed for good, and the rest is lc_failure.
    """

    status: str = "argument"  # Or "failed", "startup", "resource", "no_quorum" or "checkpoint_lost".
    cause: str | None = None  # "lost", "mismatch", "deadline" or "aborted".
    sequence: int | None = None  # The first collective that failed; a communicator's first is 1.
    in_doubt: bool = False  # That collective may have succeeded on other ranks.
    agreed: bool = False  # A quorum decided this verdict, the same for everyone.
    exited_rank: int | None = None  # In a mismatch: a rank that exited, or freed the communicator.
    _from_library = False  # Rather than from this package's own checks.
    _all_may_be_leaving = False  # A farewell has met the free of a rank in another language.

    def __init__(self, text: str) -> None:
        super().__init__(text)
        self.failed_ranks: list[int] = []  # The ranks to blame, ascending; empty unless agreed.
        self.suspected_ranks: list[int] = []  # Otherwise this rank's own guess, for logs.
        self.missing_ranks: list[int] = []  # Those for which a rejoin has waited in vain.


class ArgumentError(Error, TypeError, ValueError):
    """This rank's arguments are wrong.

    A refused collective still takes its place in the order: if every rank was refused the
    communicator goes on, and otherwise it fails with a mismatch.
    """


def error_of(status: int, comm: int | None, message: bytes | None = None) -> Error:
    """Without a `message`, it describes the call that has just returned `status` on this thread."""
    text = (message or lib.lc_last_error()).decode(errors="replace")
    error = ArgumentError(text) if STATUSES[status] == "argument" else Error(text)
    error._from_library = True
    error.status = STATUSES[status]
    failure = Failure()
    if error.status == "failed" and comm and lib.lc_comm_failure(comm, byref(failure)) == 0:
        error.cause = CAUSES[failure.cause]
        error.sequence = failure.sequence
        error.failed_ranks = failure.ranks[: failure.rank_count]
        error.in_doubt = bool(failure.in_doubt)
        error.agreed = bool(failure.agreed)
        suspicion = Suspicion()
        lib.lc_comm_suspicion(comm, byref(suspicion))
        error.suspected_ranks = suspicion.ranks[: suspicion.rank_count]
        _explain_early_exit(error, comm)
        if error.cause == "mismatch" and _LABEL.search(text) and error.exited_rank is None:
            error.args = (f"{text} (ranks compare their dtypes by empty halo blocks, so those may differ. "
                          "That of an empty array counts too, and is float64 for `np.array([])`)",)
        elif error.cause == "mismatch" and _ROWS.search(text):
            error.args = (f"{text} (the ranks' counts differ, or the shapes of their rows)",)
    missing, count = POINTER(c_int)(), c_size_t()
    if error.status == "startup" and comm and lib.lc_comm_missing(comm, byref(missing), byref(count)) == 0:
        error.missing_ranks = missing[: count.value]
    return error


def _explain_early_exit(error: Error, comm: int) -> None:
    before, mismatch, calls = str(error).partition("the calls differ on")
    if not (mismatch and (found := _FAREWELL.search(calls))):
        return
    error.exited_rank = int(found[1])
    error._all_may_be_leaving = "called comm_free" in calls
    host = lib.lc_comm_host(comm, error.exited_rank).decode()
    error.args = (f"{before.replace(_FAREWELL_CALL, 'comm_free')}rank {error.exited_rank} on {host} "
                  "exited early, or freed the communicator, while others had collectives to make",)


def check(status: int) -> None:
    if status != 0:
        raise error_of(status, None)
