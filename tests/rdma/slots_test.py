"""Long sums from scripts, whose pieces are remote writes into slots. Verbs runs under scripts/rdma-guest."""

import os
import signal
import time
import unittest
from unittest import mock

from fabric_jobs import FabricTest, within
from open_bugs import promise
from programs import BIN, LATECOMER, ProgramTest, run, run_job

PIECES = 32
PIECE_BYTES = 16384


class Slots(ProgramTest):
    TRANSPORT = "libfabric:net"

    def setUp(self):
        super().setUp()
        # With this timeout, a busy machine does not use up the poster's patience.
        self.set(LATECOMER_TRANSPORT=self.TRANSPORT, LATECOMER_TIMEOUT="120")

    def set(self, **variables):
        self.enterContext(mock.patch.dict(os.environ, variables))

    def share_in_slots(self, ranks, nodes, steps, *options):
        """Checks every sum. Each piece goes up from every node but its root, and down to each."""
        paths = self.scratch / "paths"
        self.set(LATECOMER_PATHS=str(paths), LATECOMER_PIECE_BYTES=str(PIECE_BYTES))
        workload = self.workload("few-late", "--ranks", ranks, "--ranks-per-node", 1, "--steps", steps,
                                 "--vector-bytes", PIECES * PIECE_BYTES, *options)
        summary = self.summary_of(run_job(ranks, nodes, LATECOMER, "bench", workload, "--json", "--check", "all",
                                          "--warmup", 0))
        self.assertEqual([summary[key] for key in ("wrong", "inexact", "checked_share")], [0, 0, 1])
        self.log = "".join(file.read_text() for file in paths.rglob("*.csv"))
        return self.log.count(",slot,") / (steps * PIECES * 2 * (nodes - 1))


class Software(Slots):
    def test_pieces_land_in_slots_once_the_nodes_are_linked(self):
        self.set(LATECOMER_ROW_NODES="2")
        self.assertGreater(self.share_in_slots(7, 4, 40), 0.5)
        self.assertGreater(self.log.count(",short slot,"), 40 * 4)

    def test_partials_that_outgrow_their_slots_go_as_frames(self):
        share = self.share_in_slots(6, 2, 40, "--data", "wide")
        self.assertTrue(0.25 < share < 0.9, share)

    def test_second_copies_change_no_sum(self):
        self.set(LATECOMER_TIMEOUT="2")
        self.assertGreater(self.share_in_slots(4, 2, 8, "--time-scale", 300), 0)

    def test_the_calls_of_the_api(self):
        output = self.output_of(run_job(5, 3, BIN.parent / "tests/runtime_test", "--gtest_brief=1",
                                        "--gtest_filter=Collectives.*"))
        self.assertRegex(output, r"PASSED  \] [1-9]")


class Faults(FabricTest):
    timeout_s = 10

    def setUp(self):
        super().setUp()
        self.paths = self.scratch / "paths"
        self.enterContext(mock.patch.dict(os.environ, LATECOMER_PATHS=str(self.paths)))

    def costs_only_time(self, mishap):
        """Rank 1 is a node of its own. By the last sums, its writes land in slots again."""
        job = self.job(3, 3, "sums", 32768, 150, 20, mishap=mishap)
        self.assertTrue(job.await_lines("STRUCK"), job)
        job.promise_ends("ok", 3, seconds=30)
        job.await_end()
        self.assertNotIn("TCP is used", str(job))
        rows = [line.split(",") for file in self.paths.rglob("*.csv") for line in file.read_text().splitlines()]
        header = rows[0]
        taken = [dict(zip(header, row)) for row in rows if "slot" in row]
        promise(any(row["peer"] == "1" and int(row["seq"]) > 150 for row in taken), "slots were given up for good")

    def test_a_changed_bit_costs_only_time(self):
        self.costs_only_time("bit")

    def test_status_names_the_link_of_a_changed_bit(self):
        job = self.job(3, 3, "sums", 32768, 1000000, 20, mishap="bit")

        def senders():
            (found,) = self.summary_of(run(LATECOMER, "status", job.pid(0), "--json"))["jobs"]
            return [link["from"]["node"] for link in found["communicators"][0]["damaged_links"]]

        self.assertTrue(within(30, senders), job)
        self.assertEqual(senders(), [1])

    def test_a_lost_write_costs_only_time(self):
        self.costs_only_time("loss")

    def test_a_reset_costs_only_time(self):
        self.costs_only_time("reset")

    def test_pauses_beyond_the_patience_cost_only_time(self):
        job = self.job(6, 3, "sums", 131072, 60, 0)
        for rank in (0, 3, 4):
            os.kill(job.pid(rank), signal.SIGSTOP)
            time.sleep(0.4)
            os.kill(job.pid(rank), signal.SIGCONT)
            time.sleep(0.02)
        job.promise_ends("ok", 6, seconds=30)

    def test_a_killed_poster_is_blamed(self):
        job = self.job(6, 3, "sums", 131072, 1000000, 0)
        job.await_lines("READY", 6)
        time.sleep(0.3)
        os.kill(job.pid(2), signal.SIGKILL)
        job.promise_ends("blames 2:", 5, seconds=self.timeout_s)

    def test_survivors_sum_after_a_shrink(self):
        self.job(6, 3, "shrink", 200).promise_ends("ok", 5, seconds=20)


class Verbs(Slots):
    TRANSPORT = "libfabric:verbs"

    def test_pieces_land_in_slots_once_the_nodes_are_linked(self):
        self.set(LATECOMER_INTERFACE="rdma0")
        self.assertGreater(self.share_in_slots(4, 3, 12), 0.5)


if __name__ == "__main__":
    unittest.main()
