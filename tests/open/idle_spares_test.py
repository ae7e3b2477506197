"""Open bugs: jobs that are lost beside a healthy spare."""

import shlex
import signal
import time
import unittest

from clusters import SlurmCluster, SshCluster
from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER
from scenes import await_set_up, comes_true

REJOIN_LIMIT_S = 3600
TAKE_OVER_S = 7  # Twice what a spare needs after a loss of power.
RANK = ("sh", "-c", 'case $(hostname) in spare) export SPARE=1; esac; exec "$@" >>worlds', "sh",
        BIN.parent / "tests/rejoiner", REJOIN_LIMIT_S)


class WithSpares:
    def setUp(self):
        super().setUp()
        (self.scratch / "worlds").touch()
        for name in self.names:
            self.addCleanup(self.signal_job_on, name, signal.SIGKILL)

    def had_world(self, *ranks_on_spares):
        return " ".join(["spares", *map(str, ranks_on_spares)]) in (self.scratch / "worlds").read_text().splitlines()

    def await_start(self):
        await_set_up(lambda: self.had_world() and "latecomer" in self.processes_on("spare").values(), "the first world")
        time.sleep(1)

    def promise_spare_for(self, rank):
        comes_true(lambda: self.had_world(rank) or self.head.poll() is not None, TAKE_OVER_S)
        promise(self.had_world(rank), f"no spare has taken the place of node {rank}")


class IdleSpares(WithSpares, SshCluster):
    HOSTS = ("a", "b", "c", "spare")

    @expected_to_fail
    def test_a_spare_replaces_node_0_of_two(self):
        self.head = self.start_job("--hosts", "a,b,spare", "--spares", 1, "--", *RANK, stderr=None)
        self.await_start()
        self.signal_job_on("a", signal.SIGKILL)
        self.promise_spare_for(0)

    @expected_to_fail
    def test_a_spare_replaces_a_node_0_that_has_read_over_64_mib(self):
        source = self.enterContext((self.scratch / "input").open("w+b"))
        source.truncate(70 << 20)
        self.head = self.start_job("--hosts", "a,b,c,spare", "--spares", 1, "--",
                                   "sh", "-c", 'cat >/dev/null; exec "$@"', "sh", *RANK, stdin=source, stderr=None)
        self.await_start()
        self.signal_job_on("a", signal.SIGKILL)
        self.promise_spare_for(0)


class IdleSparesOfSlurm(WithSpares, SlurmCluster):
    HOSTS = ("a", "b", "c", "spare")

    @expected_to_fail
    def test_a_spare_replaces_node_0_under_sbatch(self):
        self.head = self.start("sbatch", "--wait", "--nodes=4", "--no-kill", "--output=/dev/null", "--wrap", shlex.join(
            map(str, [LATECOMER, "run", "--bind", "none", "--hosts", "slurm", "--spares", 1, "--", *RANK])))
        self.await_start()
        self.lose_power("a")
        self.promise_spare_for(0)


if __name__ == "__main__":
    unittest.main()
