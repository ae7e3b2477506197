"""A disk or a standard error that stalls holds up no call, and loses nothing."""

import ctypes
import fcntl
import os
import select
import signal
import tempfile
import threading
import unittest
from pathlib import Path
from time import monotonic

from open_bugs import expected_to_fail, promise
from rank import lc, libc
from wired_job import PROMISED_S, SET_UP_S, Job, wait_until


class StalledOutput(unittest.TestCase):
    def test_a_stalled_disk_holds_up_no_call_and_exit_waits_for_its_rows(self):
        def program(me):
            stalls = ctypes.c_int.in_dll(libc, "hook_disk_stalls")
            stalls.value = 1
            me.sums(steps=100)
            me.say("ready")
            me.check(lc.lc_barrier(me.world), me.world) if me.rank == 0 else me.await_go()
            lc.lc_comm_free(me.world)
            me.say("freed")
            threading.Timer(0.3, setattr, (stalls, "value", 0)).start()
            libc.exit(0)

        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with Job([1, 1], program, TRACE=folder, PATHS=folder) as job:
            job.start()
            promise(wait_until(lambda: job.all_have("ready", job.ranks()), monotonic() + 30), "the job stalls")
            killed_at = job.kill([1])
            job.promise_errors([0], killed_at)
            promise(wait_until(lambda: job.events("freed"), monotonic() + PROMISED_S), "lc_comm_free waits")
            os.waitid(os.P_PID, job.pids[0], os.WEXITED | os.WNOWAIT)
        self.assertEqual((folder / "calls-0.csv").read_text().count(",allreduce,8\n"), 100)
        self.assertGreater((folder / "paths-0.csv").read_text().count(",entered,"), 100)

    def test_a_rank_whose_exit_waits_for_the_disk_is_reported_in_time(self):
        def program(me):
            ctypes.c_int.in_dll(libc, "hook_disk_stalls").value = me.rank == 1
            me.sums(steps=100)
            me.say("ready")
            if me.rank == 1:
                me.await_go()
                libc.exit(1)
            me.sums()

        for shape in [2, 1], [1, 1, 1]:
            with Job(shape, program, TRACE=self.enterContext(tempfile.TemporaryDirectory())) as job:
                job.start()
                job.await_set_up(lambda: job.all_have("ready", job.ranks()))
                job.promise_errors([0, 2], job.go())
                self.assertIsNone(os.waitid(os.P_PID, job.pids[1], os.WEXITED | os.WNOWAIT | os.WNOHANG))

    @expected_to_fail
    def test_a_stalled_disk_evicts_no_rank_whose_last_call_is_in_a_librarys_on_exit_handler(self):
        def program(me):
            @ctypes.CFUNCTYPE(None)
            def last_call():
                me.sums(steps=1)
                me.say("done")
                signal.pause()

            me.sums(steps=100)
            me.await_go()
            if me.rank == 1:
                hook = ctypes.c_void_p.in_dll(libc, "hook_after_destructors")
                hook.value = ctypes.cast(last_call, ctypes.c_void_p).value
                stalls = ctypes.c_int.in_dll(libc, "hook_disk_stalls")
                stalls.value = 1
                threading.Timer(PROMISED_S, setattr, (stalls, "value", 0)).start()
                libc.exit(0)
            last_call()

        with Job([1, 1, 1], program, TRACE=self.enterContext(tempfile.TemporaryDirectory())) as job:
            job.warm_up(0.3)
            wait_until(lambda: job.all_have("done", job.ranks()), job.go() + SET_UP_S)
            self.assertTrue(job.all_have("done", job.ranks()), "the job hangs")
            job.promise_no_error(0)

    def test_a_job_that_ends_well_after_a_shrink_waits_for_its_recording(self):
        def program(me):
            me.sums()
            survivors = me.derive(lc.lc_comm_shrink, me.world)
            lc.lc_comm_free(me.world)
            stalls = ctypes.c_int.in_dll(libc, "hook_disk_stalls")
            stalls.value = 1
            threading.Timer(0.5, setattr, (stalls, "value", 0)).start()
            lc.lc_comm_free(survivors)
            me.say("freed", unwritten=stalls.value)

        with Job([1, 1, 1], program, PATHS=self.enterContext(tempfile.TemporaryDirectory())) as job:
            job.warm_up(0)
            job.kill([2])
            self.assertTrue(wait_until(lambda: job.all_have("freed", [0, 1]), monotonic() + SET_UP_S))
            promise(not any(each.unwritten for each in job.events("freed")), "lc_comm_free leaves rows unwritten")

    def test_a_dump_into_a_full_pipe_delays_no_error(self):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        filling = os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))

        def program(me):
            os.dup2(writer, 2)
            me.sums()

        with Job([1, 1], program, DUMP=1) as job:
            job.warm_up(0)
            job.promise_errors([0], job.kill([1]))
            os.read(reader, filling)
            self.assertTrue(select.select([reader], [], [], SET_UP_S)[0])
            self.assertIn(b"communicator", os.read(reader, filling))


if __name__ == "__main__":
    unittest.main()
