"""A rank forks for a long time."""

import ctypes
import mmap
import os
import signal
import threading
import unittest
from time import monotonic, sleep

from open_bugs import expected_to_fail, promise
from rank import LC_FLOAT64, LC_SUM, Rank, lc, libc
from wired_job import Job

_MADV_POPULATE_READ = 22


def map_page_tables(length, piece=32 << 20):
    """Makes the process as slow to fork as a large one, by mapping the same pages again and again."""
    with open(os.memfd_create("piece"), "wb") as file:
        file.truncate(piece)
        libc.mmap.restype = ctypes.c_void_p
        for _ in range(length // piece):
            address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(piece), mmap.PROT_READ | mmap.PROT_WRITE,
                                                mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0)))
            libc.madvise(address, ctypes.c_size_t(piece), _MADV_POPULATE_READ)
            ctypes.memset(address, 1, 1)  # Or `fork` would leave the tables to be filled again.


def fork(me):
    began_at = monotonic()
    if (child := libc.fork()) == 0:
        os._exit(0)
    me.say("forked", began_at=began_at)
    if child > 0:
        os.kill(child, signal.SIGKILL)  # It may wait for Python's lock.


def fill_and_fork(me):
    buffer, length = ctypes.c_void_p(), 2 << 30
    me.check(lc.lc_alloc(me.world, ctypes.c_size_t(length), ctypes.byref(buffer)))
    ctypes.memset(buffer, 1, length)
    fork(me)


class LongFork(unittest.TestCase):
    def fork_and_sum(self, count, gib=32, timeout="0.5s"):
        def program(me):
            me.say("step")
            me.await_go()
            if me.rank == 2 and os.fork() == 0:
                os._exit(0)
            me.sums(count=count)

        with Job([1] * 3, program, lambda me: me.rank == 2 and map_page_tables(gib << 30), TIMEOUT=timeout) as job:
            job.warm_up(0.3)
            job.go()
            job.promise_progress()

    def test_a_long_fork_of_a_rank_alone_on_its_node_evicts_nobody(self):
        self.fork_and_sum(1)

    def test_a_long_fork_that_stalls_the_others_vectors_evicts_nobody(self):
        self.fork_and_sum(1 << 20)

    def test_a_long_fork_of_96_gib_evicts_nobody(self) -> None:
        self.fork_and_sum(1, 96, "1s")

    def test_a_long_fork_of_96_gib_that_stalls_the_others_vectors_evicts_nobody(self) -> None:
        self.fork_and_sum(1 << 20, 96, "1s")

    def promise_steps_during_a_fork(self, program):
        with Job([2], program) as job:
            job.start()
            job.await_set_up(lambda: job.events("forked"))
            (forked,) = job.events("forked")
            steps = [step for step in job.events("step", forked.began_at) if step.rank == 1 and step.at < forked.at]
            promise(len(steps) > 4, f"only {len(steps)} steps were made during the fork")

    def test_a_fork_that_copies_library_buffers_holds_up_no_other_threads_sums(self):
        def program(me):
            if me.rank == 1:
                threading.Thread(target=fill_and_fork, args=(me,)).start()
            me.sums(count=10000)

        self.promise_steps_during_a_fork(program)

    @expected_to_fail
    def test_a_fork_that_copies_library_buffers_holds_up_no_other_threads_dup(self):
        def program(me):
            if me.rank == 1:
                threading.Thread(target=fill_and_fork, args=(me,)).start()
            while copy := me.derive(lc.lc_comm_dup, me.world):
                me.sums(copy, steps=1)
                lc.lc_comm_free(copy)

        self.promise_steps_during_a_fork(program)

    def test_a_fork_that_copies_shared_results_holds_up_no_other_threads_sums(self):
        def program(me):
            values, result = (ctypes.c_double * (1 << 21))(), ctypes.c_void_p()

            def share(count):
                arguments = ctypes.byref(result), ctypes.c_uint64(count), LC_FLOAT64, LC_SUM
                return me.check(lc.lc_allreduce_shared(me.world, values, *arguments))

            for _ in range(64):
                share(len(values))
            if me.rank == 1:
                threading.Thread(target=fork, args=(me,)).start()
            while share(10000) and me.check(lc.lc_release(me.world, result)):
                me.say("step")
                sleep(0.005)

        self.promise_steps_during_a_fork(program)

    def test_a_long_fork_may_stall_a_rank_that_is_not_its_nodes_first(self) -> None:
        def program(me: Rank) -> None:
            part = me.derive(lc.lc_comm_split, me.world, min(me.rank, 1), 0)
            me.say("step")
            me.await_go()
            if me.rank == 4 and os.fork() == 0:  # It exchanges no heartbeats with rank 1.
                os._exit(0)
            me.sums(part, count=1 << 20)

        with Job([2] + [1] * 6, program, lambda me: me.rank == 4 and map_page_tables(96 << 30), TIMEOUT="1s") as job:
            job.warm_up(0.3)
            job.go()
            job.promise_progress()

    def test_the_child_of_a_long_fork_may_start_threads_and_fork_again(self):
        def in_a_child(function):
            if (child := os.fork()) == 0:
                os._exit(0 if function() else 1)
            return os.waitpid(child, 0)[1] == 0

        def fork_from_threads():
            succeeded = []
            threads = [threading.Thread(target=lambda: succeeded.append(in_a_child(os.getpid))) for _ in range(4)]
            for thread in threads:
                thread.start()
                thread.join()
            return succeeded == [True] * 4

        def program(me):
            if me.rank == 1:
                map_page_tables(5 << 30)
                assert in_a_child(fork_from_threads) and in_a_child(fork_from_threads)
            me.sums()

        with Job([1] * 2, program) as job:
            job.warm_up(0)
            job.promise_progress()


if __name__ == "__main__":
    unittest.main()
