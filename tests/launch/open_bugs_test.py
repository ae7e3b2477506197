"""Bugs of start-up that are still open."""

import subprocess
import unittest

from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest, run

TWO_MACHINES = """
ip link set lo up
for node in 0 1; do
  LATECOMER_SECRET=ours "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 \\
    --max-restarts 1 -- sh -c 'echo started; exec sleep 1000' &
done
wait
"""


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
