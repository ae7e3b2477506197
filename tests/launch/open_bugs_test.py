"""Bugs of start-up that are still open."""

import subprocess
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

MEET = BIN.parent / "tests/meet"

TWO_MACHINES = """
ip link set lo up
for node in 0 1; do
  LATECOMER_SECRET=ours "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 \\
    --max-restarts 1 -- sh -c 'echo started; exec sleep 1000' &
done
wait
"""

# Machine 1 has dropped out of the first job before it could call, and has gone on to the second.
TWO_JOBS = """
ip link set lo up
export LATECOMER_SECRET=ours LATECOMER_STARTUP_TIMEOUT=60
"$0" run -n 1 --node 0 --nodes 2 --rendezvous 127.0.0.1:29500 -- echo first &
"$0" run -n 1 --node 1 --nodes 2 --rendezvous 127.0.0.1:29500 -- echo second
wait
"""

# Machine 1's part of the first job ends early. The second job has the same command, but other input.
SAME_COMMAND = """
ip link set lo up
export LATECOMER_SECRET=ours LATECOMER_STARTUP_TIMEOUT=60
machine() {
  INPUT=$2 TIMES=$3 "$0" run -n 1 --node $1 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
    --label none -- sh -c '"$0" $TIMES >/dev/null && echo $INPUT' "$meet"
}
meet=$1
machine 0 first 2 &
machine 1 first 1 && machine 1 second 1
wait
"""


# Each rank speaks PMI as MPI_Init does, and after the reset as MPI_Finalize does.
RESET = """
ip link set lo up
export LATECOMER_SECRET=ours
rank='ask() { echo cmd=$1 >&$PMI_FD; read answer <&$PMI_FD; }
      ask init; touch up$RANK; until [ -e reset ]; do sleep 0.05; done; ask barrier_in; ask finalize; echo finished'
for node in 0 1; do "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 -- bash -c "$rank" & done
until [ -e up0 -a -e up1 ]; do sleep 0.05; done
ss --kill --no-header --tcp dport = :$1
touch reset
wait
rm up0 up1 reset
"""


class ResetOpenBugs(ProgramTest):
    @expected_to_fail
    def test_an_mpi_job_ends_well_after_a_reset_between_its_launchers(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")

        def finished(port):
            job = run("env", "-C", self.scratch, "unshare", "--net", "sh", "-c", RESET, LATECOMER, port)
            return job.stdout.count("finished")

        self.assertEqual(finished(9), 2)
        promise(finished(29500) == 2, "MPI's last barrier failed")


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


if __name__ == "__main__":
    unittest.main()
