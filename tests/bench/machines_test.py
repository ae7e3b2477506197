"""The scripts for many machines, on a few network namespaces."""

import json
import math
import re
import sys
import unittest
from pathlib import Path
from types import SimpleNamespace

from programs import BIN, ProgramTest, run

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / folder) for folder in ("benchmarks", "scripts", "tests/faults")]

import check_machines  # noqa: E402
import netlab  # noqa: E402
from campaign import plan, results  # noqa: E402
from clocks import Clock  # noqa: E402


class Bookkeeping(unittest.TestCase):
    def test_a_search_takes_the_best_of_each_axis_but_no_wrong_result_and_no_noise(self):
        step = plan.read([ROOT / "benchmarks/plans/step.toml"], [])
        trials = plan.runs(step, SimpleNamespace(cases=["calm"], only=["fixed"], tune="all",
                                                 machines=4))
        times = {"halving": 50, "doubling": 70, "binomial": 1, "unpaced": 99, "16K pieces": 80}

        def outcome(trial):
            names = [setting.name for setting in trial.settings]
            return {"exposed_us": min(times.get(name, 100) for name in names),
                    "wrong": int("binomial" in names)}

        self.assertEqual(results.winners(trials, list(map(outcome, trials))),
                         'cases.calm.contenders.fixed.settings = ["halving", "16K pieces"]\n')

    def test_silences_time_a_fault_from_outside(self):
        def log(machine, *silences):
            return {"machine": machine, "stopped": 300, "faults": {}, "silences": silences}

        logs = [log(0, {"from": 3, "last_sent": 100.0}, {"from": 1, "last_sent": 201, "end": 210}),
                log(1, {"from": 2, "last_sent": 204, "end": 211}),
                log(2, {"from": 3, "last_sent": 100.5}, {"from": 1, "last_sent": 190, "end": 190.5})]
        faults, others = check_machines.all_faults(logs, [
            {"kind": "kill", "nodes": [3], "about": 110}, {"kind": "cut", "nodes": [1], "about": 220}])
        self.assertEqual([(each["start"], each["in_effect"], each["end"]) for each in faults.values()],
                         [(100.5, 100.55, math.inf), (201, 204.05, 211)])
        self.assertEqual([each["last_sent"] for each in others], [190])

    def test_a_clock_is_corrected_by_its_most_certain_reading(self):
        clock = Clock([(100, 0.06, 0.001), (105, 0.2, 0.15), (200, 0.07, 0.002)])
        self.assertEqual([clock.corrected(105), clock.corrected(190)], [105.06, 190.07])
        self.assertAlmostEqual(clock.worst_error_s, 0.003)


class Rehearsal(ProgramTest):
    def play(self, script, plan_file, settings, *options):
        if reason := netlab.why_unavailable():
            self.skipTest(reason)
        (self.scratch / "current").symlink_to(BIN.parent)
        self.output_of(run(ROOT / "benchmarks/rehearse.py", 2, "--", ROOT / script, ROOT / plan_file,
                           "--builds", self.scratch, "--set", "env.LATECOMER_TIMEOUT='60'",
                           *(word for each in settings for word in ("--set", each)), *options))

    def test_the_machines_stay_in_step_after_a_run_that_hangs(self):
        out = self.scratch / "runs.jsonl"
        self.play("benchmarks/machines.py", "benchmarks/plans/step.toml",
                  ["repeats=1", "steps=2", "ranks=3", "vector_bytes=80000",
                   "contenders.slow={kind='latecomer', compute_us=1e7, limit_s=0.1}"],
                  "--cases", "calm", "--only", "slow", "latecomer", "--out", out)
        slow, sound = map(json.loads, out.read_text().splitlines())
        self.assertEqual((slow["failed_machines"], slow["complaint"]), (2, "out of time"))
        self.assertEqual([sound[key] for key in ("failed_machines", "wrong", "ranks", "nodes")],
                         [0, 0, 3, 2])

    def test_the_table_of_a_watched_run_shows_who_waited_for_a_late_rank(self):
        folders = [self.scratch / str(machine) for machine in range(2)]
        for folder in folders:
            folder.mkdir()
            limits = dict.fromkeys(["read_s", "write_s", "swap_s", "swap_cpu_s", "clock_offset_s", "clock_error_s"], 0)
            (folder / "limits.json").write_text(json.dumps(limits))
        self.play("benchmarks/machines.py", "benchmarks/plans/step.toml",
                  ["repeats=1", "steps=2", "vector_bytes=80000", "late_us=5e5", "contenders.latecomer.warmup=1"],
                  "--cases", "late", "--only", "latecomer", "--out", self.scratch / "runs", "--watch", self.scratch / "{}")
        (seen,) = folders[0].glob("*.xz")
        tables = self.output_of(run(ROOT / "benchmarks/where_time_goes.py", seen.name.removesuffix(".json.xz"), *folders))
        (halo_ms,) = re.findall(r"^\| halo \| ([\d,]+)", tables, re.MULTILINE)
        self.assertGreater(int(halo_ms.replace(",", "")), 400)
        self.assertIn("2 steps on 2 machines", tables)

    def test_a_missing_archive_is_a_violation(self):
        self.play("tests/faults/play_machines.py", "tests/faults/plans/faults.toml",
                  ["sequence=[]", "lead_in_s=0", "ranks=3", "client=['--vector-bytes', 8000]"],
                  "--peers", "10.0.0.1", "10.0.0.2", "--out", self.scratch / "{}.tar.xz")
        check = ROOT / "tests/faults/check_machines.py", self.scratch
        self.assertGreater(self.summary_of(run(*check, "?.tar.xz"))["successes"], 0)
        self.assertIn("rank 2 left no history", run(*check, "0.tar.xz").stdout)


if __name__ == "__main__":
    unittest.main()
