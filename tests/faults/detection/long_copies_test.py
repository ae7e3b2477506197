"""A loss that comes while a survivor is copying out a result."""

import ctypes
import mmap
import os
import unittest

from open_bugs import expected_to_fail
from rank import Block, lc
from wired_job import Job, wait_until


def pass_halo_to_rank_0(me, length):
    me.sums(steps=3)
    pages = mmap.mmap(-1, length, mmap.MAP_PRIVATE)
    pages.madvise(mmap.MADV_NOHUGEPAGE)
    block = ctypes.byref(Block(1 - me.rank, ctypes.addressof(ctypes.c_char.from_buffer(pages)), length))
    sends, receives = ctypes.c_size_t(me.rank), ctypes.c_size_t(1 - me.rank)
    if me.check(lc.lc_halo(me.world, block, sends, block, receives), me.world):
        me.say("halo")
        me.sums()


class LongCopies(unittest.TestCase):
    @expected_to_fail
    def test_a_kill_while_a_halo_is_copied_out_is_reported_in_time(self):
        if os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE < 8 << 30:
            self.skipTest("needs 8 GiB")
        # A quarter of the usual timeout needs a quarter of the memory.
        with Job([2], lambda me: pass_halo_to_rank_0(me, 2 << 30), TIMEOUT="0.5s") as job:
            job.start()
            job.await_set_up(lambda: job.all_have("halo", [1]))
            killed_at = job.kill([1])
            self.assertTrue(wait_until(lambda: job.all_have("error", [0]), killed_at + 200), "the job hangs")
            job.promise_errors([0], killed_at, within_s=0.5)


if __name__ == "__main__":
    unittest.main()
