"""Bugs of start-up that are still open."""

import importlib.util
import subprocess
import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

LIST_LISTENERS = """
import subprocess, os, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
for line in subprocess.check_output(["ss", "-ltnpH"], text=True).splitlines():
    if f"pid={os.getpid()}," in line:
        print("listens", line.split()[3])
dist.barrier()
"""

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


class TorchOpenBugs(ProgramTest):
    @unittest.skipUnless(importlib.util.find_spec("torch"), "needs PyTorch")
    @expected_to_fail
    def test_a_job_on_one_machine_listens_only_on_loopback(self):
        output = self.output_of(run(
            "env", f"PYTHONPATH={BIN.parent / 'python'}",
            LATECOMER, "run", "-n", 2, "--", sys.executable, "-B", "-c", LIST_LISTENERS))
        addresses = [line.split()[-1] for line in output.splitlines() if "listens" in line]
        promise(all(each.startswith("127.") for each in addresses), f"it listens on {addresses}")


if __name__ == "__main__":
    unittest.main()
