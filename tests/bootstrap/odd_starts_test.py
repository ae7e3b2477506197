"""Starts with few ports, without IPv4, and with two releases."""

import shutil
import socketserver
import threading
import unittest

from programs import BIN, LATECOMER, ProgramTest, run

PROGRAM = BIN / "example-allreduce"
PAIR = ["env", "LATECOMER_JOB=ours", "LATECOMER_SECRET=ours", "MASTER_ADDR=127.0.0.1", "WORLD_SIZE=2"]

# The range is so narrow that the kernel soon lends rank 1 the port that it is calling.
EARLY_CALLER = """
ip link set lo up
range=/proc/sys/net/ipv4/ip_local_port_range
echo 40008 40011 >$range || exit
RANK=1 "$0" &
until [ $(awk '/^Tcp: [0-9]/ { print $6 }' /proc/net/snmp) -ge 12 ]; do sleep 0.05; done  # Its calls.
echo 32768 60999 >$range
while ss -Htn state established | grep -q 40010; do sleep 0.05; done
RANK=0 "$0" && wait $!
"""


class OddStarts(ProgramTest):
    def setUp(self):
        super().setUp()
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")

    def test_an_early_caller_does_not_take_the_port_of_the_rendezvous(self):
        self.output_of(run(*PAIR, "MASTER_PORT=40010", "unshare", "--net", "sh", "-c", EARLY_CALLER, PROGRAM))

    @unittest.skipUnless(shutil.which("mpiexec.mpich"), "needs MPICH")
    def test_machines_without_ipv4_are_told_so(self):
        job = run("mpiexec.mpich", "-n", 2, "unshare", "--net", "--uts", "sh", "-c",
                  'hostname n$PMI_RANK && ip link set lo up && exec "$0"', PROGRAM)
        self.assertIn("Only IPv4 is supported", job.stdout + job.stderr)

    def test_the_rendezvous_names_a_caller_of_another_release(self):
        # A greeting's length, its magic with an earlier version, and a key.
        caller = r"""ip link set lo up
                     "$0" & while kill -0 $! 2>&-; do
                       printf '\x28\0\0\0lcstart5%032d' 1 >/dev/tcp/127.0.0.1/29500; sleep 0.05; done"""
        job = run(*PAIR, "MASTER_PORT=29500", "RANK=0", "LATECOMER_STARTUP_TIMEOUT=3", "unshare", "--net", "bash", "-c",
                  caller, PROGRAM)
        self.assertRegex(job.stdout + job.stderr, "rank 1 did not come.*a caller has another version of Latecomer")

    def test_a_caller_gives_up_at_once_on_a_rendezvous_of_the_previous_release(self):
        class PreviousRelease(socketserver.StreamRequestHandler):
            ours = b""

            def handle(self):  # It hangs up on our greeting, and returns one with a lower version.
                greeting = self.rfile.read(44)
                PreviousRelease.ours = max(self.ours, greeting[:12])
                if greeting[:12] < self.ours:
                    self.wfile.write(greeting)

        server = self.enterContext(socketserver.TCPServer(("127.0.0.1", 0), PreviousRelease))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        port = server.server_address[1]
        launcher = (LATECOMER, "run", "-n", 1, "--node", 1, "--nodes", 2, "--rendezvous", f"127.0.0.1:{port}")
        for start in (), launcher, (*launcher, "--max-restarts", 1):
            job = run(*PAIR, f"MASTER_PORT={port}", "RANK=1", "LATECOMER_STARTUP_TIMEOUT=20", *start, PROGRAM)
            self.assertIn("the rendezvous has another version", job.stdout + job.stderr)


if __name__ == "__main__":
    unittest.main()
