"""The open bugs of programs that use MPI."""

import subprocess
import time
import unittest
from contextlib import suppress
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run
from whole_step_test import DEADLINE_S, FrozenJob

PATIENCE_TO_FINALIZE_S = 10


class OpenBugs(FrozenJob, ProgramTest):
    mpi = "openmpi"

    @expected_to_fail
    def test_without_a_quorum_a_second_loss_ends_a_call_on_one_nodes_window(self):
        # Ranks 0 and 1 share a node, and the others have one each.
        nodes = "sh", "-c", '[ $LATECOMER_NODE = 1 ] && LATECOMER_NODE=0; exec "$@"', "sh"
        self.freeze(4, 4, "return", "lose_another_in_a_fence", [2, 3], f"FILE={self.scratch}/file",
                    "LATECOMER_WAIT_FOR_STOPPED=0", *nodes)
        self.await_lines("stopping", 3)
        time.sleep(DEADLINE_S)
        promise(any("cannot be interrupted" in line for _, line in list(self.lines)), "the fence went on")

    @expected_to_fail
    def test_a_loss_ends_a_finalize_that_has_outlasted_the_deadline_after_an_error(self):
        self.freeze(3, 3, "return", "finalize_long_after_a_mismatch", [2], "LATECOMER_DEADLINE=0.5s")
        with suppress(subprocess.TimeoutExpired):
            self.job.wait(2 * DEADLINE_S + PATIENCE_TO_FINALIZE_S)
        promise(any("cannot be interrupted" in line for _, line in list(self.lines)), "MPI_Finalize went on")

    @expected_to_fail
    def test_the_survivors_first_sum_on_a_communicator_waits_for_a_late_one(self):
        self.freeze(3, 3, "return", "first_sum,late_first_sum", [2])
        (_, first), *_ = self.await_lines("returned 0|cannot be interrupted", 1)
        promise(first[0] == "returned 0", "the job was ended")

    @expected_to_fail
    def test_the_deadline_holds_in_the_sum_that_sets_a_communicator_up(self):
        # Rank 1 is 4 s late. The stopped rank is no member, and is waited for.
        self.freeze(3, 1, "return", "first_sum,late_first_sum", [2], "LATECOMER_DEADLINE=0.5s")
        (_, first), *_ = self.await_lines("returned 0 .*|cannot be interrupted", 1)
        promise("waited in vain" in first[0], f"the sum outlasted the deadline: {first[0]}")

    def promise_no_success(self, call):
        self.freeze(3, 3, "return", f"{call},{call},nothing", [2])
        (_, first), *_ = self.await_lines("returned .*|cannot be interrupted", 1)
        promise("MPI_SUCCESS" not in first[0], "it succeeded without the lost rank")

    @expected_to_fail
    def test_a_call_that_is_passed_on_succeeds_on_all_ranks_or_none(self):
        self.promise_no_success("gather")

    @expected_to_fail
    def test_a_carried_sum_succeeds_on_all_ranks_or_none(self):
        self.promise_no_success("intercomm_sum")

    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()
