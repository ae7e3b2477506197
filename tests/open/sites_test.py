"""Open bugs: starts that a site's limits or ports spoil."""

import shutil
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN
from scenes import Scene

# The range is so narrow that the kernel soon lends rank 1 the port that it is calling.
EARLY_CALLER = """
range=/proc/sys/net/ipv4/ip_local_port_range
export LATECOMER_JOB=ours LATECOMER_SECRET=ours MASTER_ADDR=127.0.0.1 MASTER_PORT=40010 WORLD_SIZE=2
echo 40008 40011 >$range && echo narrowed
RANK=1 "$0" &
for i in $(seq 100); do ss -Htn state time-wait | grep -q 40010 && break; sleep 0.05; done
echo 32768 60999 >$range
RANK=0 "$0" && wait $!
"""


class Sites(Scene):
    @expected_to_fail
    def test_an_early_caller_does_not_take_the_port_of_the_rendezvous(self):
        code = self.play("sh", "-c", EARLY_CALLER, BIN / "example-allreduce")
        self.await_output("narrowed")
        promise(code == 0, self.output())

    @unittest.skipUnless(shutil.which("mpiexec.mpich"), "needs MPICH")
    @expected_to_fail
    def test_machines_without_ipv4_are_told_so(self):
        code = self.play("mpiexec.mpich", "-n", 2, "unshare", "--net", "--uts", "sh", "-c",
                         'hostname n$PMI_RANK && ip link set lo up && exec "$0"', BIN / "example-allreduce")
        promise(code == 0 or "IPv4" in self.output(), self.output())


if __name__ == "__main__":
    unittest.main()
