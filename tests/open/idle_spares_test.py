"""Open bugs: jobs that are lost beside a healthy spare."""

import shlex
import signal
import socket
import time
import unittest

from clusters import SlurmCluster, SshCluster
from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import await_set_up, comes_true

REJOIN_LIMIT_S = 3600
TAKE_OVER_S = 7  # Twice what a spare needs after a loss of power.
RANK = ("sh", "-c", 'case $(hostname) in spare*) export SPARE=1; esac; exec "$@" >>worlds', "sh",
        BIN.parent / "tests/rejoiner", REJOIN_LIMIT_S)


def can_listen_on(port):
    try:
        socket.create_server(("", port)).close()
    except OSError:
        return False
    return True


class WithSpares:
    def setUp(self):
        super().setUp()
        (self.scratch / "worlds").touch()
        for name in self.names:
            self.addCleanup(self.signal_job_on, name, signal.SIGKILL)

    def launch(self, hosts, *options):
        self.head = self.start_job("--hosts", hosts, "--spares", hosts.count("spare"), *options, "--", *RANK, stderr=None)

    def had_world(self, *ranks_on_spares):
        return " ".join(["spares", *map(str, ranks_on_spares)]) in (self.scratch / "worlds").read_text().splitlines()

    def await_daemons(self, *names):
        await_set_up(lambda: all("latecomer" in self.processes_on(name).values() for name in names), "the daemons")
        time.sleep(1)

    def await_start(self, *spares):
        await_set_up(self.had_world, "the first world")
        self.await_daemons(*spares)

    def promise_spare_for(self, rank):
        comes_true(lambda: self.had_world(rank) or self.head.poll() is not None, TAKE_OVER_S)
        promise(self.had_world(rank), f"no spare has taken the place of node {rank}")


class IdleSpares(WithSpares, SshCluster):
    HOSTS = ("a", "b", "c", "d", "e", "spare1", "spare2")

    @expected_to_fail
    def test_a_dead_spare_does_not_keep_the_next_away(self):
        self.launch("a,b,c,spare1,spare2")
        self.await_start("spare1", "spare2")
        self.lose_power("c")
        time.sleep(0.5)
        self.lose_power("spare1")
        self.promise_spare_for(2)

    @expected_to_fail
    def test_a_spare_for_node_0_outlasts_its_start_up_timeout(self):
        self.environment["LATECOMER_STARTUP_TIMEOUT"] = "3"
        self.launch("a,b,c,d,e,spare1")
        self.await_start("spare1")
        late = [pid for pid, name in self.processes_on("b").items() if name == "rejoiner"]
        run("kill", "-STOP", *late)
        self.signal_job_on("a", signal.SIGKILL)
        time.sleep(6)
        run("kill", "-CONT", *late)
        self.promise_spare_for(0)

    @expected_to_fail
    def test_a_spares_port_is_kept_for_it(self):
        self.launch("a,b,c,spare1", "--ports", "20000-20010")
        self.await_start("spare1")
        ports = range(20000, 20011)
        taken = [port for port in ports if self.node["spare1"].call(lambda port=port: can_listen_on(port))]
        promise(len(taken) < len(ports), "another job can take the port on which the spare would be node 0")

    @expected_to_fail
    def test_a_spare_replaces_node_0_of_two(self):
        self.launch("a,b,spare1")
        self.await_start("spare1")
        self.signal_job_on("a", signal.SIGKILL)
        self.promise_spare_for(0)


class IdleSparesAtTheStart(WithSpares, SshCluster):
    HOSTS = ("a", "b", "c", "spare1")

    def setUp(self):
        super().setUp()
        self.environment["LATECOMER_STARTUP_TIMEOUT"] = "5"

    @expected_to_fail
    def test_a_spare_replaces_a_host_that_cannot_reach_node_0(self):
        self.lab.cut([self.names.index("b")], [self.names.index("a")])
        self.launch("a,b,c,spare1")
        self.await_daemons("spare1")
        self.promise_spare_for(1)

    @expected_to_fail
    def test_a_spare_replaces_a_host_that_is_lost_before_its_ranks_start(self):
        (self.scratch / "slow-ssh").write_text(
            'while [ "$1" = b ] && [ ! -e go ]; do sleep 0.05; done; exec ssh "$@"\n')
        self.launch("a,b,c,spare1", "--remote-shell", "sh slow-ssh")
        self.await_daemons("c", "spare1")
        self.lose_power("c")
        time.sleep(2)
        (self.scratch / "go").touch()
        self.promise_spare_for(2)


class IdleSparesOfSlurm(WithSpares, SlurmCluster):
    HOSTS = ("a", "b", "c", "spare1")

    @expected_to_fail
    def test_a_spare_replaces_node_0_under_sbatch(self):
        self.head = self.start("sbatch", "--wait", "--nodes=4", "--no-kill", "--output=/dev/null", "--wrap", shlex.join(
            map(str, [LATECOMER, "run", "--bind", "none", "--hosts", "slurm", "--spares", 1, "--", *RANK])))
        self.await_start("spare1")
        self.lose_power("a")
        self.promise_spare_for(0)


if __name__ == "__main__":
    unittest.main()
