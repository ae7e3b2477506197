"""Open bugs: a run of very many steps must work, or be refused before it has taken all memory."""

import re
import unittest

from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest, run

LIMIT_BYTES = 512 << 20


class LongRuns(ProgramTest):
    def promise_memory_lasts(self, *arguments):
        errors = run("timeout", "--signal=KILL", 10, "prlimit", f"--as={LIMIT_BYTES}", f"--fsize={LIMIT_BYTES}",
                     "--core=0", LATECOMER, *arguments).stderr
        promise(not re.search("bad_alloc|out of memory", errors), errors)

    @expected_to_fail
    def test_a_workload_of_millions_of_steps_does_not_use_up_memory(self):
        self.promise_memory_lasts("workload", "karsvik", self.scratch / "long", "--steps", 2_400_000)

    @expected_to_fail
    def test_a_sweep_of_a_billion_steps_does_not_use_up_memory(self):
        self.promise_memory_lasts("sweep", "karsvik", "--machine", "karsvik", "--ranks", 16, "-j", 1, "--steps", 10**9)


if __name__ == "__main__":
    unittest.main()
