"""The handle of one collective."""

from __future__ import annotations

import ctypes
import threading
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from .._errors import Error
from .._request import Request, wait_all
from . import _futures, _wait_tensor
from ._collective import Collective
from ._order import Order, Turn
from ._place import Place

# PyTorch 1 forgets the Python half of a Work that only C++ refers to, and its wait() then never ends.
_FORGETS_WORKS = torch.__version__.startswith("1.")
_held_by_cpp: dict[Work, None] = {}


def _is_held_by_cpp(work: Work) -> bool:
    """No function tells. A pybind11 object starts with the address of its C++ object, whose count of
    references follows its table of methods. One of those references is Python's."""
    address = ctypes.c_size_t.from_address(id(work) + object.__basicsize__).value
    return bool(address) and ctypes.c_size_t.from_address(address + ctypes.sizeof(ctypes.c_void_p)).value > 1


class Work(dist.Work):
    """Making one gives the collective its place in the order."""

    def __init__(self, order: Order, call: Collective, outputs: list[torch.Tensor]) -> None:
        super().__init__()
        for work in list(_held_by_cpp):
            if not _is_held_by_cpp(work):
                _held_by_cpp.pop(work, None)
        self._order, self._turn = order, _CollectiveTurn(call, outputs)
        order.add(self._turn)

    def __del__(self, forgets: bool = _FORGETS_WORKS) -> None:
        if forgets and _held_by_cpp is not None and _is_held_by_cpp(self):  # None as Python ends.
            _held_by_cpp[self] = None

    def wait(self, timeout: timedelta | None = None) -> bool:
        if not self._order.wait_for(self._turn, timeout.total_seconds() if timeout else None):
            raise TimeoutError(f"the collective has not completed within {timeout}, and goes on")
        self._turn.result()
        _wait_tensor.unregister(self)
        return True

    def get_future(self) -> torch.futures.Future:
        return _futures.belonging_to(self._order, self._turn.future())

    def is_completed(self) -> bool:
        return self._turn.has_outcome

    def is_success(self) -> bool:
        return self._turn.error is None

    def exception(self) -> Exception | None:
        return self._turn.error

    def result(self) -> list[torch.Tensor]:
        """Waits if it must: until the end, the tensors may hold anything."""
        if not self._turn.has_outcome:
            self._order.wait_for(self._turn, None)
        return self._turn.result()


class _CollectiveTurn(Turn):
    """The requests of one collective, and the steps that put their outputs in place."""

    def __init__(self, call: Collective, outputs: list[torch.Tensor]) -> None:
        super().__init__()
        self._call, self._outputs = call, outputs
        self._requests: list[Request[None]] = []
        self._lock = threading.RLock()
        self._trigger: torch.futures.Future | None = None
        self._future: Any = None
        self.has_outcome = False
        self.error: Exception | None = None

    def issue(self, order: Order) -> None:
        try:
            order.require_running()
            name, follows_failure = self._call.callback_name, order.follows_failure
            added = order.added_so_far(self._call.callbacks_added)
            insists = order.next_must_insist(is_the_programs=name is None) or self._call.insists
            self._place = Place(name, insists, added, follows_failure, self._call.passes)
            self._requests = self._call.issue(self._place)
        except Exception as error:
            self.error = error
        except BaseException:
            self.error = Error("the collective was interrupted as it started")
            raise

    def end(self, order: Order) -> None:
        try:
            self._complete(order)
        except Exception as error:
            self.error = error
        self._requests.clear()
        del self._call
        order.collective_has_ended()
        with self._lock:
            self.has_outcome, trigger = True, self._trigger
        if trigger is not None:
            trigger.set_result(None)

    def result(self) -> list[torch.Tensor]:
        if self.error:
            raise self.error
        return self._outputs

    def future(self) -> torch.futures.Future:
        with self._lock:
            if self._future is None:
                # C++ would take set_exception() for a value. A callback's exception is an error.
                self._trigger = torch.futures.Future()
                self._future = _futures.plain_then(self._trigger, lambda _: self.result())
                if self.has_outcome:
                    self._trigger.set_result(None)
            return self._future

    def _complete(self, order: Order) -> None:
        self.result()
        # Requests end in order, and a failure ends them all.
        while self._requests and not self._requests[-1].test(order.turn_s()):
            order.require_running()
        wait_all(self._requests)
        if self._call.callbacks_added is not None and self._place.callbacks_differ():
            order.note_unlike_callbacks()
        order.require_same_places(self._place.differs(), self._place.anyone_passes())
        with torch.inference_mode():  # In which even the tensors of that mode may be written.
            for step in self._call.steps:
                step()
