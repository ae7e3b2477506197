"""Open bugs: a refusal, an error or a summary names the wrong cause, or none."""

import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

IN_PYTHON = ("env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1")
# Rank 0 frees as a C program does.
OF_TWO_LANGUAGES = """
import ctypes, os, sys, time
if os.environ["RANK"] == "0":
    lc, world = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
    sys.exit(lc.lc_init(None, ctypes.byref(world)) or lc.lc_barrier(world) or time.sleep(0.5) or lc.lc_comm_free(world))
import latecomer
latecomer.init().barrier()
"""


class Messages(Scene):
    @expected_to_fail
    def test_ranks_that_differ_in_their_scripts_are_told_of_that_setting(self):
        code = self.play(LATECOMER, "run", "-n", 2, "--emulate-nodes", 2, "--", "sh", "-c",
                         '[ $RANK = 0 ] || export LATECOMER_SCRIPTS=long; exec "$0"', BIN / "example-allreduce")
        promise(code == 0 or "LATECOMER_SCRIPTS" in self.output(), self.output())

    @expected_to_fail
    def test_the_simulator_plays_or_refuses_a_fault_under_mpis_schedule(self):
        workload = self.workload("calm", "--ranks", 65, "--ranks-per-node", 2, "--steps", 3)
        for at_us in 300, 600, 1200, 1821, 2400, 2900:
            played = run("prlimit", "--core=0", LATECOMER, "sim", workload, "--machine", "karsvik", "-w", 1, "--mpi",
                         "--fault", f"pause:3@{at_us}+3000000")
            promise(played.returncode >= 0, f"it aborts: {played.stderr}")

    @expected_to_fail
    def test_a_job_of_c_and_python_that_ends_well_is_not_summed_up_as_failed(self):
        self.play_well(*IN_PYTHON, "LATECOMER_SUMMARY=1", LATECOMER, "run", "-n", 2, "--emulate-nodes", 2, "--",
                       sys.executable, "-B", "-c", OF_TWO_LANGUAGES, BIN.parent / "lib/liblatecomer.so")
        promise("FAILED" not in self.output(), self.output())


if __name__ == "__main__":
    unittest.main()
