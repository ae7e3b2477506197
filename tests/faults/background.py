"""Work that goes on beside a trial."""

import contextlib
import os
import threading
import time


class Background:
    """Calls each function again and again, until the `with` block ends."""

    def __init__(self, functions, nice=0):
        self._nice = nice
        self._over = threading.Event()
        self._threads = [threading.Thread(target=self._repeat, args=[f]) for f in functions]

    def _repeat(self, function):
        with contextlib.suppress(PermissionError):
            os.nice(self._nice)  # On Linux, of this thread alone.
        while not self._over.is_set():
            with contextlib.suppress(TimeoutError, ConnectionError):
                function()

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        for thread in self._threads:
            thread.join()


class StallMeter(Background):
    """How long the machine kept a sleeping thread waiting. It explains, and excuses nothing."""

    def __init__(self):
        super().__init__([self._nap])
        self.longest_s = 0.0

    def _nap(self):
        due = time.monotonic() + 0.02
        time.sleep(0.02)
        self.longest_s = max(self.longest_s, time.monotonic() - due)
