"""What a test's program is given in each rank: the C API, and a log that the test reads."""

import ctypes
import itertools
import json
import os
from time import monotonic, sleep

libc = ctypes.CDLL(None)  # With hooks.c ahead of it.
lc = ctypes.CDLL(os.environ["LC_TEST_LIBRARY"])
lc.lc_last_error.restype = ctypes.c_char_p

LC_FLOAT64 = LC_SUM = 0
LC_ERR_FAILED, LC_ERR_STARTUP = 2, 3


class _Failure(ctypes.Structure):
    _fields_ = [("cause", ctypes.c_int), ("sequence", ctypes.c_uint64), ("in_doubt", ctypes.c_int),
                ("agreed", ctypes.c_int), ("ranks", ctypes.POINTER(ctypes.c_int)), ("count", ctypes.c_size_t)]


class Block(ctypes.Structure):
    _fields_ = [("peer", ctypes.c_int), ("data", ctypes.c_void_p), ("bytes", ctypes.c_uint64)]


class Rank:
    """A call that fails is logged as an "error", and a collective that succeeds as a "step"."""

    def __init__(self, rank, log, go):
        self.rank, self.world = rank, ctypes.c_void_p()
        self._log, self._go = log, go

    def say(self, what, **facts):
        line = json.dumps({"what": what, "rank": self.rank, "at": monotonic()} | facts)
        os.write(self._log, f"{line}\n".encode())

    def await_go(self):
        while not self._go[0]:
            sleep(0.005)

    def check(self, status, comm=None):
        """Whether a call on `comm` has succeeded."""
        if status != 0:
            at, text, failure = monotonic(), lc.lc_last_error().decode(), _Failure()
            if comm:
                lc.lc_comm_failure(comm, ctypes.byref(failure))
            self.say("error", at=at, status=status, text=text, sequence=failure.sequence,
                     agreed=bool(failure.agreed), in_doubt=bool(failure.in_doubt),
                     blamed=failure.ranks[:failure.count])
        return status == 0

    def init(self):
        return self.check(lc.lc_init(None, ctypes.byref(self.world)))

    def derive(self, function, comm, *arguments):
        """The communicator that lc_comm_dup, lc_comm_split or lc_comm_shrink makes, or None."""
        made = ctypes.c_void_p()
        return made if self.check(function(comm, *arguments, ctypes.byref(made)), comm) else None

    def sum(self, comm, values, sums):
        return self.check(lc.lc_allreduce(comm, values, sums, ctypes.c_uint64(len(sums)), LC_FLOAT64, LC_SUM), comm)

    def sums(self, comm=None, count=1, steps=None):
        """Sums `count` doubles, by default until an error. Returns whether there was none."""
        comm = comm or self.world
        values, sums = (ctypes.c_double * count)(*[1.1] * count), (ctypes.c_double * count)()
        expected = bytes(ctypes.c_double(1.1 * lc.lc_comm_size(comm))) * count
        for _ in itertools.islice(itertools.count(), steps):
            ctypes.memset(sums, 0, len(expected))
            if not self.sum(comm, values, sums):
                return False
            self.say("step" if bytes(sums) == expected else "wrong")
            sleep(0.005)
        return True

    def pass_block(self, length, stride=1):
        """A halo exchange round the ring of all ranks. Returns whether it succeeded."""
        size = lc.lc_comm_size(self.world)
        left, right = (self.rank - stride) % size, (self.rank + stride) % size
        border, ghosts = (ctypes.create_string_buffer(bytes([fill]) * length, length) for fill in (self.rank, 255))
        send, receive = Block(right, ctypes.addressof(border), length), Block(left, ctypes.addressof(ghosts), length)
        one = ctypes.c_size_t(1)
        if not self.check(lc.lc_halo(self.world, ctypes.byref(send), one, ctypes.byref(receive), one), self.world):
            return False
        self.say("step" if ghosts.raw == bytes([left]) * length else "wrong")
        return True


def summing(count):
    """The program that sums `count` doubles until an error."""
    return lambda me: me.sums(count=count)
