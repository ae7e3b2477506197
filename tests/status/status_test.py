"""`latecomer status` and LATECOMER_SUMMARY, on real jobs with planted lateness."""

import json
import os
import re
import shutil
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

from programs import BIN, LATECOMER, ProgramTest, run, run_job

LAGGARD = BIN.parent / "tests" / "laggard"
ONE_NODE = BIN.parent / "tests" / "one_node_status"
SHIM = BIN.parent / "lib" / "liblatecomer-openmpi.so"
STEPS = 6
LATE_S = 0.5
LATENESS = ("--steps", STEPS, "--late-ms", int(1000 * LATE_S), "--late")


class StatusTest(ProgramTest):
    def hold(self, ranks, nodes, held, *options, working=None):
        """Starts a job, and returns once the `held` ranks are keeping out of its last allreduce."""
        release = self.scratch / "release"
        argv = [LATECOMER, "run", "-n", ranks, "--emulate-nodes", nodes, "--", LAGGARD, *options,
                "--held", *held, "--until", release]
        job = self.enterContext(subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE,
                                                 stdin=subprocess.DEVNULL, text=True))
        # Being looked at must not have harmed it.
        self.addCleanup(lambda: self.assertEqual(job.wait(120), 0))
        self.addCleanup(release.touch)
        lines = [job.stdout.readline().split()[-2:] for _ in range(working or ranks)]
        job.pids = {int(rank): int(pid) for rank, pid in lines}
        return job

    def communicators(self, pid, seen_by=None):
        """With `seen_by`, as if that process's node were the only one on the machine."""
        argv = (ONE_NODE, seen_by) if seen_by else (LATECOMER, "status", pid, "--json")
        (job,) = self.summary_of(run(*argv))["jobs"]
        return job["communicators"]

    def when_waiting_for(self, job, ranks, size, seen_by=None):
        """The report of the communicator of `size` ranks, once it names just `ranks`."""
        limit = time.monotonic() + 60
        while True:
            (report,) = [some for some in self.communicators(job.pid, seen_by) if some["ranks"] == size]
            absent = [who["rank"] for who in (report["waiting"] or {}).get("absent", [])]
            if absent == ranks or time.monotonic() > limit:
                self.assertEqual(absent, ranks)
                return report
            time.sleep(0.05)

    def assert_costs_planted_time(self, row, report):
        # A busy machine delays the other ranks too, so the lower bound is loose. The upper one
        # grows with the delays, and counting each of a step's three collectives would break it.
        self.assertGreater(row["total_s"], STEPS * LATE_S / 2)
        self.assertLessEqual(row["total_s"], report["waited_s"])
        self.assertLess(report["waited_s"], 1.5 * report["age_s"])


class Lateness(StatusTest):
    def late_rank_is_named(self, nodes, late=3):
        report = self.when_waiting_for(self.hold(6, nodes, [0], *LATENESS, late), [0], 6)
        self.assertEqual(report["late_ranks"][0]["rank"], late)
        self.assertGreaterEqual(report["late_ranks"][0]["times"], STEPS / 2)
        self.assert_costs_planted_time(report["late_ranks"][0], report)
        return report

    def test_on_one_node(self):
        report = self.late_rank_is_named(1)
        self.assertEqual(report["late_hosts"], [])
        self.assertGreater(report["mechanisms"]["early-folds"], 0)

    def test_on_several_nodes(self):
        report = self.late_rank_is_named(3)
        self.assertEqual(report["late_hosts"][0]["node"], 1)
        (plan,) = report["plans"]
        self.assertEqual(plan["bytes"], 160_000)
        self.assertTrue(plan["one_node_late"])
        self.assertGreater(plan["piece_bytes"], 0)
        self.assertIsNone(plan["straggler"])
        self.assertIn((1, "late"), [(row["node"], row["reason"]) for row in report["relieved"]])

    def late_rank_is_named_with_scripts(self, scripts, late):
        with mock.patch.dict(os.environ, LATECOMER_SCRIPTS=scripts):
            report = self.late_rank_is_named(3, late)
        self.assertEqual(report["late_hosts"][0]["node"], late // 2)
        (plan,) = report["plans"]
        self.assertEqual(plan["bytes"], 160_000)
        self.assertTrue(plan["one_node_late"])
        self.assertEqual(report["relieved"], [])  # Scripts do not step round anybody.

    def test_with_scripts_whose_reports_wait_on_the_late_witness(self):
        self.late_rank_is_named_with_scripts("short,long", 0)

    def test_with_scripts_beside_operations_that_have_none(self):
        self.late_rank_is_named_with_scripts("long", 3)

    def test_also_if_the_others_reports_wait_for_the_late_rank_to_read_them(self):
        job = self.hold(2, 2, [0], "--brief", "--steps", 500, "--late-ms", 2, "--late", 0)
        late = self.when_waiting_for(job, [0], 2)["late_ranks"][0]
        self.assertEqual(late["rank"], 0)
        self.assertGreater(late["total_s"], 0.5)

    def test_a_disabled_mechanism_is_not_used(self):
        with mock.patch.dict(os.environ, LATECOMER_DISABLE="early-folds"):
            self.assertEqual(self.late_rank_is_named(1)["mechanisms"]["early-folds"], 0)

    def test_a_node_that_is_always_last_is_said_to_be_the_root(self):
        job = self.hold(6, 3, [0], "--steps", 24, "--local", "--late-ms", 80, "--late", 3)
        (plan,) = self.when_waiting_for(job, [0], 6)["plans"]
        self.assertEqual(plan["straggler"]["node"], 1)
        self.assertRegex(self.output_of(run(LATECOMER, "status", job.pid)), "node 1 (is|was) the root")

    def test_a_slow_host_is_blamed_rather_than_its_ranks(self):
        report = self.when_waiting_for(self.hold(6, 3, [0], *LATENESS, 4, 5), [0], 6)
        host = report["late_hosts"][0]
        self.assertEqual(host["node"], 2)
        self.assert_costs_planted_time(host, report)
        ranks_s = sum(row["total_s"] for row in report["late_ranks"] if row["rank"] >= 4)
        self.assertLess(ranks_s, host["total_s"] / 2)


class Stuck(StatusTest):
    def test_the_call_and_the_absent_ranks_are_named(self):
        job = self.hold(6, 3, [1, 4])
        waiting = self.when_waiting_for(job, [1, 4], 6)["waiting"]
        self.assertEqual(waiting["call"], "allreduce(1 x float64, sum)")
        self.assertEqual([who["pid"] for who in waiting["absent"]], [job.pids[1], job.pids[4]])
        self.assertRegex(self.output_of(run(LATECOMER, "status", job.pid)),
                         rf"waiting for 2 ranks\n +rank 1 on \S+, pid {job.pids[1]}\n")

    def test_every_node_learns_of_absent_ranks_on_other_machines(self):
        job = self.hold(19, 19, [5, 18], "--steps", 1)
        for rank in (0, 17, 18):  # The tree's root, a leaf two levels down, and an absent one.
            waiting = self.when_waiting_for(job, [5, 18], 19, seen_by=job.pids[rank])["waiting"]
            self.assertTrue(waiting["complete"])
            self.assertIsNone(waiting["absent"][0]["pid"])

    def test_a_job_that_computes_waits_for_nobody(self):
        (report,) = self.communicators(self.hold(2, 1, [0, 1], "--steps", 4).pid)
        self.assertIsNone(report["waiting"])
        self.assertEqual(report["operations"], 1 + 3 * 4)

    def test_a_shrunk_communicator_replaces_the_failed_one(self):
        job = self.hold(4, 1, [2], "--lose-last", working=3)
        self.assertFalse(self.when_waiting_for(job, [2], 3)["failed"])
        self.assertEqual(sorted(some["ranks"] for some in self.communicators(job.pid)), [3, 4])

    def test_and_is_found_after_that_one_has_been_freed(self):
        job = self.hold(4, 1, [2], "--lose-last", "--free-failed", working=3)
        self.assertEqual(sorted(some["ranks"] for some in self.communicators(job.pid)), [3, 4])


class StuckInMpi(StatusTest):
    @unittest.skipUnless(SHIM.exists() and shutil.which("mpicc.openmpi"), "needs Open MPI")
    def test_a_rank_that_others_await_in_mpi_is_named(self):
        program = self.scratch / "stuck_ring"
        self.output_of(run("mpicc.openmpi", Path(__file__).with_name("stuck_ring.c"), "-o", program))
        # With one turn, ranks 0 and 1 get through the ring and enter the sum, and only rank 3 waits in MPI.
        for turns, call, absent in (10, "MPI's own calls", [2]), (1, "allreduce", [2, 3]):
            release = self.scratch / f"release-{turns}"
            argv = [LATECOMER, "run", "-n", 4, "--emulate-nodes", 2, "--", "env", f"LD_PRELOAD={SHIM}",
                    "OMPI_MCA_btl_tcp_if_include=lo", program, release, turns]
            with subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stdin=subprocess.DEVNULL) as job:
                try:
                    job.stdout.readline()
                    limit, seen = time.monotonic() + 60, None
                    wanted = (True, [(rank, rank != 2) for rank in absent])
                    while seen != wanted and time.monotonic() < limit:
                        (world,) = [some for some in self.communicators(job.pid) if int(some["id"], 16) == 1]
                        seen = (waiting := world["waiting"]) and (
                            waiting["call"].startswith(call), [(who["rank"], who["waits_in_mpi"]) for who in waiting["absent"]])
                finally:
                    release.touch()
            self.assertEqual((job.returncode, seen), (0, wanted))


class Finding(StatusTest):
    def test_jobs_are_found_and_told_apart(self):
        small, large = self.hold(2, 1, [0]), self.hold(3, 3, [0])
        found = {job["pid"]: job["ranks"]
                 for job in self.summary_of(run(LATECOMER, "status", "--json"))["jobs"]}
        self.assertEqual(found[small.pids[0]], 2)
        self.assertEqual([found[pid] for pid in large.pids.values() if pid in found], [3])
        self.assertEqual(self.communicators(small.pids[1])[0]["ranks"], 2)

    def test_a_process_that_is_in_no_job(self):
        finished = run(LATECOMER, "status", os.getpid())
        self.assertEqual(finished.returncode, 1)
        self.assertIn("found no job", finished.stderr)


class Summary(StatusTest):
    def test_is_printed_once_and_only_on_request(self):
        self.assertEqual(run_job(4, 2, LAGGARD).stderr, "")
        with mock.patch.dict(os.environ, LATECOMER_SUMMARY="1"):
            finished = run_job(4, 2, LAGGARD, *LATENESS, 3)
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("summary of a job of 4 ranks"), 1)
        self.assertEqual(re.search(r"all other ranks.*\n +rank (\d)", finished.stderr)[1], "3")

    def test_calls_only_a_failed_communicator_failed(self):
        """On one core, the other node has often left before rank 0 looks."""
        job = ("env", "LATECOMER_SUMMARY=1", "taskset", "-c", max(os.sched_getaffinity(0)), LATECOMER, "run", "-n", 2,
               "--bind", "none", "--emulate-nodes", 2, "--", LAGGARD, "--steps", 0)
        for _ in range(15):
            finished = run(*job)
            self.assertIn("summary of a job", finished.stderr)
            self.assertNotIn("FAILED", finished.stderr)
        with mock.patch.dict(os.environ, LATECOMER_SUMMARY="1"):
            self.assertIn("FAILED", run_job(3, 1, LAGGARD, "--lose-last").stderr)


if __name__ == "__main__":
    unittest.main()
