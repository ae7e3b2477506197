"""A run of very many steps works, or is refused before it has taken all memory."""

import unittest

from programs import LATECOMER, ProgramTest, run

LIMIT_BYTES = 512 << 20


def limited(*arguments):
    return run("prlimit", f"--as={LIMIT_BYTES}", f"--fsize={LIMIT_BYTES}", "--core=0", LATECOMER, *arguments)


class LongRuns(ProgramTest):
    def test_a_workload_of_millions_of_steps_repeats_its_bursts(self):
        self.assertIn("2400000 late arrivals", self.output_of(limited("workload", "karsvik", self.scratch, "--steps", 2_400_000)))
        period_us = float((self.scratch / "workload.toml").read_text().split("burst_period_us =")[1])
        last_us = float(self.output_of(run("tail", "-1", self.scratch / "bursts.csv")).split(",")[0])
        self.assertAlmostEqual(last_us, period_us, delta=1000)

    def test_one_whose_lateness_cannot_fit_is_refused(self):
        for source in "diffuse", self.workload("diffuse", "--steps", 2):
            self.assertIn("there is memory for", limited("workload", source, self.scratch / "long", "--steps", 2_400_000).stderr)

    def test_so_is_a_sweep_of_a_billion_steps(self):
        refusal = limited("sweep", "karsvik", "--machine", "karsvik", "--ranks", 16, "-j", 1, "--steps", 10**9).stderr
        self.assertIn("0.5 GiB are available", refusal)


if __name__ == "__main__":
    unittest.main()
