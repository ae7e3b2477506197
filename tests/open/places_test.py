"""Open bugs: nobody can tell a machine that is cut off or frozen from a dead one."""

import time
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER
from scenes import Scene, comes_true
from spares_test import JobWithSpares

# Each pair of machines has a network and a home of its own.
NEW_MACHINES = """
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
pair() {
  XDG_STATE_HOME=$PWD/home-$1 unshare --net sh -c 'ip link set lo up
    for node in 0 1; do
      "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 -- \\
        sh -c "echo $1 ranks run; touch $1; exec sleep 1000" &
    done; wait' "$0" $1
}
pair old &
until [ -e old ]; do sleep 0.05; done
pair new
"""

# Machine 1's launcher is frozen during a rejoin, and a spare is waiting. Node 0's rank will not wait long.
FROZEN = """
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
meet=$1
machine() {
  WHO=$1 THEN=$2 "$0" run -n 1 --node $3 $4 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
    --label none -- sh -c '"$0" >/dev/null && eval "$THEN" && echo $WHO has met' "$meet"
}
machine host 'until [ -s frozen ]; do sleep 0.05; done; LATECOMER_STARTUP_TIMEOUT=7 "$0" >/dev/null' 0 &
machine old 'sleep 0.2; kill -STOP $PPID; echo $PPID >frozen; LATECOMER_STARTUP_TIMEOUT=4 "$0" >/dev/null' 1 &
until [ -s frozen ]; do sleep 0.05; done
LATECOMER_STARTUP_TIMEOUT=10 machine spare true 1 --replacement
"""


class Places(Scene):
    @expected_to_fail
    def test_new_machines_with_another_home_do_not_run_beside_a_job_that_is_cut_off(self):
        self.start("sh", "-c", NEW_MACHINES, LATECOMER)
        self.await_output("old ranks run")
        promise(not comes_true(lambda: "new ranks run" in self.output(), 10), "they run beside it")

    @expected_to_fail
    def test_a_launcher_that_is_frozen_for_long_keeps_its_place_from_a_spare(self):
        self.play("sh", "-c", FROZEN, LATECOMER, BIN.parent / "tests/meet")
        promise("spare has met" not in self.output(), "the spare has taken it")


class PlacesUnderSpares(JobWithSpares):
    @expected_to_fail
    def test_two_hosts_that_may_have_state_beside_the_checkpoint_outlast_a_cut(self):
        self.begin("a,b,c,d,e,spare1,spare2", before="export SAVES=1;")
        cut = self.cut_off("b", "d")
        time.sleep(5)
        self.lab.heal(cut)
        replaced = self.await_line("spares")
        promise(not replaced, f"spares have the places of the living ranks {replaced}")


if __name__ == "__main__":
    unittest.main()
