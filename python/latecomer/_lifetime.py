"""Decides when a C communicator may be freed.

An array in the library's memory must stay valid for as long as Python refers to it, but freeing a
communicator unmaps its shared results, and freeing a job's last one its library buffers. One rank
cannot put that off alone, because freeing is collective. So ranks first say *farewell*: each tells
the others whether it still needs the memory. If any does, all free the communicator at exit instead.
"""

from __future__ import annotations

import atexit
import contextlib
import os
import sys
import threading
import weakref
from concurrent.futures import Future
from ctypes import byref, c_void_p
from typing import Any, Callable

import numpy as np

from . import _interruptible
from ._errors import ArgumentError, Error, check, error_of
from ._native import TYPES, Failure, lib
from ._request import Request, Result

# With more in flight, some have probably been dropped without a wait, and must not pile up.
_MANY_REQUESTS = 64

_handles: list[Handle] = []  # Those not yet freed, oldest first.
_abandoned: list[Handle] = []  # Never to be freed, because an interrupted call may still use them.
_closing: dict[Handle, threading.Thread] = {}  # Those that a thread of their own is freeing.


class Loan:
    """The base of an array in the library's memory, which goes back when its last view has gone."""

    def __init__(self, address: int, size_bytes: int, read_only: bool,
                 give_back: Callable[[int], None]) -> None:
        self.__array_interface__ = {"version": 3, "typestr": "|u1", "shape": (size_bytes,),
                                    "data": (address, read_only)}
        weakref.finalize(self, give_back, address).atexit = False

    def view(self, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        return np.asarray(self).view(dtype).reshape(shape)


class Job:
    """What the communicators that descend from one init() share."""

    def __init__(self) -> None:
        self.buffers: weakref.WeakSet[Loan] = weakref.WeakSet()

    def handles(self) -> list[Handle]:
        return [handle for handle in _handles[:] if handle.job is self]

    def free_buffer(self, address: int) -> None:
        for handle in self.handles()[:1]:
            lib.lc_free(handle.pointer, address)


class Handle:
    """Owns a C communicator, its requests in flight and its shared results."""

    def __init__(self, pointer: int, job: Job) -> None:
        self.pointer = pointer
        self.job = job
        self.is_open = True
        self.results: weakref.WeakSet[Loan] = weakref.WeakSet()
        # The library may write to their arrays even if the user has dropped them.
        self._requests: dict[Request[Any], None] = {}  # Oldest first; each removes itself.
        _handles.append(self)

    def get(self) -> int:
        if not self.is_open:
            raise ArgumentError("the communicator has been freed, or belongs to a parent process")
        return self.pointer

    def start(self, function: Any, arguments: tuple, arrays: Any,
              finish: Callable[[], Result]) -> Request[Result]:
        request = Request(self.get(), self._requests, arrays, finish)
        status = function(self.pointer, *arguments, byref(request._handle))
        if status != 0:
            del self._requests[request]
            raise error_of(status, self.pointer)
        if len(self._requests) > _MANY_REQUESTS:
            for oldest in list(self._requests)[:2]:
                oldest._settle(block=False)
        return request

    def refuse(self, error: Exception) -> None:
        """Takes the place of a collective that `error` has stopped: a null request is an error."""
        if self.is_open and not getattr(error, "_from_library", False):
            lib.lc_ibarrier(self.pointer, None)

    def release_result(self, address: int) -> None:
        if self in _handles:
            lib.lc_release(self.pointer, address)

    def close(self) -> None:
        """Collective. Raises a failure only if no earlier call has reported it."""
        if not self.is_open:
            return
        known = Failure()
        lib.lc_comm_failure(self.pointer, byref(known))
        self.settle_requests()
        needed = bool(self.results or (self.job.buffers and self.job.handles() == [self]))
        farewell = self.say_farewell(needed)
        self.is_open = False
        try:
            needed = farewell.wait()
        except Error:
            if not known.cause:
                raise
        except BaseException:
            lib.lc_comm_abort(self.pointer)
            raise
        finally:
            if not needed:
                self.free()

    def close_in_background(self) -> None:
        """Returns at once, so the other ranks may close theirs at any time, or only at exit."""

        def close() -> None:
            with contextlib.suppress(Error):
                self.close()
            del _closing[self]

        if not self.is_open or self in _closing or self.results or self.job.buffers:
            return
        _closing[self] = threading.Thread(target=close, name="latecomer-close", daemon=True)
        try:
            _closing[self].start()
        except RuntimeError:  # Python is exiting.
            del _closing[self]

    def say_farewell(self, needed: bool) -> Request[bool]:
        # Users gather bytes, so a rank that is in another call gets a mismatch and not these words.
        own = np.array(needed, np.int32)
        everyone = np.empty(lib.lc_comm_size(self.pointer), np.int32)
        arguments = (own.ctypes.data, everyone.ctypes.data, 1, TYPES.index("int32"))
        return self.start(lib.lc_iallgather, arguments, own, lambda: bool(everyone.any()))

    def settle_requests(self) -> None:
        for request in list(self._requests):
            request._settle(block=True)

    def free(self) -> None:
        self.settle_requests()
        self.is_open = False
        _handles.remove(self)
        lib.lc_comm_free(self.pointer)

    def abandon(self) -> None:
        lib.lc_comm_abort(self.pointer)
        self.is_open = False
        _handles.remove(self)
        _abandoned.append(self)


def adopt(function: Any, parent: Handle | None, *arguments: Any,
          new_job: bool = False) -> Handle | None:
    """Calls a C function whose last argument receives a communicator.

    If that is interrupted, the other ranks cannot know. So the parent is aborted, and the new
    communicator too if it is made after all.
    """

    def make() -> int | None:
        made = c_void_p()
        check(function(*arguments, byref(made)), parent.pointer if parent else None)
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


@atexit.register
def _leave() -> None:
    # All farewells are in flight at once, so that a rank that is still at work gets an error
    # whichever communicator it waits on. A free that was put off needs one again, since Ctrl-C
    # could not interrupt the wait for the others in lc_comm_free.
    crashed = hasattr(sys, "last_value") and not hasattr(sys, "ps1")
    closing = dict(_closing)
    handles = [handle for handle in _handles[:] if handle not in closing]
    for handle in handles:
        if crashed:
            lib.lc_comm_abort(handle.pointer)
        else:
            handle.is_open = True
            with contextlib.suppress(Error):
                handle.say_farewell(needed=False)
    for handle in handles[::-1]:
        handle.free()
    for thread in () if crashed else closing.values():
        thread.join()


def _disown() -> None:
    for handle in _handles:
        handle.is_open = False
    _handles.clear()
    _closing.clear()


os.register_at_fork(after_in_child=_disown)
