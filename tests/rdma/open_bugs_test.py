"""The open bugs of the libfabric transport. The classes named Verbs... run under scripts/rdma-guest."""

import os
import re
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run
from soft_roce import TIMEOUT_S, SoftRoceLab, netlab

CLIENT = BIN.parent / "tests/fabric_client"
DRIVE = Path(__file__).resolve().parents[1] / "faults/drive.py"
SET_UP_S = 200


def within(seconds, condition):
    limit = time.monotonic() + seconds
    while not condition() and time.monotonic() < limit:
        time.sleep(0.05)
    return condition()


class Job:
    """Runs fabric_client. `interface` is for a shell, in which $node is set."""

    def __init__(self, log, ranks, nodes, play, interface, settings):
        self._log = log
        with log.open("w") as output:
            self._launcher = subprocess.Popen(
                list(map(str, [LATECOMER, "run", "-n", ranks, "--emulate-nodes", nodes, "--bind", "none",
                               "--label", "none", "--grace", SET_UP_S, "--", "sh", "-c",
                               f'node=$((RANK / {ranks // nodes})); LATECOMER_INTERFACE={interface} exec "$@"',
                               "sh", CLIENT, *play])),
                env=os.environ | settings, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def __str__(self):
        return self._log.read_text(errors="replace")

    def lines(self, start):
        """The rest of each line that starts so."""
        return re.findall(rf"(?m)^{start}\s*(.*)\n", str(self))

    def await_lines(self, start, count=1, seconds=SET_UP_S):
        within(seconds, lambda: len(self.lines(start)) >= count or self._launcher.poll() is not None)
        return self.lines(start)

    def pid(self, rank):
        found = self.await_lines(f"READY {rank} ")
        assert found, f"rank {rank} did not start:\n{self}"
        return int(found[0])

    def promise_ends(self, pattern, ranks, seconds):
        ends = self.await_lines(r"END \d+", ranks, seconds)
        promise(len(ends) == ranks and all(re.match(pattern, end) for end in ends),
                f"{len(ends)} of {ranks} ranks ended: {[end[:200] for end in ends]}")

    def close(self):
        self._launcher.kill()  # Its ranks die with it.
        self._launcher.wait()


class FabricTest(ProgramTest):
    provider, interface, timeout_s = "net", "lo", 2

    def job(self, ranks, nodes, *play, mishap="", timeout_s=None):
        job = Job(self.scratch / "log", ranks, nodes, play, self.interface,
                  {"LATECOMER_TRANSPORT": f"libfabric:{self.provider}", "MISHAP": mishap,
                   "LATECOMER_TIMEOUT": str(timeout_s or self.timeout_s)})
        self.addCleanup(job.close)
        job.pid(0)
        return job


class Software(FabricTest):
    timeout_s = 20

    def costs_only_time(self, mishap):
        job = self.job(3, 3, "sums", 32768, 50, 0, mishap=mishap)
        self.assertTrue(job.await_lines("STRUCK"), job)
        job.promise_ends("ok", 3, seconds=5)

    @expected_to_fail
    def test_a_changed_bit_costs_only_time(self):
        self.costs_only_time("bit")

    @expected_to_fail
    def test_a_changed_length_costs_only_time(self):
        self.costs_only_time("length")

    @expected_to_fail
    def test_a_reset_costs_only_time(self):
        self.costs_only_time("reset")

    def test_no_healthy_rank_is_blamed_after_a_shrink(self):
        for _ in range(8):  # It depends on the order of the ports.
            job = self.job(6, 3, "shrink", 200, mishap="slow-accept")
            job.promise_ends("ok", 5, seconds=10)
            job.close()


class SoftwareLinks(ProgramTest):
    def keeps_promises(self, scenario, seed):
        if obstacle := netlab.why_unavailable():
            self.skipTest(obstacle)
        played = run("env", "LATECOMER_TRANSPORT=libfabric:net", f"TMPDIR={self.scratch}", sys.executable, "-B",
                     DRIVE, "--build", BIN.parent, "--only", scenario, "--seed", seed)
        self.assertRegex(played.stdout, r"(?m)^\{.*\}$", played.stderr)
        promise(played.returncode == 0, "\n".join(played.stdout.splitlines()[1:4]))

    @expected_to_fail
    def test_a_wrong_mtu_is_reported_in_time(self):
        self.keeps_promises("link_with_small_mtu", seed=1)

    @expected_to_fail
    def test_a_cut_of_tcp_is_blamed_on_its_node_in_time(self):
        self.keeps_promises("tcp_node_cut_off", seed=2)


class Verbs(FabricTest):
    provider, interface, timeout_s = "verbs", "rdma0", TIMEOUT_S

    def test_a_rank_that_resumes_after_its_peer_has_left_gets_the_error(self):
        job = self.job(2, 2, "sums", 1, 1000000, 0, mishap="pause")
        self.assertTrue(job.await_lines("STRUCK") and job.await_lines("END 0"), job)
        within(SET_UP_S, lambda: not Path(f"/proc/{job.pid(0)}").exists())
        os.kill(job.pid(1), signal.SIGCONT)
        job.promise_ends("blames", 2, seconds=20)

    def test_a_rank_that_is_paused_while_its_peer_is_killed_gets_the_error(self):
        job = self.job(3, 3, "sums", 1, 1000000, 0, mishap="pause", timeout_s=20)
        self.assertTrue(job.await_lines("STRUCK"), job)
        job.await_lines("END", seconds=0.5)  # For the peer to ask why nothing is acknowledged.
        os.kill(job.pid(0), signal.SIGKILL)
        within(SET_UP_S, lambda: not Path(f"/proc/{job.pid(0)}").exists())
        os.kill(job.pid(1), signal.SIGCONT)
        job.promise_ends("blames 0:", 2, seconds=30)

    def test_failed_communicators_give_back_their_locked_memory(self):
        job = self.job(2, 2, "abandon", timeout_s=20)
        kib = [int(line.split()[0]) for line in job.await_lines("VmPin:", 3)]
        self.assertEqual(len(kib), 3, job)
        promise(kib[-1] - kib[0] < 4096, f"after each failure, so many KiB were locked: {kib}")


class VerbsLinks(FabricTest):
    provider, interface, timeout_s = "verbs", "node$node", TIMEOUT_S
    TO_NODE_1 = "filter add dev port1 parent 1: protocol ip u32 match ip dport 4791 0xffff"

    def setUp(self):
        super().setUp()
        self.output_of(run("modprobe", "-a", "sch_htb", "sch_prio", "sch_netem", "cls_u32"))
        self.switch = self.enterContext(SoftRoceLab(3)).switch

    def shape(self, *commands):
        self.switch.run("tc", "-batch", "-", script="\n".join(commands) + "\n")

    @expected_to_fail
    def test_congestion_without_loss_costs_only_time(self):
        job = self.job(2, 2, "sums", 131072, 20, 100)
        self.shape("qdisc add dev port1 root handle 1: htb",
                   "class add dev port1 parent 1: classid 1:1 htb rate 120kbit burst 5k",
                   f"{self.TO_NODE_1} flowid 1:1")
        job.await_lines("END", seconds=8)
        self.shape("class change dev port1 classid 1:1 htb rate 10gbit burst 1m cburst 1m")
        job.promise_ends("ok", 2, seconds=30)

    @expected_to_fail
    def test_a_late_heir_has_as_long_to_connect_as_any_rank(self):
        job = self.job(6, 3, "shrink", 6000)
        # Only the connection manager's packets have the opcode 0x64.
        self.shape("qdisc add dev port1 root handle 1: prio priomap" + " 0" * 16,
                   "qdisc add dev port1 parent 1:3 netem delay 600ms limit 10000",
                   f"{self.TO_NODE_1} match u8 0x64 0xff at 28 flowid 1:3")
        job.promise_ends("ok", 5, seconds=40)

    @expected_to_fail
    def test_a_cut_just_after_anothers_pause_is_blamed_on_its_node(self):
        # The rule is there beforehand, since starting a program takes long here.
        self.switch.run("nft", "-f", "-", script="""table bridge cut { set on { type inet_service; }
            chain forward { type filter hook forward priority 0;
              iifname port2 udp dport @on drop; oifname port2 udp dport @on drop; }; }\n""")
        nft = self.enterContext(subprocess.Popen(self.switch.command("nft", "-i"), stdin=subprocess.PIPE,
                                                 stdout=subprocess.DEVNULL, text=True))
        job = self.job(3, 3, "pair")
        time.sleep(1)
        os.kill(job.pid(0), signal.SIGSTOP)
        time.sleep(0.7)
        print("add element bridge cut on { 4791 }", file=nft.stdin, flush=True)
        time.sleep(0.3)
        os.kill(job.pid(0), signal.SIGCONT)
        job.promise_ends("blames 2:", 3, seconds=20)


if __name__ == "__main__":
    unittest.main()
