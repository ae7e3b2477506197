"""Bugs of start-up that are still open."""

import unittest

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

MEET = BIN.parent / "tests/meet"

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


class ReplacementOpenBugs(ProgramTest):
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
