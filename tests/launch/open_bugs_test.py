"""Bugs of start-up that are still open."""

import subprocess
import unittest

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

MEET = BIN.parent / "tests/meet"

TWO_MACHINES = """
ip link set lo up
for node in 0 1; do
  LATECOMER_JOB=ours LATECOMER_SECRET=ours "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 \\
    --max-restarts 1 -- sh -c 'echo started; exec sleep 1000' &
done
wait
"""

# Machine 1 has dropped out of the first job before it could call, and has gone on to the second.
TWO_JOBS = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours LATECOMER_STARTUP_TIMEOUT=60
"$0" run -n 1 --node 0 --nodes 2 --rendezvous 127.0.0.1:29500 -- echo first &
"$0" run -n 1 --node 1 --nodes 2 --rendezvous 127.0.0.1:29500 -- echo second
wait
"""

# Machine 1's part of the first job ends early. The second job has the same command, but other input.
SAME_COMMAND = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours LATECOMER_STARTUP_TIMEOUT=60
machine() {
  INPUT=$2 TIMES=$3 "$0" run -n 1 --node $1 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
    --label none -- sh -c '"$0" $TIMES >/dev/null && echo $INPUT' "$meet"
}
meet=$1
machine 0 first 2 &
machine 1 first 1 && machine 1 second 1
wait
"""

# Machine 1's launcher is frozen during a rejoin, and a spare is waiting. Node 0's rank will not wait long.
FROZEN = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
meet=$1
machine() {
  WHO=$1 THEN=$2 "$0" run -n 1 --node $3 $4 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
    --label none -- sh -c '"$0" >/dev/null && eval "$THEN" && echo $WHO' "$meet"
}
machine host 'until [ -s frozen ]; do sleep 0.05; done; LATECOMER_STARTUP_TIMEOUT=7 "$0" >/dev/null' 0 &
machine old 'sleep 0.2; kill -STOP $PPID; echo $PPID >frozen; LATECOMER_STARTUP_TIMEOUT=4 "$0" >/dev/null' 1 &
until [ -s frozen ]; do sleep 0.05; done
LATECOMER_STARTUP_TIMEOUT=3 machine spare true 1 --replacement
kill -CONT $(cat frozen)
wait
"""

# It thaws once the spare has started its ranks, and is lost after those have waited for their 8 s.
THAWED = FROZEN.partition("machine host")[0] + """
printf '#!/bin/sh\\nLATECOMER_STARTUP_TIMEOUT=${HASTY:-${LATECOMER_STARTUP_TIMEOUT:-60}} exec %s\\n' "$meet" >meet
chmod +x meet; meet=./meet
machine host 'until [ -s frozen ]; do sleep 0.05; done; "$0" >/dev/null && touch thawed && sleep 10 &&
  LATECOMER_STARTUP_TIMEOUT=4 "$0" >/dev/null' 0 &
machine old 'sleep 0.2; kill -STOP $PPID; echo $PPID >frozen; "$0" >/dev/null && sleep 10' 1 &
until [ -s frozen ]; do sleep 0.05; done
HASTY=8 LATECOMER_STARTUP_TIMEOUT=25 machine spare true 1 --replacement &
sleep 3.5
kill -CONT $(cat frozen)
wait
"""


class NextJobOpenBugs(ProgramTest):
    @expected_to_fail
    def test_the_next_job_takes_no_place_though_it_has_the_same_command(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        output = run("unshare", "--net", "sh", "-c", SAME_COMMAND, LATECOMER, MEET).stdout.split()
        self.assertIn("first", output)
        promise("second" not in output, "a rank of the second job has met one of the first")

    @expected_to_fail
    def test_machines_of_two_jobs_with_one_address_and_secret_form_none(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        output = run("unshare", "--net", "sh", "-c", TWO_JOBS, LATECOMER).stdout
        promise(sorted(output.split()) != ["[1]", "first", "second"], "they ran as one job")


class ReplacementOpenBugs(ProgramTest):
    @expected_to_fail
    def test_new_machines_for_every_node_need_no_option_to_leave_the_job_to_the_old(self):
        if run("unshare", "--net", "--pid", "--fork", "true").returncode != 0:
            self.skipTest("needs root")

        def has_started_in_a_network_of_its_own():
            machines = subprocess.Popen(
                ["unshare", "--net", "--pid", "--kill-child", "sh", "-c", TWO_MACHINES, LATECOMER],
                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
            self.addCleanup(machines.communicate)
            self.addCleanup(machines.kill)
            return "started" in machines.stdout.readline()

        self.assertTrue(has_started_in_a_network_of_its_own())
        promise(not has_started_in_a_network_of_its_own(), "the replacements run beside the job")

    @expected_to_fail
    def test_a_launcher_that_is_frozen_for_long_keeps_its_place_from_a_spare(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        job = run("env", "-C", self.scratch, "unshare", "--net", "sh", "-c", FROZEN, LATECOMER, MEET)
        self.assertIn("host", job.stdout.split())
        promise("spare" not in job.stdout.split(), "the spare has taken it")

    @expected_to_fail
    def test_a_freeze_that_ends_well_leaves_the_spare_for_a_later_loss(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        job = run("env", "-C", self.scratch, "unshare", "--net", "sh", "-c", THAWED, LATECOMER, MEET)
        if not (self.scratch / "thawed").exists():
            raise SpoiledSetUp(job.stderr)
        promise("spare" in job.stdout.split(), "its ranks had given up")


class ExitCodeOpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_leftover_that_was_given_a_here_document_fails_no_job(self):
        script = "mkfifo up; sh -c 'read line; echo >up; exec sleep 1000' <<END &\nsettings\nEND\nread line <up"
        job = run("env", "-C", self.scratch, LATECOMER, "run", "-n", 1, "--grace", 0.1, "sh", "-c", script)
        self.assertIn("killing what has outlived", job.stderr)
        promise(job.returncode == 0, "it was taken for a filter")

    @expected_to_fail
    def test_a_recording_that_is_cut_short_gives_an_error_code_without_our_launcher(self):
        mount = "mount -t tmpfs -o nr_blocks=2 none $LATECOMER_TRACE && exec $@"
        (self.scratch / "t").mkdir()
        inside = ("env", "-C", self.scratch, "LATECOMER_TRACE=t", "unshare", "--mount", "sh", "-c", mount, "sh")
        if run(*inside, "true").returncode != 0:
            self.skipTest("needs root")
        job = run(*inside, BIN / "example-md", "--lattice", 4, "--steps", 300)
        self.assertIn("final state", job.stdout)
        promise("cut short" not in job.stderr or job.returncode != 0, "there was only a message")


if __name__ == "__main__":
    unittest.main()
