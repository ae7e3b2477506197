"""The open bugs that rare_uses.c meets under the shim."""

import unittest
from pathlib import Path

from current_mpis_test import DEADLINE_S, mpicc, preload
from open_bugs import expected_to_fail, promise
from prefixes import prefix
from scenes import Scene, comes_true

HERE = Path(__file__).parent
ULFM = "--with-ft ulfm --mca async_mpi_finalize 1"


class RareLosses(Scene):
    def job(self, mpi, ranks, nodes, name, options=""):
        program = self.scratch / "rare_uses"
        self.output_of(mpicc(mpi, HERE.parent / "mpi/rare_uses.c", "-o", program))
        return ("env", f"MPIEXEC={prefix(mpi)}/bin/mpiexec", f"MPIEXEC_OPTIONS={options}", HERE.parent / "mpi/launch", mpi,
                ranks, nodes, preload(mpi), program, name)

    def promise_output(self, text):
        promise(comes_true(lambda: text in self.output(), 2 * DEADLINE_S), f"ranks still wait after {2 * DEADLINE_S} s")

    @expected_to_fail
    def test_under_ulfm_a_receive_hears_of_a_frozen_node(self):
        self.start(*self.job("openmpi", 3, 3, "lose_a_rank_with_a_handler", ULFM))
        self.await_output("frozen")
        self.promise_output("lost")

    @expected_to_fail
    def test_a_program_with_only_sessions_hears_of_a_frozen_node(self):
        self.start(*self.job("openmpi", 3, 3, "lose_a_rank_of_a_session"))
        self.await_output("frozen")
        self.promise_output("lost")

    @expected_to_fail
    def test_parents_hear_of_the_loss_of_spawned_ranks(self):
        self.start(*self.job("mpich", 2, 1, "lose_spawned_ranks", f"-genv {preload('mpich')}"))
        self.await_output("frozen", 2)
        self.promise_output("lost")


if __name__ == "__main__":
    unittest.main()
