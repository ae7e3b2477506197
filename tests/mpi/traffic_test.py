"""What the summary and a recording say of the traffic that stays with MPI."""

import re
import unittest
from pathlib import Path

from programs import BIN, LATECOMER, ProgramTest, run

# Of traffic.c.
STEPS = 401


class Traffic:
    def play(self, doubles, *settings):
        finished = run(Path(__file__).with_name("launch"), self.mpi, 2, 2, *settings,
                       BIN.parent / f"tests/traffic_{self.mpi}", doubles)
        self.output_of(finished)
        return finished.stderr

    def test_the_summary_has_each_routes_share_of_time_and_bytes(self):
        summary = self.play(STEPS * 125, "LATECOMER_MPI_SUMMARY=1")
        rows = re.findall(r"^latecomer: +([\d.]+)% +([\d.]+)%  (?:passed on: )?(\w+)", summary, re.MULTILINE)
        self.assertEqual({name: float(share) for _, share, name in rows},
                         {"taken": 50, "collectives": 10, "other": 10, "sends": 30}, summary)
        self.assertIn("had 8.0 MB", summary)
        times = {name: float(share) for share, _, name in rows}
        self.assertAlmostEqual(sum(times.values()), 100, delta=0.03)
        self.assertGreater(times["sends"], times["taken"])

    def predict(self, doubles):
        trace, workload = self.scratch / "trace", self.scratch / "workload"
        self.play(doubles, f"LATECOMER_TRACE={trace}")
        made = run(LATECOMER, "workload", trace, workload, "--ranks", 8)
        played = run(LATECOMER, "sim", workload, "--machine", "karsvik", "-w", 0, "--json")
        return made.stderr, played.stderr, self.summary_of(played)

    def test_a_recording_without_most_of_the_traffic_says_so_in_place_of_the_hours(self):
        *warnings, summary = self.predict(125)
        for warning in warnings:
            self.assertIn("leaves out 99.80% of the program's bytes", warning)
        self.assertAlmostEqual(summary["left_out_share"], 500 / 501)
        self.assertNotIn("run_hours", summary)

    def test_one_with_most_of_it_does_not(self):
        *warnings, summary = self.predict(70_000)
        self.assertEqual(warnings, ["", ""])
        self.assertIn("run_hours", summary)


class OpenMpiTraffic(Traffic, ProgramTest):
    mpi = "openmpi"


class MpichTraffic(Traffic, ProgramTest):
    mpi = "mpich"


if __name__ == "__main__":
    unittest.main()
