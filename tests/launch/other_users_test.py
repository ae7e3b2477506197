"""What another user of the machine can do to root's commands."""

import ctypes
import os
import select
import subprocess
import unittest

from programs import LATECOMER, ProgramTest, run

IN_ACCESS = 1
NOBODY = 65534


class OtherUsers(ProgramTest):
    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_status_reads_their_files_only_when_asked_for_their_job(self):
        forged = os.memfd_create("latecomer-comm")
        os.ftruncate(forged, 1 << 20)
        os.fchown(forged, NOBODY, NOBODY)
        holder = subprocess.Popen(["sleep", "1000"], user=NOBODY, pass_fds=[forged], cwd="/")
        self.addCleanup(holder.wait)
        self.addCleanup(holder.kill)
        os.close(forged)
        libc = ctypes.CDLL(None)
        reads = libc.inotify_init()
        self.addCleanup(os.close, reads)
        if libc.inotify_add_watch(reads, f"/proc/{holder.pid}/fd/{forged}".encode(), IN_ACCESS) < 0:
            self.skipTest("cannot watch another user's file")

        def is_read_by(*arguments):
            run(LATECOMER, "status", *arguments)
            return bool(select.select([reads], [], [], 0)[0])

        self.assertFalse(is_read_by())
        self.assertFalse(is_read_by(1 << 30))
        self.assertTrue(is_read_by(holder.pid))


if __name__ == "__main__":
    unittest.main()
