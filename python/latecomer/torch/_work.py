"""Collectives in flight, and the thread that completes them while the program computes."""

from __future__ import annotations

import atexit
import math
import queue
import threading
from datetime import timedelta
from typing import Callable

import torch
import torch.distributed as dist

from .._interruptible import TURN_S
from .._request import Request, wait_all

# PyTorch 1 forgets the Python half of a Work that only C++ refers to, and its wait() then never
# ends. C++ asks once, and soon, so the latest are kept here until their outcome has been asked for.
_MOST_UNCLAIMED = 64
_unclaimed: dict[Work, None] = {}
_completers: set[Completer] = set()


class Work(dist.Work):
    """The requests of one collective, and the steps that put their outputs in place."""

    def __init__(self, requests: list[Request[None]], steps: list[Callable[[], object]],
                 outputs: list[torch.Tensor]) -> None:
        super().__init__()
        self._requests, self._steps, self._outputs = requests, steps, outputs
        self._lock = threading.Lock()
        self._ended = False
        self._error: Exception | None = None
        self._trigger: torch.futures.Future | None = None
        self._future: torch.futures.Future | None = None
        _unclaimed[self] = None
        if len(_unclaimed) > _MOST_UNCLAIMED:
            _unclaimed.pop(list(_unclaimed)[0], None)

    def wait(self, timeout: timedelta | None = None) -> bool:
        _unclaimed.pop(self, None)
        if not self.advance(timeout.total_seconds() if timeout else math.inf):
            raise TimeoutError(f"the collective has not completed within {timeout}, and goes on")
        self.result()
        return True

    def get_future(self) -> torch.futures.Future:
        _unclaimed.pop(self, None)
        with self._lock:
            if self._future is None:
                # C++ would take set_exception() for a value. A callback's exception is an error.
                self._trigger = torch.futures.Future()
                self._future = self._trigger.then(lambda _: self.result())
                if self._ended:
                    self._trigger.set_result(None)
        return self._future

    def is_completed(self) -> bool:
        return self._ended

    def is_success(self) -> bool:
        return self._error is None

    def exception(self) -> Exception | None:
        return self._error

    def result(self) -> list[torch.Tensor]:
        if self._error:
            raise self._error
        return self._outputs

    def advance(self, timeout_s: float) -> bool:
        """Does the library's work on this thread. Returns whether the collective has ended."""
        error = None
        try:
            # Requests end in order, and a failure ends them all.
            if self._requests and not self._requests[-1].test(timeout_s):
                return False
            wait_all(self._requests)
        except Exception as failure:
            error = failure
        with self._lock:
            if self._ended:
                return True
            self._error = error or self._run_steps()
            self._ended, trigger = True, self._trigger
        if trigger is not None:
            trigger.set_result(None)
        return True

    def _run_steps(self) -> Exception | None:
        try:
            with torch.inference_mode():  # In which even the tensors of that mode may be written.
                for step in self._steps:
                    step()
        except Exception as error:
            return error
        return None


class Completer:
    """Waits for a group's collectives in turn. On one node, sums are made only by ranks that wait."""

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Work | None] = queue.SimpleQueue()
        self._stopping = False
        self._thread = threading.Thread(target=self._run, name="latecomer-torch", daemon=True)
        _completers.add(self)
        self._thread.start()

    def add(self, work: Work) -> None:
        if threading.current_thread() is self._thread:
            self._complete(work)  # A future's callback has issued it, and may wait for its future.
        else:
            self._queue.put(work)

    def finish(self) -> None:
        """Lets the thread end once it has completed what it has."""
        self._queue.put(None)

    def _run(self) -> None:
        while self._complete(self._queue.get()):
            pass
        _completers.discard(self)

    def _complete(self, work: Work | None) -> bool:
        while work is not None and not self._stopping:
            if work.advance(TURN_S):
                return True
        return False

    def stop(self) -> None:
        self._stopping = True
        self._queue.put(None)
        self._thread.join()


# Python would end a thread wherever it was, and within PyTorch's C++ that aborts the process.
@atexit.register
def _stop_completers() -> None:
    for completer in list(_completers):
        completer.stop()
