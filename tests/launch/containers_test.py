"""Ranks that each have a rootless container, which is a user namespace, and perhaps a process namespace."""

import itertools
import re
import sys
import unittest

from programs import BIN, LATECOMER, ProgramTest, run, run_job

ROOTLESS = "unshare", "--map-root-user"
# The shell stays, because the first process of a namespace cannot signal itself.
PROCESS_NAMESPACE = "--pid", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"
OWN_PROCESSES = *ROOTLESS, *PROCESS_NAMESPACE
MEET = BIN.parent / "tests/meet"
PYTHON = "env", f"PYTHONPATH={BIN.parent / 'python'}", sys.executable, "-B", "-c"
SUMS = """
import latecomer, numpy
with latecomer.init() as world, world.split(world.rank % 2) as half:
    own = world.empty(1 << 18)
    own[:] = world.rank
    assert (world.allreduce(own) == 6).all() and (half.allreduce(own) == 2 + world.rank % 2 * 2).all()
    print("nodes", world.node(3) + 1)
"""
SUM_BY_MPI = """
import numpy
from mpi4py import MPI
value = numpy.ones(1)
MPI.COMM_WORLD.Allreduce(MPI.IN_PLACE, value)
print(value)
"""
# Rank 0 has offered the new communicator's file, but can no longer hand it out.
SPLIT = """
import latecomer, os, signal, threading, time
world = latecomer.init()
if world.rank == 0:
    threading.Timer(0.2, os.kill, (os.getpid(), signal.{})).start()
else:
    time.sleep(0.4)
    start_s = time.monotonic()
try:
    world.dup()
except latecomer.Error as error:
    print("blamed", error.failed_ranks, "after", time.monotonic() - start_s + 0.2, flush=True)
    os._exit(1)
"""


class Containers(ProgramTest):
    def setUp(self):
        if run(*ROOTLESS, "true").returncode:
            self.skipTest("cannot make user namespaces here")

    def test_they_share_memory_also_in_parts_of_the_job(self):
        with_the_hosts_proc = *ROOTLESS, "--pid", "--kill-child"
        for container, nodes in itertools.product([ROOTLESS, OWN_PROCESSES, with_the_hosts_proc], [1, 2]):
            finished = run_job(4, nodes, *container, *PYTHON, SUMS)
            self.assertEqual(self.output_of(finished).count(f"nodes {nodes}"), 4)
            self.assertEqual(finished.stderr, "")

    def test_also_with_a_rank_that_has_none(self):
        some = "sh", "-c", f'[ $RANK = 0 ] || exec {" ".join(ROOTLESS)} "$@"; exec "$@"', "sh"
        self.assertEqual(self.output_of(run_job(4, 1, *some, *PYTHON, SUMS)).count("nodes 1"), 4)

    def test_also_with_a_host_name_each(self):
        named = *ROOTLESS, "--uts", "sh", "-c", 'hostname "container$RANK" && exec "$@"', "sh"
        for nodes in 1, 2:
            self.assertEqual(self.output_of(run_job(4, nodes, *named, *PYTHON, SUMS)).count(f"nodes {nodes}"), 4)

    def test_also_when_they_meet_through_mpi(self):
        shim, python = BIN.parent / "lib/liblatecomer-openmpi.so", ("/usr/bin/python3", "-c")
        if not shim.exists() or run(*python, "import mpi4py, numpy").returncode:
            self.skipTest("needs Open MPI and mpi4py")
        # Open MPI 4's own shared memory crashes between these containers, and PMIx refuses a user with another id.
        finished = run("mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "-n", 2, "--mca", "pml", "ob1",
                       "--mca", "btl", "self,tcp", "--mca", "btl_tcp_if_include", "lo",
                       "unshare", "--map-current-user", *PROCESS_NAMESPACE,
                       "env", f"LD_PRELOAD={shim}", *python, SUM_BY_MPI)
        self.assertEqual(self.output_of(finished).count("[2.]"), 2)
        self.assertNotIn("latecomer:", finished.stderr)

    def test_an_owner_that_dies_or_stops_in_a_split_is_blamed_in_time(self):
        for container, name in itertools.product([ROOTLESS, OWN_PROCESSES], ["SIGKILL", "SIGSTOP"]):
            finished = run(LATECOMER, "run", "-n", 3, "--", *container, *PYTHON, SPLIT.format(name))
            delays_s = re.findall(r"blamed \[0\] after (\S+)", finished.stdout)
            self.assertEqual(len(delays_s), 2, finished)
            self.assertLess(max(map(float, delays_s)), 2)

    def test_those_that_cannot_be_told_from_strangers_share_none(self):
        self.assertIn("node 1/2", self.output_of(run_job(2, 1, "unshare", "--user", MEET)))

    def test_they_are_told_why_they_share_none(self):
        finished = run_job(4, 1, "unshare", "--user", *PYTHON, SUMS)
        self.assertEqual(self.output_of(finished).count("nodes 4"), 4)
        self.assertEqual(finished.stderr.count("ranks 0 and 1 are on one machine"), 1)


if __name__ == "__main__":
    unittest.main()
