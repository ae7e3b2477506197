"""Scripts of programs whose commands are not compared, such as MPI's and PyTorch's."""

import hashlib
import itertools
import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

MISMATCH = "only one MPI or PyTorch program without naming its stage"

# Takes the place of `stages`. It joins as the PyTorch back end does, or ends before that as it is told.
PROGRAM = """
import ctypes, os, subprocess, sys
exec(os.environ.get("FIRST", ""))
library, world = ctypes.CDLL(os.environ["LIBRARY"]), ctypes.c_void_p()
if os.environ["RANK"] in os.environ.get("ON", ""):
    exec(os.environ["DO"])
os.environ["LATECOMER_INTERNAL_FOR_PYTORCH"] = "1"
library.lc_last_error.restype = ctypes.c_char_p
if library.lc_init(None, ctypes.byref(world)) or library.lc_comm_free(world):
    sys.exit(library.lc_last_error().decode())
os.write(1, f"{sys.argv[1]} ".encode())
"""
KILL = "DO='os.kill(os.getpid(), 9)'"


class NamelessStages(ProgramTest):
    def met(self, script, restarts=0):
        (self.scratch / "program.py").write_text(PROGRAM)
        self.job = run("env", "-C", self.scratch, f"LIBRARY={BIN.parent}/lib/liblatecomer.so", LATECOMER, "run", "-n", 2,
                       "--max-restarts", restarts, "--", "bash", "-c",
                       f'meet() {{ "$0" program.py "$@"; }}; {script}; true', sys.executable)
        return sorted(word for word in self.job.stdout.split() if word != "[1]")  # The launcher's label.

    def test_after_an_early_failure_the_next_program_joins_no_earlier_one(self):
        for restarts in 0, 1:
            for failure in KILL, "DO=1/0":
                self.assertEqual(self.met(f"ON=1 {failure} meet a; [ $RANK = 0 ] || meet b", restarts), [])
                self.assertEqual(self.job.stderr.count(MISMATCH), 2, self.job.stderr)

    def test_nor_do_later_ones_until_they_have_a_name(self):
        script = f"ON=1 {KILL} meet a; meet b; [ $RANK = 0 ] || meet c; LATECOMER_STAGE=d meet d"
        self.assertEqual(self.met(script), ["d", "d"], self.job.stderr)

    def test_nor_if_the_launcher_has_seen_one_that_failed_before_it_loaded_the_library(self):
        slow = 'FIRST="import time; time.sleep($((2 * SECONDS + 2)))'
        self.assertEqual(self.met(f'if [ $RANK = 0 ]; then meet a; else {slow}; 1/0" meet a; meet b; fi'), [])
        self.assertEqual(self.job.stderr.count(MISMATCH), 2, self.job.stderr)
        self.assertEqual(self.met(f'{slow}" meet $RANK'), ["0", "1"], self.job.stderr)

    def test_nor_does_the_next_turn_of_a_loop(self):
        met = self.met('[ $RANK = 0 ] || FIRST="import time; time.sleep(1); 1/0" TURN=1 meet a; TURN=$((RANK + 1)) meet a')
        self.assertEqual(met, [])
        self.assertEqual(self.job.stderr.count(MISMATCH), 2, self.job.stderr)

    def test_a_second_program_without_a_name_is_refused_even_if_nothing_fails(self):
        for restarts in 0, 1:
            for script in "meet a; meet b", "meet a; meet a":
                self.assertEqual(self.met(script, restarts), ["a", "a"])
                self.assertEqual(self.job.stderr.count(MISMATCH), 2, self.job.stderr)

    def test_but_not_with_a_name(self):
        script = "meet a; LATECOMER_STAGE=1 meet a; LATECOMER_STAGE=2 meet b$RANK"
        self.assertEqual(self.met(script), ["a"] * 4 + ["b0", "b1"], self.job.stderr)

    def test_nor_after_programs_that_had_one(self):
        self.assertEqual(self.met("LATECOMER_STAGE=a meet a; meet b"), ["a", "a", "b", "b"], self.job.stderr)

    def test_whose_ranks_never_meet_those_of_a_named_one(self):
        self.assertEqual(self.met("if [ $RANK = 0 ]; then LATECOMER_STAGE=a meet a; else meet b; fi"), [])

    def test_a_script_whose_failure_nobody_sees_still_ends_in_that_refusal(self):
        self.met("(exit $RANK) && meet a; meet b")
        self.assertIn(MISMATCH, self.job.stderr)

    def test_a_wrapper_of_one_program_needs_neither_exec_nor_a_name_whatever_tools_it_runs(self):
        for restarts in 0, 1:
            script = "mkdir -p out; [ $RANK = 0 ] || { grep -q x /dev/null; ./missing; sleep 0.3; }; meet $RANK; ls out"
            self.assertEqual(self.met(script, restarts), ["0", "1"], self.job.stderr)

    def test_that_holds_after_other_commands_and_for_later_stages(self):
        fails = 'FIRST="import time; time.sleep($((2 * SECONDS + 2))); 1/0" meet a; sleep 0.5; sleep 0.6; sleep 0.7'
        self.assertEqual(self.met(f"if [ $RANK = 0 ]; then meet a; meet b; else {fails}; meet b; meet c; fi"), [])
        self.assertEqual(self.job.stderr.count(MISMATCH), 4, self.job.stderr)

    def test_and_however_many_runs_of_that_program_follow(self):
        fails = 'FIRST="import time; time.sleep($((2 * SECONDS + 2))); 1/0" meet a'
        workers = 'for each in 1 2 3; do FIRST="import time; time.sleep(2); exit()" meet $each & done; wait'
        self.assertEqual(self.met(f"if [ $RANK = 0 ]; then meet a; else {fails}; {workers}; meet b; fi"), [])
        self.assertEqual(self.job.stderr.count(MISMATCH), 2, self.job.stderr)

    def test_a_later_failure_on_all_ranks_cancels_no_lead(self):
        rest = f"ON=01 {KILL} meet b; meet c; [ $RANK = 0 ] || meet d"
        early = 'FIRST="import time; time.sleep($((2 * SECONDS + 2))); 1/$((1 - RANK))"'
        self.assertEqual(self.met(f"{early} meet a; {rest}"), [])
        late = 'ON=1 DO="import time; time.sleep($((2 * SECONDS + 2))); 1/0"'
        self.assertEqual(self.met(f"if [ $RANK = 0 ]; then meet a; ON=0 {KILL} meet b; meet c; "
                                  f"else {late} meet a; FIRST=1/0 meet b; meet c; meet d; fi"), [])

    def test_nor_does_one_that_only_the_other_rank_could_count(self):
        early = 'FIRST="import time; time.sleep($((2 * SECONDS + 2))); 1/0" meet a; FIRST=1/0 meet b'
        self.assertEqual(self.met(f"if [ $RANK = 0 ]; then meet a; ON=0 {KILL} meet b; meet c; else {early}; meet c; meet d; fi"), [])

    def test_ranks_that_have_all_failed_go_on_with_a_name(self):
        script = f"ON=01 {KILL} meet a; meet b; LATECOMER_STAGE=c meet c$RANK"
        self.assertEqual(self.met(script), ["c0", "c1"], self.job.stderr)

    def test_one_ranks_tool_that_succeeds_is_no_failure_and_nor_is_a_worker_that_was_killed(self):
        worker = "import ctypes, os; ctypes.CDLL(os.environ['LIBRARY']); os.kill(os.getpid(), 9)"
        script = f'''[ $RANK = 1 ] || ON=0 DO='sys.exit(0)' meet tool
                     WORKER="{worker}" ON=1 DO='subprocess.run([sys.executable, "-c", os.environ["WORKER"]], close_fds=False)' meet a
                     LATECOMER_STAGE=b meet b'''
        self.assertEqual(self.met(script), ["a", "a", "b", "b"], self.job.stderr)

    def test_nor_is_a_program_that_has_made_and_freed_a_world(self):
        for restarts in 0, 1:
            self.assertEqual(self.met(f'"{BIN}/example-allreduce" >/dev/null && meet a', restarts), ["a", "a"], self.job.stderr)

    def test_nor_is_a_tools_forked_worker_that_loads_the_library(self):
        worker = "os.fork() or (ctypes.CDLL(os.environ['LIBRARY']), os._exit(0)); os.wait()"
        self.assertEqual(self.met(f'"$0" -c "import ctypes, os; {worker}" && meet a'), ["a", "a"], self.job.stderr)

    @expected_to_fail
    def test_nor_is_a_tool_that_leaves_by_a_quick_exit(self):
        promise(self.met("ON=01 DO='os._exit(0)' meet tool && meet a") == ["a", "a"], "the program after it was refused")

    def test_a_process_namespace_changes_nothing(self):
        if run("unshare", "--fork", "--pid", "true").returncode != 0:
            self.skipTest("needs root")
        apart = 'meet() { unshare --fork --pid --mount-proc "$0" program.py "$@"; }; '
        slow = 'FIRST="import time; time.sleep($((2 * SECONDS + 2)))'
        self.assertEqual(self.met(f'{apart} {slow}" meet a'), ["a", "a"], self.job.stderr)
        self.assertEqual(self.met(f"{apart} ON=1 DO=1/0 meet a; [ $RANK = 0 ] || meet b"), [])
        self.assertEqual(self.met(f'{apart} if [ $RANK = 0 ]; then meet a; else {slow}; 1/0" meet a; {slow}" meet b; fi'), [])

    def test_so_it_is_for_mpi_programs_under_the_shim(self):
        start = f'export LD_PRELOAD="{BIN.parent}/lib/liblatecomer-mpich.so"; md="{BIN.parent}/tests/mpi_program_mpich"\n'
        failure = f'LD_PRELOAD="{BIN.parent}/lib/liblatecomer-openmpi.so" "$md"'
        self.assertEqual(self.met(start + f'[ $RANK = 0 ] || {failure}; "$md"'), [], self.job.stderr)
        self.assertIn(MISMATCH, self.job.stderr)
        self.assertEqual(self.met(start + '[ $RANK = 0 ] || /bin/false; "$md"').count("rank"), 2, self.job.stderr)

    def test_a_tool_is_not_taken_for_another_ranks_program_by_its_hash(self):
        seen = {}
        for tool in itertools.count():
            command = f"\x08\0\0\0sighting{sys.executable}\0program.py\0{tool}\0".encode()
            digest = hashlib.blake2b(command, key=bytes(32), digest_size=16).digest()
            if (program := seen.setdefault(int.from_bytes(digest[:4], "little") | 1, tool)) != tool:
                break
        prepare = f'FIRST="import time; time.sleep($((2 * SECONDS + 2))); exit()" meet {tool}'
        self.assertTrue(self.met(f"if [ $RANK = 0 ]; then meet {program}; else {prepare}; meet a; fi"), self.job.stderr)


if __name__ == "__main__":
    unittest.main()
