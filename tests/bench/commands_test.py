"""The benchmark programs and scripts, end to end on real ranks."""

import csv
import json
import re
import select
import shutil
import socket
import sys
import threading
import time
import unittest
from pathlib import Path

from prefixes import prefix
from programs import BIN, LATECOMER, ProgramTest, run, run_job

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "scripts"))

import netlab  # noqa: E402
import shaped_lab  # noqa: E402

SMALL = ("--ranks", 5, "--steps", 6, "--vector-bytes", 300_008, "--halo-bytes", 1001)


class Bench(ProgramTest):
    def bench(self, workload, *options):
        return self.summary_of(
            run_job(5, 3, LATECOMER, "bench", workload, "--json", "--check", "all", *options))

    def test_is_exact_with_any_buffers_order_and_data(self):
        for buffers, order, data in (("shared", "overlapped", "forces"),
                                     ("shared", "blocking", "wide"),
                                     ("private", "overlapped", "cancelling"),
                                     ("private", "blocking", "sparse"),
                                     ("shared", "overlapped", "owned")):
            summary = self.bench(self.workload("few-late", *SMALL, "--data", data),
                                 "--buffers", buffers, "--order", order)
            expected = {"buffers": buffers, "order": order, "data": data, "nodes": 3, "wrong": 0,
                        "inexact": 0, "checked_share": 1}
            self.assertEqual({key: summary[key] for key in expected}, expected)

    def test_plays_mpi_buffers_and_a_vector_in_parts(self):
        workload = self.workload("few-late", *SMALL)
        for buffers, parts in ("shared-input", 1), ("in-place", 1), ("in-place", 3), ("shared", 4), ("private", 2):
            summary = self.bench(workload, "--buffers", buffers, "--parts", parts)
            expected = {"buffers": buffers, "parts": parts, "wrong": 0, "inexact": 0, "checked_share": 1}
            self.assertEqual({key: summary[key] for key in expected}, expected)

    def test_local_completion_is_exact_and_does_fixed_work(self):
        workload = self.workload("few-late", *SMALL)
        for buffers, order in ("shared", "overlapped"), ("private", "blocking"):
            summary = self.bench(workload, "--completion", "local", "--buffers", buffers,
                                 "--order", order)
            expected = {"completion": "local", "compute": "work", "wrong": 0, "checked_share": 1}
            self.assertEqual({key: summary[key] for key in expected}, expected)

    def test_baselines_are_right_within_rounding_but_not_exact(self):
        workload = self.workload("one-late", *SMALL)
        for baseline in ("binomial", "doubling", "halving", "grid"):
            summary = self.bench(workload, "--baseline", baseline)
            self.assertEqual(summary["wrong"], 0, baseline)
            self.assertGreater(summary["inexact"], 0, baseline)

    def test_the_agreed_grid_is_exact(self):
        summary = self.bench(self.workload("same-late", *SMALL), "--baseline", "grid-agreed")
        self.assertEqual((summary["wrong"], summary["inexact"]), (0, 0))

    def test_plays_a_resized_recording_without_halo_or_vector(self):
        summary = self.bench(self.workload(ROOT / "workloads/lammps-ewald", "--ranks", 5,
                                           "--steps", 3, "--vector-bytes", 0))
        self.assertEqual((summary["workload"], summary["wrong"]), ("lammps-ewald", 0))
        self.assertGreater(summary["mean_step_us"], 3266)

    def test_names_the_line_of_a_malformed_workload_once(self):
        workload = self.workload("calm", *SMALL)
        (workload / "late.csv").write_text("step,rank,late_us\n0,5,1\n")
        finished = run_job(5, 2, LATECOMER, "bench", workload)
        self.assertNotEqual(finished.returncode, 0)
        self.assertEqual(finished.stderr.count("late.csv:2: rank"), 1)

    def test_sweeps_in_rows_that_start_with_size_and_latency(self):
        output = self.output_of(
            run_job(3, 2, LATECOMER, "bench", "--sweep", "-e", "32K", "-f", 64, "-n", 3))
        self.assertEqual(re.findall(r"^(\d+) +\d+\.\d+ .* 0$", output, re.M), ["8", "512", "32768"])

    def test_sweeps_every_other_collective(self):
        header = (ROOT / "include/latecomer/latecomer.h").read_text()
        names = set(re.findall(r"lc_i(\w+)\(lc_comm\* comm,[^;]*lc_request\*\* request", header))
        self.assertIn("alltoallv", names)
        for name in names - {"allreduce", "allreduce_shared", "halo_tagged"}:
            output = self.output_of(run_job(3, 2, LATECOMER, "bench", "--sweep", "--collective", name, "-e", "32K",
                                            "-f", 64, "-n", 3, "-w", 0, "--late-us", 100))
            self.assertEqual(re.findall(r"^(\d+) +\d+\.\d+ .* 0$", output, re.M), ["8", "512", "32768"], name)


class Demo(ProgramTest):
    def demo(self, programs):
        return self.output_of(run(ROOT / "scripts/demo.py", "--bin", programs, "--out", self.scratch / "demo",
                                  "--steps", 2, "--rounds", 1))

    def test_shows_the_step_the_bits_the_loss_and_the_report(self):
        output = self.demo(BIN)
        self.assertRegex(output, r"\nLatecomer .* ms .* ms .*exact")
        if (BIN / "bench-openmpi").exists():
            self.assertRegex(output, r"\nOpen MPI, blocking .* ms .* ms .*rounded")
        plain, exact = zip(*re.findall(r"^(\d\.\d+)  (\d\.\d+) ", output, re.M))
        self.assertGreater(len(set(plain)), 2)
        self.assertEqual(exact, exact[:1] * 5)
        self.assertEqual(sorted(re.findall(r"s: rank (\d) .*? lost rank 3 ", " ".join(output.split()))), ["0", "1", "2"])
        self.assertIn("3 ranks went on", output)
        kept, relieved = map(float, re.search(r"its share +(\S+) ms\n.* (\S+) ms +node \d+ relieved: slow link",
                                              output).groups())
        self.assertLess(relieved, 0.8 * kept)
        self.assertTrue(Path(re.search(r"file://(.*)", output)[1]).exists())

    def test_does_without_mpi(self):
        for name in "latecomer", "example-same-bits", "example-lost-rank":
            (self.scratch / name).symlink_to(BIN / name)
        self.assertRegex(self.demo(self.scratch), r"(?s)Open MPI was not found.*\nfixed schedule .* ms")


class Peers(ProgramTest):
    def check(self, name, launcher, variants):
        program = BIN / f"bench-{name}"
        if not program.exists() or not shutil.which(launcher[0]):
            self.skipTest(f"{name} is not installed")
        workload = self.workload("one-late", *SMALL)
        for variant in variants:
            summary = self.summary_of(run(*launcher, program, workload, "--json", "-w", 1, *variant))
            self.assertEqual((summary["schedule"], summary["wrong"]), (name, 0), variant)

    MPI_VARIANTS = ([], ["--order", "blocking", "--in-place"])

    def test_open_mpi(self):
        self.check("openmpi", ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe",
                               "--bind-to", "none", "-n", 5], self.MPI_VARIANTS)

    def test_mpich(self):
        self.check("mpich", ["mpirun.mpich", "-n", 5], self.MPI_VARIANTS)

    def test_gloo(self):
        self.check("gloo", [LATECOMER, "run", "-n", 5, "--"], [[], ["--algorithm", "ring"]])


class CurrentPeers(ProgramTest):
    def test_each_gives_right_results_on_namespaces(self):
        if reason := netlab.why_unavailable():
            self.skipTest(reason)
        prefix("openmpi"), prefix("mpich")
        runs = self.scratch / "runs.json"
        done = run(ROOT / "benchmarks/compare.py", "fast", "--build", BIN.parent, "--ranks", 2,
                   "--nodes", 2, "--workloads", "one-late", "--time-scale", 1, "--steps", 2,
                   "--repeats", 1, "--blocking", "--only", "private", "UCC", "MPICH", "--json", runs)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual({(each["contender"], each.get("nodes"), each.get("wrong"))
                          for each in json.loads(runs.read_text())},
                         {(name, 2, 0) for name in ("Latecomer, --buffers private --order blocking",
                                                    "UCC", "MPICH 5")}, done.stderr)


class ShapedLinks(ProgramTest):
    def setUp(self):
        super().setUp()
        if reason := netlab.why_unavailable():
            self.skipTest(reason)

    def test_no_step_is_faster_than_the_wire(self):
        workload = self.workload("calm", "--ranks", 4, "--steps", 3, "--vector-bytes", 1_000_000)
        summary = self.summary_of(run(
            ROOT / "scripts/shaped_lab.py", "--launcher", LATECOMER, "--nodes", 2, "--mbit", 100,
            "--", LATECOMER, "bench", workload, "--json", "-w", 1))
        self.assertEqual((summary["nodes"], summary["wrong"]), (2, 0))
        self.assertGreater(summary["mean_step_us"], 75_000)

    def test_pieces_are_packed_for_a_slow_link_and_come_out_exact(self):
        workload = self.workload("calm", "--ranks", 3, "--steps", 10, "--vector-bytes", 1_200_008)
        summary = self.summary_of(run(
            ROOT / "scripts/shaped_lab.py", "--launcher", LATECOMER, "--nodes", 3, "-n", 1,
            "--mbit", 400, "--", "env", f"LATECOMER_PATHS={self.scratch}",
            "LATECOMER_PIECE_BYTES=32768", LATECOMER, "bench", workload, "--json", "-w", 0,
            "--check", "all"))
        self.assertEqual((summary["wrong"], summary["inexact"], summary["checked_share"]), (0, 0, 1))
        with open(self.scratch / "paths-0.csv") as paths:
            rows = list(csv.DictReader(paths))
        for topic in ("sent_contribution", "received_result"):
            shares = {round(int(row["bytes"]) / 32768, 2) for row in rows if row["what"] == topic}
            self.assertLessEqual({1, 0.88}, shares, "plain until the link is known, then packed")

    def test_a_path_that_stalls_for_longer_than_the_timeout_is_bypassed(self):
        workload = self.workload("calm", "--ranks", 8, "--steps", 150, "--vector-bytes", 1_200_008)
        with shaped_lab.ShapedLab(4, mbit=400) as lab:
            def stall():
                time.sleep(3.5)
                cut = lab.cut([1], [2])
                time.sleep(2.5)
                lab.heal(cut)

            staller = threading.Thread(target=stall)
            staller.start()
            status = lab.run_job(2, [LATECOMER, "bench", workload, "--check", "all"],
                                 LATECOMER, {"LATECOMER_PIECE_BYTES": "32768"}, timeout_s=120)
            self.assertFalse(staller.is_alive(), "the job must outlast the stall")
            staller.join()
        self.assertEqual(status, 0)

    def test_damaged_frames_are_sent_again_and_their_link_is_named(self):
        workload = self.workload("calm", "--ranks", 3, "--steps", 50, "--vector-bytes", 1_200_008)
        errors = self.scratch / "errors"
        with shaped_lab.ShapedLab(3, mbit=2000) as lab, open(errors, "w") as stream:
            lab.filter(2, f"ip saddr {lab.nodes[1].address} ip protocol tcp ip length > 2000"
                          " numgen inc mod 50 == 0 @th,8000,8 set 0x5a")
            status = lab.run_job(1, [LATECOMER, "bench", workload, "--check", "all"], LATECOMER,
                                 {"LATECOMER_SUMMARY": "1"}, timeout_s=120, stderr=stream)
        self.assertEqual(status, 0)
        links = re.findall(r"Damaged frames from .*node (\d).* to .*node (\d)", errors.read_text())
        self.assertEqual(set(links), {("1", "2")})

    def test_paths_that_open_slowly_are_no_fault_if_allowed_for(self):
        # A few nodes would need no allowance, since relays take their data round the closed paths.
        workload = self.workload("calm", "--ranks", 20, "--steps", 3, "--vector-bytes", 300_008)
        with shaped_lab.ShapedLab(20, mbit=400) as lab:
            cold = lab.open_paths_slowly(setup_ms=2500)
            self.assertGreater(self.seconds_to_open(lab.outsider, lab.workers[0]), 2.4)
            status = lab.run_job(1, [LATECOMER, "bench", workload, "--check", "all"], LATECOMER,
                                 {"LATECOMER_PIECE_BYTES": "32768", "LATECOMER_PATH_SETUP": "15"},
                                 timeout_s=120)
            held_up = lab.held_up_paths(cold)
        self.assertEqual(status, 0)
        # Start-up opens only the paths to and from the first node. Each other met more closed ones.
        others = range(1, 20)
        self.assertEqual({sender for sender, receiver in held_up if receiver in others} - {0}, set(others))

    def seconds_to_open(self, sender, receiver):
        def bound_socket():
            udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            udp.bind(("", 9))
            return udp

        with sender.call(bound_socket) as out, receiver.call(bound_socket) as into:
            start = time.monotonic()
            while not select.select([into], [], [], 0.02)[0]:
                self.assertLess(time.monotonic() - start, 60)
                out.sendto(b"open?", (receiver.address, 9))
            return time.monotonic() - start

    def test_a_burst_loads_both_directions_of_one_link_at_its_share(self):
        (self.scratch / "bursts.csv").write_text("start_us,duration_us,node,share\n0,1e5,1,0.5\n")

        def carried_bytes(node):
            counters = re.search(rf"{netlab.INTERFACE}:(.*)", node.run("cat", "/proc/net/dev"))[1]
            return [int(counters.split()[column]) for column in (0, 8)]

        with shaped_lab.ShapedLab(2, mbit=80) as lab:
            start = time.monotonic()
            with lab.bursts(self.scratch):
                while min(carried_bytes(lab.workers[1])) < 2e6:
                    self.assertLess(time.monotonic() - start, 60)
            self.assertGreater(time.monotonic() - start, 0.38)
            self.assertLess(max(carried_bytes(lab.workers[0])), 1e5)


if __name__ == "__main__":
    unittest.main()
