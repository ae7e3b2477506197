"""Makes run records, for the tests of what is drawn from them."""

import json
from pathlib import Path

from programs import LATECOMER, ProgramTest, run

KARSVIK = Path(__file__).parents[2] / "machines/karsvik.toml"


class RunsTest(ProgramTest):
    def simulated(self, name, *options):
        """64 ranks, of which one is late in each step, under bursts that never pause for long."""
        workload = self.workload("karsvik", "--ranks", 64, "--steps", 5, "--burst-gap-us", 300)
        path = self.scratch / f"{name}.json"
        self.output_of(run(LATECOMER, "sim", workload, "--machine", KARSVIK, "--record", path, *options))
        return path

    def measured(self, name, *options, paths=True):
        """Six ranks on three nodes. Rank 4 is half a second late in step 1 of 3."""
        workload = self.workload("calm", "--ranks", 6, "--ranks-per-node", 2, "--steps", 3,
                                 "--vector-bytes", "64K")
        (workload / "late.csv").write_text("step,rank,late_us\n1,4,500000\n")
        path = self.scratch / f"{name}.json"
        settings = [f"LATECOMER_PATHS={self.scratch / 'paths'}"] if paths else []
        self.output_of(run("env", *settings, LATECOMER, "run", "-n", 6, "--emulate-nodes", 3, "--",
                           LATECOMER, "bench", workload, "-w", 1, "--record", path, *options))
        return path


def read(path):
    return json.loads(path.read_text())


def rows(table):
    return [dict(zip(table, values)) for values in zip(*table.values())]
