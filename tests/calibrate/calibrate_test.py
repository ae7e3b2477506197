"""`latecomer calibrate` on real ranks, and the validation script that builds on it."""

import json
import os
import re
import sys
import tomllib
import unittest
from pathlib import Path

from programs import LATECOMER, ProgramTest, run, run_job

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "scripts"))

import netlab  # noqa: E402

CALIBRATE = (LATECOMER, "calibrate", "--seconds", 0.5, "--stall-seconds", 0.3)


class Calibrate(ProgramTest):
    def test_writes_a_machine_file_that_the_simulator_takes(self):
        path = self.scratch / "machine.toml"
        printed = self.output_of(run_job(6, 3, *CALIBRATE, "-o", path))
        self.assertEqual(printed, path.read_text())
        machine = tomllib.loads(printed)
        self.assertEqual(machine["cluster"], {"nodes": 3, "ranks_per_node": 2})
        self.assertNotIn("stack", machine)
        for key, figure in machine["host"].items():
            self.assertGreater(figure, 0, key)
        workload = self.workload("one-late", "--ranks", 6, "--ranks-per-node", 2, "--steps", 2)
        summary = self.summary_of(run(LATECOMER, "sim", workload, "--machine", path, "--json"))
        self.assertEqual(summary["wrong"], 0)

    def test_measures_a_stack_from_which_a_plan_can_be_predicted(self):
        path, out = self.scratch / "machine.toml", self.scratch / "predicted.jsonl"
        printed = self.output_of(run_job(3, 3, *CALIBRATE, "--stack", "-o", path))
        self.assertEqual(len(tomllib.loads(printed)["stack"]["slowdowns"]), 3)
        self.assertRegex(printed, r"\n\[stalls\] .* usually took \d")
        predict = ROOT / "benchmarks/validation/predict.py"
        self.output_of(run(predict, "simulate", ROOT / "benchmarks/plans/step.toml", "--cases", "late",
                           "--set", "ranks=4", "--set", "steps=2", "--machines", 3,
                           "--machine-file", path, "--latecomer", LATECOMER, "--out", out))
        real = json.loads(out.read_text().splitlines()[0])
        real["exposed_us"] *= 2
        older = {**real, "contender": "previous", "exposed_us": 1e9}  # The same command.
        (self.scratch / "runs.jsonl").write_text(f"{json.dumps(real)}\n{json.dumps(older)}")
        self.assertIn("(-50%)", self.output_of(run(predict, "compare", out, self.scratch / "runs.jsonl")))

    def test_counts_only_the_cores_that_the_job_may_use(self):
        one_core = min(os.sched_getaffinity(0))
        printed = self.output_of(run("taskset", "-c", one_core, LATECOMER, "run", "-n", 4,
                                     "--emulate-nodes", 2, "--", *CALIBRATE))
        self.assertEqual(tomllib.loads(printed)["host"]["cores"], 1)

    def test_refuses_a_job_on_one_node(self):
        finished = run(*CALIBRATE)
        self.assertEqual(finished.returncode, 1)
        self.assertIn("two or more", finished.stderr)

    def test_prints_the_figures_even_if_it_cannot_write_them(self):
        finished = run_job(2, 2, *CALIBRATE, "-o", self.scratch / "missing/machine.toml")
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn("cannot write", finished.stderr)
        self.assertIn("link_gbit", finished.stdout)


class ShapedLinks(ProgramTest):
    def setUp(self):
        super().setUp()
        if reason := netlab.why_unavailable():
            self.skipTest(reason)

    def test_finds_the_rate_of_the_links_and_predicts_a_run_from_it(self):
        def validate(verb, *options):
            return self.output_of(run(ROOT / "benchmarks/validation/validate.py", verb, self.scratch,
                                      "--latecomer", LATECOMER, *options))

        validate("measure", "--nodes", 2, "-n", 1, "--mbit", 200, "--steps", 2, "--warmup", 1,
                 "--stall-seconds", 0.3, "--rounds", 1,
                 "--workloads", "calm", "--schedules", "grid")
        # A busy machine can slow the links, but not speed them up.
        gbit = tomllib.loads((self.scratch / "machine.toml").read_text())["fabric"]["link_gbit"]
        self.assertTrue(0.02 < gbit < 0.22, gbit)
        # In so short a probe, one hiccup of a busy machine would pass for a frequent stall.
        machine = self.scratch / "machine.toml"
        machine.write_text(machine.read_text().partition("[stalls]")[0])
        measured = json.loads((self.scratch / "measured.json").read_text())["exposed_us"]
        cell = re.search(r"\| calm \| (\S+) ± 0.0 / (\S+)", validate("predict"))
        real_ms, predicted_ms = map(float, cell.groups())
        self.assertAlmostEqual(real_ms, measured["calm"]["grid"][0] / 1e3, delta=0.06)
        wire_ms = (4 << 20) * 7 / gbit / 1e6  # On so slow a link a double is packed into 7 bytes.
        self.assertTrue(wire_ms < predicted_ms < 2 * wire_ms, (wire_ms, predicted_ms))


if __name__ == "__main__":
    unittest.main()
