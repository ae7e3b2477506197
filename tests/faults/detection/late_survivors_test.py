"""A survivor that carries its node's traffic comes late to the shrink, or never."""

import os
import tempfile
import threading
import unittest
from time import sleep

from open_bugs import expected_to_fail, promise
from rank import lc, libc
from wired_job import Job, promise_blame, wait_until


class LateSurvivors(unittest.TestCase):
    def shrink_without(self, late, shape, killed, copies=1, stuck=None, **settings):
        """That rank shrinks only on `go`. Returns the job, once all the others are shrinking."""
        def shrink(me, comm):
            if (smaller := me.derive(lc.lc_comm_shrink, comm)) and me.sums(smaller, steps=1):
                me.say("shrunk")

        def program(me):
            comms = [me.derive(lc.lc_comm_dup, me.world) for _ in range(copies)]
            me.say("ready")
            if me.rank in (killed, stuck):
                return
            for comm in comms:
                lc.lc_barrier(comm)
            if me.rank == late:
                me.await_go()
            for comm in comms:
                threading.Thread(target=shrink, args=(me, comm)).start()
            me.say("shrinks")

        job = self.enterContext(Job(shape, program, **settings))
        job.start()
        job.await_set_up(lambda: job.all_have("ready", job.ranks()))
        job.kill([killed])
        job.await_set_up(lambda: job.all_have("shrinks", job.ranks(but=[late, killed])))
        return job

    def promise_deadline(self, late, killed, **how):
        job = self.shrink_without(late, [2, 2, 2], killed, DEADLINE=3, **how)
        due_at = job.events("shrinks")[0].at + 3
        promise_blame(job.promise_errors(job.ranks(but=[late, killed]), due_at), [late - (killed < late)])

    def test_the_deadline_names_a_first_rank_that_never_shrinks(self):
        self.promise_deadline(late=2, killed=5)
        self.promise_deadline(late=3, killed=2)

    def test_the_deadline_names_a_new_first_rank_that_never_got_the_error(self):
        self.promise_deadline(late=3, killed=2, stuck=3)

    def kill_during_a_load(self, has_had_an_error):
        library = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "slow.so")
        os.mkfifo(library)

        def program(me):
            me.sums(steps=1)
            for name in "lc_last_error", "lc_comm_failure":
                getattr(lc, name)  # A later look-up would wait for the load too.
            if has_had_an_error:
                lc.lc_barrier(None)
            if me.rank == 3:
                threading.Thread(target=libc.dlopen, args=(library.encode(), os.RTLD_NOW)).start()
            me.sums()

        with Job([2, 2, 2], program) as job:
            job.warm_up()
            with open(library, "wb"):  # The load now waits for its first bytes.
                job.promise_errors(job.ranks(but=[2]), job.kill([2]))

    def test_a_new_first_rank_has_its_error_while_another_thread_loads_a_library(self):
        self.kill_during_a_load(has_had_an_error=True)

    @expected_to_fail
    def test_a_threads_first_error_waits_for_no_load(self):
        self.kill_during_a_load(has_had_an_error=False)

    def test_a_shrink_outlasts_thousands_of_queries_for_a_late_survivor(self):
        survivors, copies = 8, 40
        job = self.shrink_without(0, [1] * (survivors + 1), survivors, copies)
        sleep(20)
        limit = job.go() + 30
        promise(wait_until(lambda: len(job.events("shrunk")) == survivors * copies, limit),
                f"{len(job.events('shrunk'))} shrinks have ended, and {len(job.events('error'))} failed")


if __name__ == "__main__":
    unittest.main()
