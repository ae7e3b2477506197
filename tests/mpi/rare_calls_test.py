"""The programs of rare_uses.c under the shim."""

import re
import unittest

from current_mpis_test import HERE, launch, mpicc, preload
from programs import ProgramTest


class RareCalls(ProgramTest):
    def play(self, ranks, name, options="", mpi="openmpi"):
        program = self.scratch / "rare_uses"
        self.output_of(mpicc(mpi, HERE / "rare_uses.c", "-o", program))
        return launch(mpi, ranks, 1, preload(mpi), program, name, options=options)

    def test_a_revocation_ends_a_persistent_sum_that_the_revoker_has_freed(self):
        job = self.play(3, "revoke_after_a_free", "--with-ft ulfm --mca async_mpi_finalize 1")
        self.assertEqual(job.stdout.count("shrunk"), 2, job.stderr)

    def test_and_one_that_is_carried_in_several_rounds(self):
        job = self.play(3, "revoke_a_long_persistent_sum", "--with-ft ulfm --mca async_mpi_finalize 1")
        self.assertEqual(job.stdout.count("refused"), 2, job.stderr)

    def test_a_revocation_counts_in_a_job_that_was_started_without_ulfm(self):
        self.assertEqual(self.output_of(self.play(2, "use_a_revoked_communicator")).count("refused"), 2)

    def test_the_shim_offers_no_call_that_mpi_lacks(self):
        self.output_of(self.play(2, "look_for_a_newer_call"))

    def test_a_carried_sum_goes_on_during_mpichs_own_calls(self):
        self.assertEqual(self.output_of(self.play(2, "sum_beside_extensions", mpi="mpich")).count("total 2\n"), 8)

    def test_sums_among_mpichs_threads_are_exact(self):
        self.assertEqual(self.output_of(self.play(2, "sum_among_threads", mpi="mpich")).count("total 2\n"), 8)

    def test_two_threads_may_finalize_the_last_sessions_at_once(self):
        self.assertEqual(self.output_of(self.play(2, "finalize_sessions_in_two_threads")).count("slowed"), 4)

    def test_a_task_of_mpichs_may_look_at_a_sums_request(self):
        self.assertEqual(self.output_of(self.play(2, "sum_beside_a_task", mpi="mpich")).count("total 4\n"), 2)

    def test_a_progress_threads_task_may_look_at_a_request_during_a_long_sum(self):
        self.assertEqual(self.output_of(self.play(2, "sum_beside_a_progress_thread", mpi="mpich")).count("total 8\n"), 2)

    def test_a_program_of_sessions_may_sum_quadruple_numbers(self):
        self.assertEqual(self.output_of(self.play(2, "sum_wide_numbers_in_a_session")).count("total 3\n"), 2)

    def test_holes_do_not_slow_mpi_alloc_mem(self):
        output = self.output_of(self.play(1, "allocate_among_holes"))
        fitting_s, longer_s = map(float, re.findall(r"took (\S+) s", output))
        self.assertLess(longer_s, 5 * fitting_s + 0.1)  # A walk through all holes takes a second or more.

    def test_a_sessions_sum_may_start_on_either_side_of_mpi_finalize(self):
        job = self.play(2, "sum_across_finalize", "-x LATECOMER_MPI_SUMMARY=1")
        self.assertIn("started", self.output_of(job))
        self.assertRegex(job.stderr, "allreduce_init +2 taken")  # The world's, while the session is open.


if __name__ == "__main__":
    unittest.main()
