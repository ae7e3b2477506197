"""The open bugs that rare_uses.c meets under the shim."""

import re
import unittest
from pathlib import Path

from current_mpis_test import DEADLINE_S, mpicc, preload
from open_bugs import expected_to_fail, promise
from prefixes import prefix
from scenes import Scene, comes_true

HERE = Path(__file__).parent
ULFM = "--with-ft ulfm --mca async_mpi_finalize 1"


class RareUse(Scene):
    def job(self, mpi, ranks, nodes, name, options=""):
        program = self.scratch / "rare_uses"
        self.output_of(mpicc(mpi, HERE / "rare_uses.c", "-o", program))
        return ("env", f"MPIEXEC={prefix(mpi)}/bin/mpiexec", f"MPIEXEC_OPTIONS={options}", HERE.parent / "mpi/launch", mpi,
                ranks, nodes, preload(mpi), program, name)


class RareLosses(RareUse):
    def promise_output(self, text):
        promise(comes_true(lambda: text in self.output(), 2 * DEADLINE_S), f"ranks still wait after {2 * DEADLINE_S} s")

    @expected_to_fail
    def test_a_revocation_ends_a_persistent_sum_that_the_revoker_has_freed(self):
        self.start(*self.job("openmpi", 3, 1, "revoke_after_a_free", ULFM))
        self.await_output("revoked")
        self.promise_output("shrunk")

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


class RareCalls(RareUse):
    def promise_success(self, name):
        code = self.play(*self.job("openmpi", 2, 1, name))
        self.await_output("started")
        promise(code == 0, self.output())

    @expected_to_fail
    def test_the_shim_offers_no_call_that_mpi_lacks(self):
        self.promise_success("look_for_a_newer_call")

    @expected_to_fail
    def test_a_sessions_sum_may_start_on_either_side_of_mpi_finalize(self):
        self.promise_success("sum_across_finalize")

    @expected_to_fail
    def test_holes_do_not_slow_mpi_alloc_mem(self):
        self.play(*self.job("openmpi", 1, 1, "allocate_among_holes"))
        self.await_output("took", 2)
        fitting_s, longer_s = map(float, re.findall(r"took (\S+) s", self.output()))
        promise(longer_s < 5 * fitting_s, f"blocks that fit no hole took {longer_s} s, and others {fitting_s} s")


if __name__ == "__main__":
    unittest.main()
