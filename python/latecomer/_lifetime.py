"""Decides when a C communicator may be freed: once no call uses it, and no array lies in its memory.

Every call that is given a communicator or one of its requests goes through Handle.use, which counts
it. Freeing turns new calls away, and waits for those that are counted.

An array in the library's memory must stay valid for as long as Python refers to it, but freeing a
communicator unmaps its shared results, and freeing a job's last one its library buffers. One rank
cannot put that off alone, because freeing is collective. So ranks first say *farewell*: each tells
the others whether it still needs the memory. If any does, the communicator *stays* until all its ranks
offer it in a later one's farewell, or the library frees it after Python's last line. Ranks in other languages say no farewell.
Their free fails the communicator, which both sides take for its end, and each then frees its own.
"""

from __future__ import annotations

import atexit
import collections
import contextlib
import importlib
import os
import sys
import threading
import time
import weakref
from collections.abc import Sequence
from concurrent.futures import Future
from ctypes import byref, c_void_p, py_object, pythonapi
from typing import Any, Callable

import numpy as np

from . import _interruptible
from ._errors import ArgumentError, Error, check, error_of
from ._labels import ring_arguments
from ._loan import Loan
from ._native import TYPES, lib
from ._request import Request, Result

# With more in flight, some have probably been dropped without a wait, and must not pile up.
_MANY_REQUESTS = 64
_POLL_S = 0.001
# At exit, a call that is still in the library after this long is waiting for other ranks.
_LONGEST_TURN_S = 1
_MOST_COMPARISONS_IN_FLIGHT = 65536
_NEEDS_IT, _IS_EXITING, _FOR_EACH_OFFER = 1, 2, 4  # A rank's word of farewell is a sum of these.

_handles: list[Handle] = []  # Those not yet freed, oldest first.
_being_freed: set[Handle] = set()
_exiting_thread: int | None = None  # Once it is set, no other thread enters the library.
_hand_over = threading.RLock()  # A handle is freed by some thread or at exit, and never by both.


class Job:
    """What the communicators that descend from one init() share."""

    def __init__(self) -> None:
        self.buffers: weakref.WeakSet[Loan] = weakref.WeakSet()

    def keepers(self) -> list[Handle]:
        """Those that keep the buffers mapped, and have not been promised to anyone to be freed."""
        return [each for each in _handles[:] if each.job is self and (each.is_open or each.stays)]

    def free_buffer(self, address: c_void_p) -> None:
        for handle in self.keepers()[:1]:
            handle.use_if_there(lib.lc_free, address)


class Handle:
    """Owns a C communicator, its requests in flight and its shared results."""

    def __init__(self, pointer: int, job: Job) -> None:
        self.pointer = pointer
        self.rank: int = lib.lc_comm_rank(pointer)
        self.size: int = lib.lc_comm_size(pointer)
        self.job = job
        self.is_open = True  # The program may start new calls.
        self.stays = False  # It is closed, but will be freed later.
        self.has_told_of_failure = False
        self.untold: Error | None = None  # Of a restore, which the library no longer knows of once it is collected.
        self.outlasts_main_thread = False  # An uncaught exception aborts it only once all threads have ended.
        self.is_aborted_at_exit = False  # So the exit waits for no other rank.
        self.global_ranks: Sequence[int] = ()  # Of its members, if the program knows them by other numbers.
        self.results: weakref.WeakSet[Loan] = weakref.WeakSet()
        self._is_there = True  # The pointer may be used.
        self._users: dict[object, int] = {}  # The calls under way, and their threads.
        self._closer = threading.Lock()  # Taken once, for good.
        self._has_said_farewell = False
        # The library may write to their arrays even if the user has dropped them.
        self._requests: dict[Request[Any], None] = {}  # Oldest first; each removes itself.
        # The library numbers our comparisons among the program's collectives.
        self.calls = self._comparisons = 0
        self._latest_comparisons: collections.deque[int] = collections.deque(
            maxlen=_MOST_COMPARISONS_IN_FLIGHT)
        _handles.append(self)

    def get(self) -> int:
        if not self.is_open:
            raise _gone()
        return self.pointer

    def use(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Calls `function` with the pointer, which stays valid meanwhile."""
        user = object()
        try:
            self._users[user] = threading.get_ident()
            _stop_if_exiting()
            if not self._is_there:
                raise _gone()
            return function(self.pointer, *arguments)
        finally:
            self._users.pop(user, None)

    def use_if_open(self, function: Callable[..., Result], *arguments: Any) -> Result:
        return self.use(lambda _: function(self.get(), *arguments))

    def use_if_there(self, function: Any, *arguments: Any) -> None:
        try:
            self.use(function, *arguments)
        except ArgumentError:
            pass
        except SystemExit:
            if not _exiting_thread:
                raise

    def call(self, function: Any, *arguments: Any) -> None:
        """For a C function that returns a status."""
        self.use_if_open(lambda pointer: self._check(function(pointer, *arguments)))

    def error_of(self, status: int, message: bytes | None = None) -> Error:
        error = error_of(status, self.pointer, message)
        if error.sequence:
            not_passed = sum(number >= error.sequence for number in list(self._latest_comparisons))
            error.sequence -= self._comparisons - not_passed
        blamed = error.failed_ranks or error.suspected_ranks
        if self.global_ranks and (known := [self.global_ranks[rank] for rank in blamed]) != blamed:
            error.args = (f"{error} (that counts within the group: it blames global rank {', '.join(map(str, known))})",)
        return error

    def tell(self, error: Error | None) -> None:
        """Raises it for the program, if there is one."""
        if error:
            if error is self.untold:
                self.untold = None
            self.has_told_of_failure |= error.status == "failed"
            raise error

    def start(self, function: Any, arguments: tuple, arrays: Any,
              finish: Callable[[], Result]) -> Request[Result]:
        request = self.use_if_open(self._start, function, arguments, arrays, finish)
        self._collect_dropped()
        return request

    def fail(self, status: int, message: bytes) -> None:
        """For python/quick.cpp."""
        self.tell(self.error_of(status, message))

    def compare(self, label: str | None) -> None:
        """Makes the next collective a mismatch unless all ranks have given it the same label."""
        if label is not None:
            self.start(lib.lc_ihalo_tagged, ring_arguments(label, self.rank, self.size), None, lambda: None)
            self._comparisons += 1
            self._latest_comparisons.append(self.calls)

    def refuse(self, error: BaseException) -> None:
        """Takes the place of a collective that `error` has stopped: a null request is an error."""
        if not self.is_open or getattr(error, "_from_library", False):
            return
        if isinstance(error, Exception):
            self.calls += 1
            self.use_if_there(lib.lc_ibarrier, None)
        else:  # As after Ctrl-C, which may have come before or after the library took the call.
            self.use_if_there(lib.lc_comm_abort)

    def forget(self, request: Request[Any]) -> None:
        if request._error and request._error.status == "checkpoint_lost":
            self.untold = request._error
        self._requests.pop(request, None)

    def settle_requests(self) -> None:
        for request in self._started():
            request._settle(block=True)

    def release_result(self, address: c_void_p) -> None:
        self.use_if_there(lib.lc_release, address)

    def close(self) -> None:
        """Collective. Raises a failure only if no earlier call has reported it."""
        if not (self.is_open and self._closer.acquire(blocking=False)):
            return
        self.is_open = False
        needed, free, was_told = None, lib.lc_comm_free, self.has_told_of_failure
        offers: list[Handle] = []
        try:
            self._wait_for_other_threads()
            self.settle_requests()
            offers = [each for each in _handles[:] if each.job is self.job and each._stop_staying()]
            needed = self._is_needed()
            words = self.use(self._say_farewell, [_NEEDS_IT * needed + _FOR_EACH_OFFER * len(offers)]).wait()
            needed = bool((words & (_NEEDS_IT | _IS_EXITING)).any())
            if not (words & _IS_EXITING).any():
                self._free_common_offers(offers, int(words.max()) // _FOR_EACH_OFFER)
            elif not (words & _NEEDS_IT).any():  # That rank waits for this one, but only after its exit handlers.
                needed, free = False, lib.lc_comm_free_in_background
        except Error as error:
            self.use(lib.lc_comm_withdraw)
            if needed and not self._is_needed(for_buffers=False):
                needed = self.use(lib.lc_keep_buffers) != 0
            if not (was_told or (error._all_may_be_leaving and error.sequence == self.calls)):
                raise
        except BaseException:
            self.use_if_there(lib.lc_comm_abort)
            raise
        finally:
            for each in offers:
                each.stays = True
            self.stays = needed is not False
            if needed is False:
                self._free(free)

    def close_in_background(self) -> None:
        """Returns at once, so the other ranks may close theirs at any time, or only at exit."""

        def close() -> None:
            with contextlib.suppress(Error):
                self.close()

        if self.is_open and not (self.results or self.job.buffers):
            _in_background(close)

    def abort(self) -> None:
        self.use_if_there(lib.lc_comm_abort)

    def abandon(self) -> None:
        """The call that was interrupted goes on, so the communicator is freed at exit, if ever."""
        self.abort()
        self.is_open, self.stays = False, True

    def _check(self, status: int) -> None:
        if status != 0:
            self.tell(self.error_of(status))

    def _start(self, pointer: int, function: Any, arguments: tuple, arrays: Any,
               finish: Callable[[], Result]) -> Request[Result]:
        request = Request(self, arrays, finish)
        try:
            self._requests[request] = None
            self.calls += 1
            self._check(function(pointer, *arguments, byref(request._handle)))
        finally:
            if not request._handle:
                self.forget(request)
            request._is_starting = False
        return request

    def _collect_dropped(self) -> None:
        if len(self._requests) > _MANY_REQUESTS:
            for oldest in self._started()[:2]:
                oldest._settle(block=False)

    def _started(self) -> list[Request[Any]]:
        return [request for request in list(self._requests) if not request._is_starting]

    def _is_used_elsewhere(self) -> bool:
        return not set(self._users.values()) <= {threading.get_ident()}

    def _wait_for_other_threads(self) -> None:
        while self._is_used_elsewhere():
            self.settle_requests()
            time.sleep(_POLL_S)

    def _is_needed(self, for_buffers: bool = True) -> bool:
        within_a_call = threading.get_ident() in list(self._users.values())  # As a signal's handler is.
        # A cut recording fails the exit. mpirun would then kill ranks that still save results, so it must await them.
        return bool(within_a_call or self.results or (for_buffers and not self.job.keepers() and (
            self.job.buffers or self.use(lib.lc_is_recording_cut))))

    def _stop_staying(self) -> bool:
        with _hand_over:
            if not (self.stays and self._has_said_farewell):
                return False
            self.stays = False  # So that it does not count on itself to keep the buffers.
            self.stays = self._is_needed()
            return not self.stays

    def _say_farewell(self, pointer: int, words: list[int]) -> Request[np.ndarray]:
        # No dtype is a pair, so a rank that is in another call gets a mismatch and not these words.
        own = np.array(words, np.uint64).view(np.int64)
        everyone = np.empty(self.size * len(own), np.int64)
        arguments = (own.ctypes.data, everyone.ctypes.data, len(own), TYPES.index("float32_pair"))
        self._has_said_farewell = True
        return self._start(pointer, lib.lc_iallgather, arguments, own, lambda: everyone)

    def _free_common_offers(self, offers: list[Handle], most: int) -> None:
        """Takes those out of `offers` that all their ranks have offered."""
        if not most:
            return
        ids = [lib.lc_comm_id(each.pointer) for each in offers]
        everyones = self.use(self._say_farewell, ids + [0] * (most - len(ids))).wait()
        counts = collections.Counter(everyones.view(np.uint64).tolist())
        offers[:] = [each for each, number in zip(offers, ids)
                     if not (counts[number] == each.size and _in_background(each._free))]

    def _free(self, free: Any = lib.lc_comm_free) -> None:
        self.settle_requests()
        try:
            with _hand_over:
                _stop_if_exiting()
                _being_freed.add(self)
                _handles.remove(self)
            self._is_there = False
            self._wait_for_other_threads()
            free(self.pointer)
        finally:
            _being_freed.discard(self)

    def _prepare_for_exit(self, limit_s: float) -> bool:
        """Returns whether the library may free the communicator."""
        self.is_open, self.stays = False, True
        while self._is_used_elsewhere():
            if time.monotonic() > limit_s:
                self.abandon()
                return False
            time.sleep(_POLL_S)
        if self.is_aborted_at_exit:
            self.abort()
        elif not self._has_said_farewell:
            # So that a rank that is still at work gets an error, whichever communicator it waits on.
            with contextlib.suppress(Error):
                self.use(self._say_farewell, [_IS_EXITING])
        return True


def _in_background(function: Callable[[], None]) -> bool:
    """Returns False if Python is exiting."""
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=function, name="latecomer-close", daemon=True).start()
        return True
    return False


def _stop_if_exiting() -> None:
    """Ends a daemon thread without a word, as Python itself is about to."""
    if _exiting_thread not in (None, threading.get_ident()):
        raise SystemExit


def _gone() -> ArgumentError:
    return ArgumentError("the communicator has been freed, or belongs to a parent process")


def adopt(function: Any, parent: Handle | None, *arguments: Any,
          new_job: bool = False) -> Handle | None:
    """Calls a C function whose last argument receives a communicator.

    If that is interrupted, the other ranks cannot know. So the parent is aborted, and the new
    communicator too if it is made after all.
    """

    def make() -> int | None:
        made = c_void_p()
        if parent:
            parent.call(lambda _: function(*arguments, byref(made)))
        else:
            check(function(*arguments, byref(made)))
        return made.value

    def abort_if_made(future: Future[int | None]) -> None:
        if not future.exception() and future.result():
            lib.lc_comm_abort(future.result())
            lib.lc_comm_free(future.result())

    def abandon(future: Future[int | None]) -> None:
        if parent:
            parent.abandon()
        future.add_done_callback(abort_if_made)

    pointer = _interruptible.call(make, abandon)
    return Handle(pointer, parent.job if parent and not new_job else Job()) if pointer else None


def keep_until_exit(anything: object) -> None:
    """Python clears every module before the library frees the last communicators."""
    pythonapi.Py_IncRef(py_object(anything))


def has_communicators() -> bool:
    return bool(_handles)


def has_uncaught_exception() -> bool:
    """Whoever prints an exception that it handles may note it too, but from within some caller."""
    traceback = getattr(sys, "last_traceback", None)
    return traceback is not None and traceback.tb_frame.f_back is None and not hasattr(sys, "ps1")


def abort_after_uncaught_exception(spares_threads: bool = False) -> None:
    if has_uncaught_exception():
        for handle in _handles[:]:
            if not (spares_threads and handle.outlasts_main_thread):
                handle.use_if_there(lib.lc_comm_abort)


def before_threads_are_joined(handler: Callable[[], None]) -> None:
    """Before its exit handlers, Python waits for threads that may be waiting for the other ranks."""
    with contextlib.suppress(RuntimeError):  # It has begun to.
        importlib.import_module("concurrent.futures.thread")  # Its handler waits too, so it must run after ours.
        threading._register_atexit(handler)


before_threads_are_joined(lambda: abort_after_uncaught_exception(spares_threads=True))


@atexit.register
def _leave() -> None:
    global _exiting_thread
    abort_after_uncaught_exception()
    keep_until_exit(_handles)  # And so the arrays of their requests.
    with _hand_over:
        _exiting_thread = threading.get_ident()
    limit_s = time.monotonic() + _LONGEST_TURN_S
    pointers = [handle.pointer for handle in _handles[:] if handle._prepare_for_exit(limit_s)]
    while _being_freed:
        time.sleep(_POLL_S)
    check(lib.lc_comms_free_at_exit((c_void_p * len(pointers))(*pointers), len(pointers)))


def _disown() -> None:
    global _hand_over
    for handle in _handles:
        handle.is_open = handle._is_there = False
    _handles.clear()
    _being_freed.clear()
    _hand_over = threading.RLock()


os.register_at_fork(after_in_child=_disown)
