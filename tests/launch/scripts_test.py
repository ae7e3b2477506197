"""Ranks that are scripts."""

import ctypes.util
import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

MISMATCH = "at another stage"

# As mpi4py does.
LOADS_MPI = """
import ctypes, ctypes.util, sys
mpi, ours, world = ctypes.CDLL(ctypes.util.find_library("mpich")), ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
if "start" in sys.argv:
    mpi.MPI_Init(None, None)
status = ours.lc_init(None, ctypes.byref(world)) or ours.lc_comm_free(world)
if "start" in sys.argv:
    mpi.MPI_Finalize()
sys.exit(status)
"""


class Script(ProgramTest):
    def play(self, script, *options, ranks=2, restarts=1):
        """`$0` is the program `stages`. `first` says that the rank has not been restarted."""
        first = 'first() { [ $LATECOMER_RESTART_COUNT = 0 ]; }\n'
        return run("env", "-C", self.scratch, LATECOMER, "run", "-n", ranks, "--emulate-nodes", ranks,
                   "--max-restarts", restarts, *options, "--", "bash", "-c", first + script, BIN.parent / "tests/stages")


class Stages(Script):
    def assert_refused(self, script, sums):
        job = self.play(script)
        self.assertEqual(job.stdout.split(), sums, job.stderr)
        self.assertEqual(job.stderr.count(MISMATCH), 2, job.stderr)

    def test_a_restarted_scripts_first_program_does_not_join_the_second(self):
        self.assert_refused('first && export CRASH=10; "$0" 1 && "$0" 10; [ $? != 137 ]', ["2"])

    def test_nor_if_they_have_the_same_command(self):
        self.assert_refused(
            'LATECOMER_STAGE=a "$0" 1 && { first && export CRASH=1; LATECOMER_STAGE=b "$0" 1; }; [ $? != 137 ]', ["2"])

    def test_nor_does_a_programs_first_lc_init_join_its_second(self):
        self.assert_refused('first && export CRASH=10; "$0" 1 10; [ $? != 137 ]', ["2"])

    def test_a_script_that_goes_on_does_not_join_the_program_before(self):
        self.assert_refused('CRASH=1 "$0" 1; [ $RANK = 0 ] || "$0" 10; true', [])

    def test_nor_do_the_programs_after_that_error_join(self):
        job = self.play('CRASH=1 "$0" 1; "$0" 10; [ $RANK = 0 ] || "$0" 100; true')
        self.assertEqual(job.stdout, "", job.stderr)  # Rank 0's second program has met rank 1's third.

    def test_nor_does_a_restart_join_ranks_that_have_met_after_that_error(self):
        job = self.play('''
            "$0" 1 && { [ $RANK = 1 ] && first && kill -9 $$; "$0" 10; }
            [ $LATECOMER_RESTART_COUNT = 2 ] || CRASH=100 "$0" 100; [ $? != 137 ]''', restarts=2)
        self.assertEqual(job.stdout.split(), ["2"], job.stderr)
        self.assertEqual(job.stderr.count(MISMATCH), 4, job.stderr)

    def test_ranks_that_have_met_after_that_error_count_together_again(self):
        job = self.play('CRASH=1 "$0" 1; [ $RANK = 0 ] || "$0" 10; "$0" 100 && LATECOMER_STAGE=a "$0" 1000 rank-$RANK')
        self.assertEqual(self.output_of(job).split(), ["200", "2000"])

    def test_a_restart_that_skips_to_another_program_does_not_join_the_first(self):
        self.assert_refused('''
            ln -sf "$0" second$RANK
            if first; then CRASH=1 "$0" 1; else ./second1 10; fi; [ $? != 137 ]''', [])

    def test_ranks_with_different_programs_rejoin(self):
        job = self.play('first && export CRASH=1; ln -sf "$0" own$RANK; LATECOMER_STAGE=a ./own$RANK 1')
        self.assertEqual(self.output_of(job), "2\n")

    def test_a_restarted_rank_may_have_other_arguments(self):
        job = self.play(
            'first && export CRASH=1; LATECOMER_STAGE=a "$0" 1 pid-$$ && LATECOMER_STAGE=b "$0" 10 rank-$RANK')
        self.assertEqual(self.output_of(job).split(), ["2", "20"])

    def test_a_restarted_script_may_skip_what_is_finished(self):
        job = self.play(
            'if first; then "$0" 1; export CRASH=10; fi; "$0" 10 && LATECOMER_STAGE=a "$0" 100 rank-$RANK')
        self.assertEqual(self.output_of(job).split(), ["2", "20", "200"])

    def test_ranks_that_all_exit_on_that_error_begin_again_together(self):
        job = self.play('first && export CRASH=10; "$0" 1 && "$0" 10', restarts=2)
        self.assertEqual(self.output_of(job).split(), ["2", "2", "20"])

    def test_a_restart_that_skips_to_other_arguments_joins_no_earlier_stage(self):
        self.assert_refused('if first; then CRASH=1 "$0" 1; else "$0" 10; fi; [ $? != 137 ]', [])

    def with_and_without_restarts(self, script, **options):
        return [self.play(script, restarts=restarts, **options) for restarts in (0, 1)]

    def assert_always_refused(self, script, sums, error):
        for job in self.with_and_without_restarts(script + "; true"):
            self.assertEqual(job.stdout.split(), sums, job.stderr)
            self.assertEqual(job.stderr.count(error), 2, job.stderr)
            self.assertIn("LATECOMER_STAGE=", job.stderr)

    def assert_always_sums(self, script, sums, **options):
        for job in self.with_and_without_restarts(script, **options):
            self.assertEqual(self.output_of(job).split(), sums)

    def test_a_script_that_goes_on_after_a_crash_before_lc_init_joins_no_earlier_program(self):
        self.assert_always_refused(
            'if [ $RANK = 0 ]; then "$0" 1; else sh -c "kill -9 \\$\\$"; "$0" 10; fi', [], MISMATCH)

    def test_arguments_are_compared_word_by_word_and_to_their_end(self):
        self.assert_always_refused('if [ $RANK = 0 ]; then "$0" 1 a b; else "$0" 1 "a b"; fi', [], MISMATCH)
        self.assert_always_refused('"$0" 1 $(printf x%020000d $RANK)', [], MISMATCH)

    def test_one_command_does_not_meet_under_two_names(self):
        self.assert_always_refused('LATECOMER_STAGE=$RANK "$0" 1', [], MISMATCH)
        self.assert_always_refused('[ $RANK = 0 ] && export LATECOMER_STAGE=a; "$0" 1', [], MISMATCH)

    def test_two_commands_meet_under_one_name(self):
        self.assert_always_sums('LATECOMER_STAGE=a "$0" $((RANK + 1))', ["3"])

    def test_a_repeated_command_needs_a_name_each_time(self):
        self.assert_always_refused('"$0" 1; "$0" 10; "$0" 1', ["2", "20"], "had the same program and arguments")
        self.assert_always_refused('export LATECOMER_STAGE=a; "$0" 1; "$0" 10', ["2"], "had LATECOMER_STAGE=a too")
        self.assert_always_sums('for stage in a b; do LATECOMER_STAGE=$stage "$0" 1; done', ["2", "2"])

    def test_but_not_in_one_process_or_in_a_job_of_one_rank(self):
        self.assert_always_sums('"$0" 1 1', ["2", "2"])
        self.assert_always_sums('"$0" 1 && "$0" 1', ["1", "1"], ranks=1)

    def test_mpi_programs_meet_whatever_their_commands(self):
        program, library = BIN.parent / "tests/mpi_program_mpich", BIN.parent / "lib/liblatecomer.so"
        if not program.exists():
            self.skipTest("MPICH is not installed")
        self.output_of(run("mpiexec.mpich", "-n", 1, program, "one", library, ":", "-n", 1, program, "other", library))
        self.output_of(self.play(f'"{program}" rank-$RANK "{library}"', restarts=0))
        self.output_of(self.play(f'"{program}" first "{library}" rank-$RANK', restarts=0))

    def test_so_do_those_that_load_mpi_privately_but_only_if_they_start_it(self):
        if not ctypes.util.find_library("mpich"):
            self.skipTest("MPICH is not installed")
        (self.scratch / "program.py").write_text(LOADS_MPI)
        script = f'"{sys.executable}" program.py "{BIN.parent}/lib/liblatecomer.so" $RANK'
        self.output_of(self.play(script + " start", restarts=0))
        self.assertNotEqual(self.play(script, restarts=0).returncode, 0)


class StageOpenBugs(Script):
    @expected_to_fail
    def test_a_program_that_reads_a_pipe_and_is_long_before_its_lc_init_is_no_filter(self):
        job = self.play('''
            if first; then mkfifo up; echo input | { echo >up; sleep 1000; "$0" 1; } & read line <up; rm up; kill -9 $$; fi
            "$0" 1''', "--grace", 0.1, ranks=1)
        promise(job.returncode == 0, "its end counted as a loss of output")

    @expected_to_fail
    def test_nor_is_a_leftover_that_was_given_a_here_document(self):
        job = self.play('''
            first || exit 0
            mkfifo up; sh -c 'read line; echo >up; exec sleep 1000' <<<settings & read line <up; rm up; kill -9 $$''',
                        "--grace", 0.1, ranks=1)
        promise(job.returncode == 0, "its end counted as a loss of output")


class RestartsAndFilters(Script):
    def with_filter(self, command, *options):
        return self.play(f'''
            first || exec echo new >>log
            mkfifo up; exec > >(echo >up; {command}); read line <up; rm up
            sleep 1000 & echo old; kill -9 $$''', *options, ranks=1)

    def test_the_restart_waits_for_the_old_filter(self):
        self.output_of(self.with_filter("sleep 0.3; cat >>log", "--grace", 1000))
        self.assertEqual((self.scratch / "log").read_text(), "old\nnew\n")

    def test_a_filter_that_must_be_killed_fails_the_job(self):
        job = self.with_filter("sleep 1000", "--grace", 0.1)
        self.assertEqual(job.returncode, 1)
        self.assertIn("output may be cut short", job.stderr)
        self.assertEqual((self.scratch / "log").read_text(), "new\n")

    def test_a_signal_meanwhile_calls_the_restart_off(self):
        job = self.with_filter("cat >>log; while [ -e /proc/$$ ]; do sleep 0.01; done; kill $PPID; sleep 1000",
                               "--grace", 1000)
        self.assertEqual(job.returncode, 143)
        self.assertEqual((self.scratch / "log").read_text(), "old\n")

    def test_a_program_that_reads_a_pipe_is_no_filter(self):
        job = self.play('first && export CRASH=1 ORPHAN=1; echo input | "$0" 1; exit', "--grace", 1000)
        self.assertEqual(self.output_of(job), "2\n")

    def test_nor_is_a_helper_that_has_inherited_its_input(self):
        job = self.play('''
            first || exec "$0" 1
            echo input | { sleep 1000 <&0 & CRASH=1 "$0" 1; status=$?; [ $status = 0 ] && kill $!; exit $status; }''',
                        "--grace", 5)
        self.assertEqual(self.output_of(job), "2\n")

    def assert_only_the_restart_joins(self, orphan):
        """Rank 0 comes once the old program of rank 1 is gone, or else after 3 s."""
        job = self.play(f'''
            if [ $RANK = 0 ]; then for i in $(seq 300); do [ -e restarted ] && break; sleep 0.01; done
            elif first; then {orphan}
            else touch restarted; fi
            "$0" 1''', "--grace", 1000)
        self.assertEqual(self.output_of(job), "2\n")

    def test_nor_while_it_waits_in_lc_init(self):
        self.assert_only_the_restart_joins('''
            echo input | "$0" 1 & until [ -s /proc/$$/fd/$LATECOMER_INTERNAL_STAGES_FD ]; do sleep 0.01; done
            kill -9 $$''')

    def test_a_program_that_was_taken_for_a_filter_does_not_join(self):
        self.assert_only_the_restart_joins('''
            mkfifo held; echo input | { cat held; exec "$0" 1; } &
            exec 9>held; rm held; sleep 1000 & kill -9 $$''')  # It goes on once the launcher has killed `sleep`.


if __name__ == "__main__":
    unittest.main()
