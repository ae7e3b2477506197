"""Frozen nodes under ULFM, in programs of sessions, and among spawned ranks."""

import time
import unittest
from pathlib import Path

from current_mpis_test import DEADLINE_S, mpicc, preload
from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import ProgramTest, run
from whole_step_test import FrozenJob

HERE = Path(__file__).parent
ULFM = "--with-ft ulfm --mca async_mpi_finalize 1"


class RareJob(FrozenJob, ProgramTest):
    def command(self, mpi, ranks, nodes, name, options=""):
        program = self.scratch / "rare_uses"
        self.output_of(mpicc(mpi, HERE.parent / "mpi/rare_uses.c", "-o", program))
        return ("env", f"MPIEXEC={prefix(mpi)}/bin/mpiexec", f"MPIEXEC_OPTIONS={options}", HERE.parent / "mpi/launch", mpi,
                ranks, nodes, preload(mpi), program, name)

    def assert_hears_of(self, frozen):
        stopped_at = self.await_stops(frozen)
        (at, _), *_ = self.await_lines("lost", 1)
        self.assertLess(at - stopped_at, 2 * DEADLINE_S)


class RareLosses(RareJob):
    def test_under_ulfm_a_receive_hears_of_a_frozen_node(self):
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_with_a_handler", ULFM))
        self.assert_hears_of(1)

    def test_a_program_with_only_sessions_hears_of_a_frozen_node(self):
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_of_a_session"))
        self.assert_hears_of(1)

    def test_parents_hear_of_the_loss_of_spawned_ranks(self):
        self.start(*self.command("mpich", 2, 1, "lose_spawned_ranks", f"-genv {preload('mpich')}"))
        self.assert_hears_of(2)

    def test_with_a_handler_a_wait_in_a_session_returns_the_error(self):
        for mpi in "openmpi", "mpich":
            with self.subTest(mpi):
                self.start(*self.command(mpi, 3, 3, "wait_in_a_session"))
                self.await_lines("returned .*lost rank 2 ", 2)
                self.doCleanups()
                self.setUp()

    def test_spawned_ranks_may_end_before_their_parents(self):
        for name in "outlive_spawned_ranks", "outlive_disconnected_ranks":
            with self.subTest(name):
                finished = run(*self.command("mpich", 2, 1, name, f"-genv {preload('mpich')}"))
                self.assertEqual(self.output_of(finished).count("went on"), 2)


class OpenLosses(RareJob):
    @expected_to_fail
    def test_under_ulfm_a_shrink_leaves_a_frozen_node_out(self):
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_with_a_handler", ULFM))
        self.await_lines("lost", 2)
        time.sleep(DEADLINE_S)
        promise(any("shrunk" in line for _, line in list(self.lines)), "the shrink waits for the frozen rank")


if __name__ == "__main__":
    unittest.main()
