"""The network resets the connection between two launchers, which MPI_Finalize needs."""

import re
import time
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

# Each rank speaks PMI as MPI_Init does, and when it is told to, as MPI_Finalize does.
JOB = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
rank='ask() { echo cmd=$1 >&$PMI_FD; touch $1$RANK; read answer <&$PMI_FD; }
      ${FIRST-ask init}; echo $PPID >up$RANK; until [ -e go$RANK ]; do sleep 0.05; done
      $LATER; ask barrier_in; ask finalize; echo finished'
for node in 0 1; do
  "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 -- bash -c "$rank" &
  launchers="$launchers $!"
done
await() { until [ -e $1 ]; do sleep 0.05; done; }
enter() { touch go$1; await barrier_in$1; }
reset() { ss --kill --no-header --tcp state established $1; }
filter() { nft "add table f; add chain f i { type filter hook input priority 0; }; add rule f i $1"; }
await up0; await up1
eval "$1"
for launcher in $launchers; do wait $launcher; echo "exit $?"; done
"""


class MpiJob(ProgramTest):
    def play(self, steps, *variables):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        job = run("env", "-C", self.scratch, *variables, "unshare", "--net", "sh", "-c", JOB, LATECOMER, steps)
        if "29500" not in job.stdout:
            self.skipTest("needs a kernel that can reset a connection")
        return job


class Resets(MpiJob):
    def assert_ends_well(self, steps, *variables):
        job = self.play(steps, *variables)
        self.assertEqual(job.stdout.count("finished"), 2, job.stderr)
        self.assertEqual(job.stdout.count("exit 0"), 2, job.stderr)

    def test_while_it_is_idle(self):
        self.assert_ends_well("reset 'dport = :29500'; enter 0; enter 1")

    def test_one_before_mpi_init_costs_only_time(self):
        self.assert_ends_well("reset 'dport = :29500'; touch go0 go1", "FIRST=", "LATER=ask init")

    def test_while_a_rank_waits_in_the_barrier(self):
        self.assert_ends_well("enter 1; reset 'dport = :29500'; enter 0")

    def test_with_the_loss_of_a_ranks_arrival(self):
        self.assert_ends_well("ip link set lo down; enter 1; sleep 0.1; reset; ip link set lo up; enter 0")

    def test_with_the_loss_of_the_barriers_end(self):
        self.assert_ends_well("enter 1; sleep 0.1; ip link set lo down; enter 0; sleep 0.1; reset; ip link set lo up")

    def test_again_with_the_loss_of_the_answer_that_mends_it(self):
        # Node 0's first packet with data is its greeting. The later ones are dropped.
        self.assert_ends_well("""
            filter 'tcp sport 29500 tcp flags & psh == psh numgen inc mod 1000000 > 0 counter drop'
            reset 'dport = :29500'
            for i in $(seq 200); do nft list ruleset | grep -q 'packets [1-9]' && break; sleep 0.05; done
            sleep 0.2; reset 'dport = :29500'; nft flush ruleset; enter 0; enter 1""")

    def test_a_launcher_that_has_died_meanwhile_still_ends_the_job(self):
        job = self.play("ip link set lo down; reset; kill -9 $(cat up1); ip link set lo up; enter 0; date +%s.%N")
        entered = float(re.search(r"^\d+\.\d+$", job.stdout, re.MULTILINE)[0])
        self.assertLess(time.time() - entered, 4)  # 2 s for the error, and as much for all to exit.
        self.assertIn("could not be made again", job.stderr)
        self.assertNotIn("exit 0", job.stdout)


class LongOutages(MpiJob):
    def assert_is_ended(self, steps):
        job = self.play(f"ip link set lo down; {steps}", "LATECOMER_TIMEOUT=0.2")
        self.assertIn("has lost another machine's launcher", job.stderr)
        self.assertNotIn("exit 0", job.stdout)

    def test_a_silent_machine_ends_the_job(self):
        self.assert_is_ended("ss -Htn")

    def test_so_does_a_death_that_shows_as_a_reset(self):
        self.assert_is_ended("reset; kill -9 $(cat up1); ip link set lo up")

    def test_but_not_if_its_ranks_have_met_by_an_allgather_of_their_own(self):
        job = self.play("ip link set lo down; ss -Htn; sleep 7; ip link set lo up; touch go0 go1", "LATECOMER_TIMEOUT=0.2",
                        f"FIRST=eval ask init; {BIN.parent}/tests/own_allgather")
        self.assertEqual(job.stdout.count("exit 0"), 2, job.stderr)

    def test_one_that_ends_in_time_does_not(self):
        job = self.play("ip link set lo down; ss -Htn; sleep 5; ip link set lo up; enter 0; enter 1")
        self.assertEqual(job.stdout.count("exit 0"), 2, job.stderr)


class ResetOpenBugs(MpiJob):
    @expected_to_fail
    def test_one_with_an_outage_while_a_rank_waits_in_the_barrier_costs_only_time(self):
        job = self.play("enter 1; sleep 0.1; ip link set lo down; reset; sleep 2; ip link set lo up; touch go0")
        promise(job.stdout.count("exit 0") == 2, "the job has failed")

    @expected_to_fail
    def test_a_launchers_death_that_shows_as_one_ends_the_job_outside_a_barrier_too(self):
        job = self.play("ip link set lo down; reset; kill -9 $(cat up1); ip link set lo up; "
                        "sleep 5; [ -d /proc/$(cat up0)/task ] && grep -qv ') Z' /proc/$(cat up0)/stat && echo still there; touch go0")
        promise("still there" not in job.stdout, "the survivor went on for 5 s")


if __name__ == "__main__":
    unittest.main()
