"""What the shim does for the parts of a step that stay with MPI: errors, and who is late."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
import unittest
from contextlib import suppress
from pathlib import Path

from programs import BIN, ProgramTest, run

LAUNCH = Path(__file__).with_name("launch")
DEADLINE_S = 2
PATIENCE_TO_FINALIZE_S = 10
POINT_TO_POINT = "recv,ssend,sendrecv,probe,mprobe", "wait,waitall,waitany,waitsome,test"


class FrozenJob:
    def freeze(self, ranks, nodes, handler, calls, victims, *settings, within=()):
        """Starts a job, and returns when its victims stopped. Its lines gather in self.lines, timed."""
        self.start(*within, LAUNCH, self.mpi, ranks, nodes, *settings, BIN.parent / "tests" / f"blocked_{self.mpi}",
                   handler, calls, *victims)
        return self.await_stops(len(victims))

    def start(self, *argv):
        self.job = subprocess.Popen(list(map(str, argv)), stdin=subprocess.DEVNULL, text=True,
                                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.lines = []
        reader = threading.Thread(
            target=lambda: self.lines.extend((time.monotonic(), line) for line in self.job.stdout))
        reader.start()
        self.addCleanup(self.end, self.job, self.lines, reader)

    def await_stops(self, count):
        return min(float(found[2]) for _, found in self.await_lines(r"stopping (\d+) (\S+)", count))

    @staticmethod
    def end(job, lines, reader):
        job.terminate()
        for _, line in list(lines):
            with suppress(ProcessLookupError):
                if line.startswith("stopping"):
                    os.kill(int(line.split()[1]), signal.SIGKILL)
        job.wait(60)
        reader.join()
        job.stdout.close()

    def await_lines(self, pattern, count):
        limit = time.monotonic() + 60
        while True:
            found = [(at, match) for at, line in list(self.lines) if (match := re.search(pattern, line))]
            if len(found) >= count:
                return found
            self.assertLess(time.monotonic(), limit, self.lines)
            time.sleep(0.02)


class Errors(FrozenJob):
    def assert_job_ends(self, stopped_at, named):
        (at, _), *_ = self.await_lines(f"latecomer: .*lost {named}", 1)
        self.assertLess(at - stopped_at, DEADLINE_S)
        self.assertNotEqual(self.job.wait(60), 0)
        self.assertFalse([line for _, line in self.lines if line.startswith("returned")])

    def test_by_default_the_job_ends(self):
        stopped_at = self.freeze(3, 1, "fatal", "waitall", [1], "LATECOMER_WAIT_FOR_STOPPED=0")
        self.assert_job_ends(stopped_at, "rank 1 ")

    def test_a_frozen_node_needs_no_setting(self):
        stopped_at = self.freeze(5, 3, "fatal", "recv,recv,scatter,finalize", [1, 4])
        self.assert_job_ends(stopped_at, "rank 1 .*rank 4 ")

    def test_a_node_that_is_cut_off_needs_no_setting(self):
        if not shutil.which("nft") or run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs nftables and a network namespace")
        own_ports = ("sh", "-c", 'LATECOMER_PORTS=2${LATECOMER_NODE}000-2${LATECOMER_NODE}099 exec "$@"', "sh")
        # Rank 5 is waited for, since rank 2 can see that it has only been stopped.
        self.freeze(6, 3, "return", "waitall", [5], *own_ports,
                    within=("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"))
        time.sleep(DEADLINE_S)
        self.assertFalse([line for _, line in self.lines if line.startswith("returned")])
        self.output_of(run("nsenter", "--net", "--target", self.job.pid, "nft",
                           "table ip cut { chain out { type filter hook input priority 0; "
                           "th sport 22000-22099 drop; th dport 22000-22099 drop; }; }"))
        cut_at = time.monotonic()
        for _, found in self.await_lines(r"returned (\d) (\S+) (.*)", 5):
            self.assertRegex(found[3], "lost" if found[1] == "2" else "lost rank 2 .*rank 5 ")
            self.assertLess(float(found[2]) - cut_at, DEADLINE_S)

    def test_with_a_handler_every_call_returns_the_error(self):
        for calls in POINT_TO_POINT:
            stopped_at = self.freeze(6, 2, "return", calls, [5], "LATECOMER_WAIT_FOR_STOPPED=0")
            for _, found in self.await_lines(r"returned \d (\S+) (.*)", 5):
                self.assertIn("lost rank 5 ", found[2])
                self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)
            self.doCleanups()

    def test_a_collective_that_cannot_return_ends_the_job(self):
        self.assert_job_ends(self.freeze(3, 3, "return", "scatter,scatter,nothing", [2]), "rank 2 .*cannot be interrupted")

    def test_even_while_another_threads_calls_do_return(self):
        self.assert_job_ends(self.freeze(3, 3, "return", "scatter_with_threads,nothing", [2]), "rank 2 ")

    def test_a_sum_among_survivors_does_not_keep_a_wait_from_the_error(self):
        stopped_at = self.freeze(3, 3, "return", "waitall_with_own_sum,recv", [2])
        (_, found), = self.await_lines(r"returned 0 (\S+) .*lost rank 2 ", 1)
        self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_the_first_sum_on_a_communicator_returns_the_loss_of_a_member(self):
        for calls in "first_sum_of_all", "first_sum_of_a_copy", "long_double_sum":
            with self.subTest(calls):
                stopped_at = self.freeze(3, 3, "return", calls, [2])
                for _, found in self.await_lines(r"returned \d (\S+) .*lost rank 2 ", 2):
                    self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)
                (_, victim), = self.await_lines(r"stopping (\d+)", 1)
                os.kill(int(victim[1]), signal.SIGCONT)
                (_, found), = self.await_lines(r"returned 2 .*", 1)
                self.assertIn("latecomer: ", found[0])
                self.doCleanups()

    def test_no_blocking_carried_sum_succeeds_beside_a_lost_rank(self):
        """That is the root, a root with a bystander, and another rank of a sender's own group."""
        for calls in "intercomm_sum,intercomm_sum", "sum_of_a_pair,nothing", "root_of_a_pair,sum_of_a_pair":
            with self.subTest(calls):
                self.assert_job_ends(self.freeze(3, 3, "return", f"{calls},nothing", [2]), "rank 2 .*cannot be interrupted")

    def test_nor_does_a_nonblocking_one_even_if_that_rank_had_begun_it(self):
        for call in "long_double_isum", "begun_isum", "begun_persistent_isum":
            with self.subTest(call):
                stopped_at = self.freeze(3, 3, "return", call, [2])
                for _, found in self.await_lines(r"returned [01] (\S+) (.*)", 2):
                    self.assertIn("lost rank 2 ", found[2])
                    self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)
                self.doCleanups()

    def test_one_that_loses_a_rank_within_mpis_barrier_fails_on_all_beyond_doubt(self):
        for call in "closing_isum", "closing_persistent_isum":
            with self.subTest(call):
                self.freeze(3, 3, "return", call, [2])
                for _, found in self.await_lines("returned [01] .*", 2):
                    self.assertIn("lost rank 2 ", found[0])
                    self.assertNotIn("in doubt", found[0])
                self.doCleanups()

    def test_a_reduce_to_a_group_of_several_fails_in_doubt_beside_its_lost_root(self):
        for calls in "nonblocking_sum_of_a_pair,bystander", "persistent_sum_of_a_pair":
            with self.subTest(calls):
                self.freeze(3, 3, "return", calls, [2])
                (_, found), = self.await_lines("returned 0 .*", 1)
                self.assertRegex(found[0], "in doubt.*lost rank 2 ")
                self.doCleanups()

    def test_the_survivors_first_sum_on_a_communicator_waits_for_a_late_one(self):
        self.freeze(3, 3, "return", "first_sum,late_first_sum", [2])
        for _, found in self.await_lines("returned [01] .*", 2):
            self.assertRegex(found[0], "MPI_SUCCESS|No MPI error")

    def test_the_deadline_holds_in_the_sum_that_sets_a_communicator_up(self):
        # Rank 1 is 4 s late. The stopped rank is no member, and is waited for.
        self.freeze(3, 1, "return", "first_sum,late_first_sum", [2], "LATECOMER_DEADLINE=0.5s")
        for _, found in self.await_lines("returned [01] .*", 2):
            self.assertIn("waited in vain for rank 1", found[0])

    def test_a_loss_is_noticed_after_the_world_has_had_a_mismatch(self):
        stopped_at = self.freeze(3, 3, "return", "recv_after_a_mismatch", [2])
        for _, found in self.await_lines(r"returned \d (\S+) .*lost rank 2 ", 2):
            self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_an_error_that_is_no_loss_sets_no_limit_to_finalizing(self):
        """The summary is printed only if the alarm, which would end the job after 10 s, has not sounded."""
        for call, *settings in ("save_after_a_deadline", "LATECOMER_DEADLINE=0.5s"), ("save_after_a_sum_of_its_own",):
            finished = run(LAUNCH, self.mpi, 2, 2, "LATECOMER_MPI_SUMMARY=1", *settings,
                           BIN.parent / "tests" / f"blocked_{self.mpi}", "return", call, -1)
            self.assertIn("saved", self.output_of(finished))
            self.assertIn("counted over all 2 ranks", finished.stderr)

    def test_a_job_finalizes_though_a_rank_has_skipped_the_sum_that_sets_a_communicator_up(self):
        finished = run(LAUNCH, self.mpi, 2, 2, "LATECOMER_DEADLINE=2s", BIN.parent / "tests" / f"blocked_{self.mpi}",
                       "fatal", "skipped_first_sum", -1)
        self.assertIn("gave up", self.output_of(finished))

    def test_loops_over_a_probe_or_a_test_beside_a_sum_return_the_error(self):
        stopped_at = self.freeze(3, 3, "return", "testall,iprobe", [2])
        for _, found in self.await_lines(r"returned \d (\S+) (.*)", 2):
            self.assertIn("lost rank 2 ", found[2])
            self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_a_loop_over_one_sided_calls_returns_the_error(self):
        stopped_at = self.freeze(3, 3, "return", "fetch,wait,nothing", [2])
        (_, found), = self.await_lines(r"returned 0 (\S+) .*lost rank 2 ", 1)
        self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_and_so_does_a_loop_that_waits_for_a_partition(self):
        calls = "parrived" if self.mpi == "mpich" else "iprobe"  # Open MPI 4 has no partitions.
        stopped_at = self.freeze(3, 3, "return", f"{calls},nothing,nothing", [2])
        (_, found), = self.await_lines(r"returned 0 (\S+) .*lost rank 2 ", 1)
        self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_one_sided_calls_return_it_in_time_without_a_quorum(self):
        stopped_at = self.freeze(3, 3, "return", "fetch,nothing,nothing", [1, 2])
        (_, found), = self.await_lines(r"returned 0 (\S+) ", 1)
        self.assertLess(float(found[1]) - stopped_at, DEADLINE_S)

    def test_one_that_only_waits_for_its_core_is_not_taken_for_stuck(self):
        self.freeze(3, 3, "return", "starved_fetch,nothing,nothing", [2])
        self.await_lines(r"returned 0 .*lost rank 2 ", 1)

    def test_a_loop_over_a_test_hears_of_the_loss_again(self):
        self.freeze(3, 3, "return", "test_again,wait", [2])
        (_, again), = self.await_lines(r"returned 0 (\S+) .*lost rank 2 ", 1)
        (_, told), = self.await_lines(r"told (\S+)", 1)
        self.assertLess(float(again[1]) - float(told[1]), DEADLINE_S)

    def latest_stop(self, count):
        return max(float(found[1]) for _, found in self.await_lines(r"stopping \d+ (\S+)", count))

    def test_a_loop_over_a_probe_hears_of_each_further_loss(self):
        self.freeze(5, 5, "return", "lose_another_and_a_third", [2])
        for _, found in self.await_lines(r"returned \d (\S+) (.*)", 2):
            self.assertRegex(found[2], "lost rank 3 .*lost rank 1 ")
            self.assertLess(float(found[1]) - self.latest_stop(3), DEADLINE_S)

    def test_without_a_quorum_it_has_the_first_error_again(self):
        self.freeze(4, 4, "return", "lose_another", [2, 3])
        (_, found), = self.await_lines(r"returned 0 (\S+) .*lost", 1)
        self.assertLess(float(found[1]) - self.latest_stop(3), DEADLINE_S)

    def test_a_second_loss_ends_a_call_on_the_survivors_window(self):
        self.freeze(4, 4, "return", "lose_another_in_a_fence", [2], f"FILE={self.scratch}/file")
        self.assert_job_ends(self.latest_stop(2), "rank 1 .*cannot be interrupted")

    def test_without_a_quorum_a_second_loss_ends_a_call_on_one_nodes_window(self):
        # Ranks 0 and 1 share a node, and the others have one each.
        nodes = "sh", "-c", '[ $LATECOMER_NODE = 1 ] && LATECOMER_NODE=0; exec "$@"', "sh"
        self.freeze(4, 4, "return", "lose_another_in_a_fence", [2, 3], f"FILE={self.scratch}/file",
                    "LATECOMER_WAIT_FOR_STOPPED=0", *nodes)
        self.assert_job_ends(self.latest_stop(3), "rank 1 .*cannot be interrupted")

    def test_other_calls_that_cannot_return_end_the_job(self):
        for call in "intercomm_create", "intercomm_merge", "fence", "file":
            with self.subTest(call):
                # A launcher may wake the victim as it ends the job, so that one must not join in.
                stopped_at = self.freeze(3, 3, "return", f"{call},{call},nothing", [2], f"FILE={self.scratch}/file",
                                         "LATECOMER_MPI_CALLS=all")
                self.assert_job_ends(stopped_at, "rank 2 .*cannot be interrupted")

    def test_survivors_may_wait_for_each_other_on_their_own_file_and_window(self):
        file = Path(self.scratch) / "file"
        self.freeze(3, 3, "return", "checkpoint", [2], f"FILE={file}")
        self.await_lines(r"returned [01] ", 2)
        self.assertEqual(file.read_text(), "ab")


class Guide:
    def play(self, nodes, move, late_ms, steps, *settings):
        shim = f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-{self.mpi}.so"
        program = BIN / f"example-mpi-md-loop-{self.mpi}"
        linked = b"liblatecomer" in program.read_bytes()
        finished = run(LAUNCH, self.mpi, 4, nodes, *[shim] * (not linked), *settings, program, move,
                       late_ms, steps)
        return re.search(r"final state (\S+),", self.output_of(finished))[1], finished.stderr

    def test_the_moves_change_no_bit(self):
        self.assertEqual(len({self.play(move + 1, move, 0, 5)[0] for move in range(3)}), 1)

    def test_the_summary_names_the_rank_behind_the_halo_and_what_would_help(self):
        for nodes, move in (1, 0), (2, 0), (1, 1):
            _, summary = self.play(nodes, move, 150, 5, "LATECOMER_SUMMARY=1")
            rank, share = re.search(r"all other ranks.*\n +rank (\d).* ([\d.]+)%", summary).groups()
            self.assertEqual(rank, "3", summary)
            self.assertGreater(float(share), 20, summary)
            self.assertIn("Advice: rank 3 causes most", summary)
            self.assertEqual("Advice: a small blocking call" in summary, move == 0, summary)


class OpenMpiErrors(Errors, ProgramTest):
    mpi = "openmpi"

    def test_a_loss_ends_a_finalize_that_has_outlasted_the_deadline_after_an_error(self):
        stopped_at = self.freeze(3, 3, "return", "finalize_long_after_a_mismatch", [2], "LATECOMER_DEADLINE=0.5s")
        (at, _), *_ = self.await_lines("lost rank 2 .*cannot be interrupted", 1)
        self.assertLess(at - stopped_at, 2 * DEADLINE_S + PATIENCE_TO_FINALIZE_S)

    def test_survivors_do_not_end_while_they_wait_in_the_launcher(self):
        """Now and then, that hangs the launcher of Open MPI 4."""
        healthy = run(LAUNCH, self.mpi, 2, 2, BIN.parent / "tests" / "blocked_openmpi", "return",
                      "save_after_a_sum_of_its_own", -1)
        self.assertIn("waiting in the launcher", healthy.stderr)
        self.freeze(3, 3, "return", "finalize", [2])
        self.await_lines("lost rank 2 .*cannot be interrupted", 1)
        self.assertNotEqual(self.job.wait(60), 0)
        self.assertFalse([line for _, line in self.lines if "waiting in the launcher" in line])

    def test_a_call_that_a_handler_has_jumped_out_of_is_not_watched_any_more(self):
        self.freeze(3, 3, "return", "recv_after_a_jump", [2])
        self.await_lines(r"returned [01] .*lost rank 2 ", 2)
        with self.assertRaises(subprocess.TimeoutExpired):
            self.job.wait(DEADLINE_S)

    def test_the_thread_that_follows_the_survivors_does_not_outrank_the_program(self):
        """If it did, a busy machine would leave the program no core on which to have its error."""
        self.freeze(3, 3, "return", "recv", [2])
        self.await_lines("returned", 2)
        threads = self.output_of(run("ps", "-L", "-o", "comm,class,nice", "--ppid", self.job.pid))
        own = self.output_of(run("ps", "-o", "class=,nice=", "-p", os.getpid())).split()
        self.assertEqual(re.findall(r"lc-survivors +(\w+) +(\S+)", threads), [tuple(own)] * 2)

    def test_survivors_finalize_if_open_mpi_is_told_to_wait_for_nobody(self):
        self.freeze(3, 3, "return", "finalize_and_say_so", [2], "OMPI_MCA_async_mpi_finalize=1")
        self.await_lines("finalized", 2)

    def test_the_deadline_holds_beyond_the_communicators_that_can_be_set_up(self):
        self.freeze(3, 1, "return", "first_sum_in_a_crowd,late_first_sum", [2], "LATECOMER_DEADLINE=2s")
        for _, found in self.await_lines("returned [01] .*", 2):
            self.assertIn("waited in vain for rank 1", found[0])

    # Debian's MPICH cannot connect jobs.
    def test_a_meeting_with_another_job_that_cannot_return_ends_the_job(self):
        stopped_at = self.freeze(3, 3, "return", "accept,accept,nothing", [2])
        self.assert_job_ends(stopped_at, "rank 2 .*cannot be interrupted")


class MpichErrors(Errors, ProgramTest):
    mpi = "mpich"


# CTest points these two at the current MPIs.
class CurrentOpenMpiErrors(Errors, ProgramTest):
    mpi = "openmpi"


class CurrentMpichErrors(MpichErrors):
    pass


class OpenMpiGuide(Guide, ProgramTest):
    mpi = "openmpi"


class MpichGuide(Guide, ProgramTest):
    mpi = "mpich"


if __name__ == "__main__":
    unittest.main()
