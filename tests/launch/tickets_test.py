"""Jobs that were given one name, address and secret."""

import sys
import unittest
from pathlib import Path

from programs import BIN, LATECOMER

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "open"))

from scenes import Scene, comes_true

MACHINES = """
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
machine() {
  node=$1; shift
  exec "$0" run -n 1 --node $node --nodes 2 --rendezvous ${AT:-127.0.0.1}:${PORT:-29500} --label none "$@"
}
await() { until [ -e $1 ]; do sleep 0.05; done; }
"""

# Each pair of machines has a network of its own.
PAIRS = """
pair() {
  unshare --net sh -c 'ip link set lo up
    for node in 0 1; do
      "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:${PORT:-29500} --max-restarts 1 -- \\
        sh -c "echo $1 ranks run; touch $1; exec sleep 1000" &
    done; wait' "$0" $1
}
pair old &
await old
"""

# The spare comes before the first job, which does not need it. The second loses its node 1.
SPARE = """
set -- --max-restarts 1 -- sh -c 'eval "$DO"' "$1/meet"
export LATECOMER_STAGE=md LATECOMER_TIMEOUT=60
(DO='echo the spare runs; "$0"'; export DO; machine 1 --replacement "$@") & spare=$!
until ls -l /proc/$spare/fd | grep -q tickets || [ $((tries += 1)) = 200 ]; do sleep 0.05; done
for job in $JOBS; do
  (export DO='sleep 2'; [ $job = whole ] || DO='"$0" 2'; machine 0 "$@") &
  (export DO='sleep 2'; [ $job = whole ] || DO='"$0"'; machine 1 "$@")
  [ $job != whole ] || wait $!
done
wait $spare
"""


class Tickets(Scene):
    def start_script(self, script):
        self.start("sh", "-c", MACHINES + script, LATECOMER, BIN.parent / "tests")

    def output_at_the_end(self, script):
        self.play("sh", "-c", MACHINES + script, LATECOMER, BIN.parent / "tests")
        return self.output()

    def test_new_machines_for_every_node_need_no_option_to_leave_the_job_to_the_old(self):
        self.start_script(PAIRS + "pair new")
        self.await_output("old ranks run")
        self.assertFalse(comes_true(lambda: "new ranks run" in self.output(), 10))

    def test_a_job_with_another_name_secret_or_address_runs_beside_it(self):
        self.start_script(PAIRS + "LATECOMER_JOB=next pair a & LATECOMER_SECRET=next pair b & PORT=29501 pair c")
        self.await_output("ranks run", times=8)

    def test_one_living_launcher_keeps_a_second_job_from_starting_and_a_killed_one_does_not(self):
        output = self.output_at_the_end("""
            machine 1 -- sh -c 'touch old; exec sleep 1000' & old=$!
            (machine 0 -- true); await old
            (export LATECOMER_STARTUP_TIMEOUT=1; machine 0 -- echo too soon)
            kill -9 $old
            machine 0 -- echo new & machine 1 -- true & wait""")
        self.assertRegex(output, r"(?s)another job, whose launchers are still running.*\nnew\n")
        self.assertNotIn("too soon", output)

    def test_that_holds_however_the_machines_spell_the_address(self):
        output = self.output_at_the_end("""
            machine 1 -- sh -c 'touch old; exec sleep 1000' & old=$!
            (AT=0.0.0.0; machine 0 -- true); await old
            for AT in 0.0.0.0 127.0.0.1; do (export LATECOMER_STARTUP_TIMEOUT=1; machine 0 -- true); done
            kill -9 $old""")
        self.assertEqual(output.count("another job, whose launchers are still running"), 2, output)

    def test_the_error_names_the_file_without_which_dead_machines_hold_nothing_up(self):
        output = self.output_at_the_end("""
            export XDG_STATE_HOME=$PWD
            machine 1 -- sh -c 'touch old; exec sleep 1000' & old=$!
            (machine 0 -- true); await old
            eval "$(export LATECOMER_STARTUP_TIMEOUT=1; machine 0 -- true 2>&1 | grep -o 'rm [^`]*')"
            machine 1 -- true & (machine 0 -- echo new); kill -9 $old""")
        self.assertIn("new\n", output)

    def test_a_step_of_slurm_waits_for_no_other(self):
        output = self.output_at_the_end("""
            export LATECOMER_JOB= SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=2 SLURM_STEP_ID=0 LATECOMER_STARTUP_TIMEOUT=20
            machine 1 -- sh -c 'touch old; exec sleep 1000' & old=$!
            (machine 0 -- true); await old
            SLURM_STEP_ID=1; machine 1 -- true & (machine 0 -- echo new); kill -9 $old""")
        self.assertIn("new\n", output)

    def test_the_locks_that_all_can_see_do_not_follow_from_the_name_and_the_secret(self):
        output = self.output_at_the_end("""
            for home in one two; do
              export XDG_STATE_HOME=$PWD/$home
              machine 1 -- true & (machine 0 -- sh -c 'grep -h "^lock.*WRITE" /proc/$PPID/fdinfo/* 2>/dev/null; true'); wait
            done""")
        self.assertEqual(len({line.split()[-1] for line in output.splitlines()}), 2, output)

    def test_the_jobs_of_a_script_take_turns(self):
        output = self.output_at_the_end("""
            for turn in 1 2; do (machine 0 -- echo start $turn); done &
            for turn in 1 2; do (machine 1 -- sh -c "sleep 1; echo end $turn"); done; wait""")
        self.assertEqual(sorted(output.splitlines()), ["end 1", "end 2", "start 1", "start 2"])

    def test_a_replacement_takes_no_place_in_a_later_job(self):
        output = self.output_at_the_end("JOBS='whole broken'" + SPARE)
        self.assertNotIn("the spare runs", output)
        self.assertIn("another of its name has begun", output)

    def test_but_it_does_in_the_first(self):
        self.assertIn("the spare runs", self.output_at_the_end("JOBS=broken" + SPARE))

    def test_a_job_with_its_own_secret_needs_no_home(self):
        for home in ("", "/dev/null"):
            output = self.output_at_the_end(
                f"export HOME={home} XDG_STATE_HOME=; machine 0 -- echo ran & machine 1 -- echo ran & wait")
            self.assertEqual(output, "ran\n" * 2)

    def test_a_job_under_hosts_takes_no_launcher_but_its_own(self):
        (self.scratch / "shell").write_text(  # Its own node 1 is cut off.
            '[ $1 = a ] || exec unshare --net sh -c "ip link set lo up; exec sh"\nexec sh\n')
        output = self.output_at_the_end("""
            machine 1 -- echo mixed &
            LATECOMER_STARTUP_TIMEOUT=10 "$0" run --hosts a,b --remote-shell 'sh shell' --interface lo \\
              --ports 29500-29500 -- echo mixed""")
        self.assertNotIn("mixed", output)
        self.assertIn("another job", output)

    def test_launchers_of_one_name_that_fill_each_place_once_are_one_job_whatever_they_run(self):
        output = self.output_at_the_end(
            'export LATECOMER_STAGE=md; machine 1 -- "$1/stages" 10 & machine 0 -- "$1/stages" 1 & wait')
        self.assertEqual(output.split(), ["11"])


if __name__ == "__main__":
    unittest.main()
