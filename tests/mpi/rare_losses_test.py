"""Frozen nodes under ULFM, in programs of sessions, and among spawned ranks."""

import shutil
import subprocess
import time
import unittest
from contextlib import suppress
from pathlib import Path

from current_mpis_test import DEADLINE_S, launch, mpicc, preload
from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import ProgramTest, run
from whole_step_test import FrozenJob

HERE = Path(__file__).parent
ULFM = "--with-ft ulfm --mca async_mpi_finalize 1"


class RareJob(FrozenJob, ProgramTest):
    def command(self, mpi, ranks, nodes, name, options=""):
        program = self.scratch / "rare_uses"
        self.output_of(mpicc(mpi, HERE.parent / "mpi/rare_uses.c", "-rdynamic", "-o", program))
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

    def test_also_if_one_of_those_has_entered_mpi_finalize(self):
        self.start(*self.command("mpich", 2, 1, "lose_spawned_ranks_while_finalizing", f"-genv {preload('mpich')}"))
        self.assert_hears_of(2)

    def test_the_first_sum_on_a_communicator_from_a_group_returns_the_loss_of_a_member(self):
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_before_a_groups_first_sum"))
        self.assert_hears_of(1)
        self.await_lines("returned .*lost rank 2 ", 2)

    def test_with_a_handler_a_call_on_a_file_of_theirs_ends_the_job(self):
        file = f"FILE={self.scratch}/file"
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_of_a_session", f"-x {file}"))
        self.assert_hears_of(1)
        self.start(*self.command("mpich", 2, 1, "lose_spawned_ranks", f"-genv {preload('mpich')} -genv {file}"))
        self.assert_hears_of(2)

    def test_so_it_does_after_a_second_loss(self):
        self.start(*self.command("openmpi", 5, 5, "lose_two_ranks_of_a_session"))
        stopped_at = max(float(found[1]) for _, found in self.await_lines(r"stopping \d+ (\S+)", 2))
        (at, _), *_ = self.await_lines("lost rank 3 .*lost rank 0 .*cannot be interrupted", 1)
        self.assertLess(at - stopped_at, 2 * DEADLINE_S)

    def test_ranks_of_a_session_watch_each_other_after_others_have_left(self):
        self.start(*self.command("openmpi", 3, 3, "leave_a_session_and_lose_a_rank"))
        self.assert_hears_of(1)

    def test_or_while_one_leaves(self):
        self.start(*self.command("openmpi", 4, 4, "leave_a_session_and_lose_a_rank", "-x FREEZE_IN_THE_LOOKOUT=1"))
        self.assert_hears_of(1)

    def test_a_session_is_watched_until_mpi_has_finalized_it(self):
        self.start(*self.command("openmpi", 3, 3, "leave_a_session", "-x STICK_IN_FINALIZE=1"))
        self.assert_hears_of(1)

    def test_a_loss_just_after_the_library_has_started_ends_the_job(self):
        for name in "lose_a_rank_with_a_handler", "gather_in_a_session":
            with self.subTest(name):
                self.start(*self.command("openmpi", 3, 3, name, "-x FREEZE_AFTER_LC_INIT=1"))
                self.assert_hears_of(1)
                self.doCleanups()
                self.setUp()

    def test_if_it_starts_on_only_some_ranks_of_a_session_their_calls_still_match(self):
        self.start(*self.command("openmpi", 3, 3, "gather_in_a_session", "-x FAIL_LC_INIT=1"))
        self.await_lines("failed", 1)
        self.await_lines("total 3", 3)

    def test_ranks_that_leave_during_a_brief_cut_are_not_lost(self):
        if not shutil.which("nft") or run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs nftables and a network namespace")
        # The kernel ends the cut, so a busy machine cannot lengthen it.
        cut = ("nft 'table ip cut { set ports { type inet_service; flags interval, timeout; "
               "elements = { 20000-20099 timeout 380ms }; }; chain in { type filter hook input priority 0; "
               "th sport @ports counter drop; th dport @ports counter drop; }; }'")
        *launcher, program, name = self.command("openmpi", 5, 5, "leave_a_session")
        own_ports = "sh", "-c", 'LATECOMER_PORTS=2${LATECOMER_NODE}000-2${LATECOMER_NODE}099 exec "$@"', "sh"
        job = run("unshare", "--net", "sh", "-c", 'ip link set lo up && "$@" && nft list ruleset', "sh",
                  *launcher, f"CUT={cut}", *own_ports, program, name)
        self.assertRegex(self.output_of(job), "counter packets [1-9]")

    def test_a_probe_hears_of_a_loss_in_the_world_after_that_of_a_spawned_rank(self):
        self.start(*self.command("mpich", 3, 3, "lose_a_child_and_then_a_parent", f"-genv {preload('mpich')}"))
        self.await_stops(2)
        self.await_lines("told again", 2)

    def test_under_ulfm_a_program_of_sessions_outlives_a_rank(self):
        self.start(*self.command("openmpi", 3, 1, "outlive_a_rank_of_a_session", ULFM))
        self.await_lines("total 2", 2)

    def test_under_ulfm_a_shrink_ends_though_a_rank_dies_in_it(self):
        self.start(*self.command("openmpi", 5, 1, "die_during_a_shrink", ULFM))
        self.await_lines("dying", 1)
        self.await_lines("shrunk", 4)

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
    def promise_words(self, words, *command):
        self.start(*command)
        self.await_stops(1)
        time.sleep(2 * DEADLINE_S)
        lines = [line for _, line in list(self.lines)]
        promise(any(words in line for line in lines), f"no rank has said '{words}': {lines}")

    @expected_to_fail
    def test_under_ulfm_a_wait_on_a_copy_needs_no_handler_on_the_world(self):
        self.promise_words("returned", *self.command("openmpi", 3, 3, "wait_on_a_copy", ULFM))

    @expected_to_fail
    def test_a_parents_probe_raises_a_loss_once(self):
        self.start(*self.command("mpich", 3, 3, "probe_beside_a_child", f"-genv {preload('mpich')}"))
        self.await_stops(1)
        self.await_lines("told 1", 1)
        time.sleep(1)
        promise(not any("told 2" in line for _, line in list(self.lines)), "it raised one loss twice")

    @expected_to_fail
    def test_a_task_of_mpichs_may_start_a_collective_during_a_long_sum(self):
        self.start(*self.command("mpich", 2, 1, "sum_beside_a_progress_thread", "-genv TASK_BROADCASTS=1"))
        self.await_lines("started", 2)
        with suppress(subprocess.TimeoutExpired):
            self.job.wait(5)
        promise(self.job.returncode == 0, f"it has not finished: {self.lines}")

    @expected_to_fail
    def test_a_session_without_a_quorum_notices_a_second_loss_on_its_node(self):
        *launcher, program, name = self.command("openmpi", 4, 4, "lose_two_ranks_of_a_session")
        two_nodes = "sh", "-c", '[ $LATECOMER_NODE = 0 ] || LATECOMER_NODE=1; exec "$@"', "sh"
        self.start(*launcher, "LATECOMER_WAIT_FOR_STOPPED=0", *two_nodes, program, name)
        self.await_stops(2)
        time.sleep(2 * DEADLINE_S)
        promise(any("cannot be interrupted" in line for _, line in list(self.lines)), "a call on a file still waits")

    @expected_to_fail
    def test_a_server_hears_of_a_frozen_client(self):
        *_, shim, program, name = self.command("openmpi", 1, 1, "lose_a_connected_rank")
        options = "--allow-run-as-root --oversubscribe --bind-to none --mca btl self,tcp --mca btl_tcp_if_include lo"
        self.promise_words("lost", prefix("openmpi") / "bin/mpiexec", *options.split(), "-n", 1,
                           "env", "LATECOMER_INTERFACE=lo", f"SHIM={shim}", shim, program, name)

    @expected_to_fail
    def test_a_node_that_freezes_late_in_mpi_finalize_is_noticed(self):
        self.promise_words("lost", *self.command("openmpi", 3, 3, "nothing", "-x FREEZE_LATE_IN_FINALIZE=1"))

    @expected_to_fail
    def test_a_node_that_freezes_as_a_sessions_watch_starts_is_noticed(self):
        self.promise_words("lost", *self.command("openmpi", 3, 3, "gather_in_a_session", "-x FREEZE_IN_LC_INIT=1"))

    @expected_to_fail
    def test_persistent_sums_use_up_no_communicators_of_mpichs(self):
        job = run(*self.command("mpich", 2, 1, "make_many_persistent_sums"))
        self.assertRegex(job.stdout, "made|refused")
        promise("made" in job.stdout, job.stdout)

    @expected_to_fail
    def test_under_ulfm_the_deadline_holds_in_a_first_sum(self):
        program = self.scratch / "ulfm"
        self.output_of(mpicc("openmpi", HERE / "ulfm.c", "-o", program))
        job = launch("openmpi", 2, 1, preload("openmpi"), program, "deadline", options=ULFM)
        self.assertIn("finished", job.stdout)
        promise("missed" in job.stdout, "the sum outlasted the deadline")

    @expected_to_fail
    def test_under_ulfm_a_shrink_leaves_a_frozen_node_out(self):
        self.start(*self.command("openmpi", 3, 3, "lose_a_rank_with_a_handler", ULFM))
        self.await_lines("lost", 2)
        time.sleep(DEADLINE_S)
        promise(any("shrunk" in line for _, line in list(self.lines)), "the shrink waits for the frozen rank")


if __name__ == "__main__":
    unittest.main()
