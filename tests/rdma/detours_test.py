"""Faults of a fabric's links. The class VerbsLinks runs under scripts/rdma-guest."""

import os
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from fabric_jobs import FabricTest
from open_bugs import promise
from programs import BIN, ProgramTest, run
from soft_roce import TIMEOUT_S, SoftRoceLab, netlab

DRIVE = Path(__file__).resolve().parents[1] / "faults/drive.py"


class Software(FabricTest):
    timeout_s = 20

    def costs_only_time(self, mishap):
        job = self.job(3, 3, "sums", 32768, 50, 0, mishap=mishap)
        self.assertTrue(job.await_lines("STRUCK"), job)
        job.promise_ends("ok", 3, seconds=5)

    def test_a_changed_bit_costs_only_time(self):
        self.costs_only_time("bit")

    def test_a_changed_length_costs_only_time(self):
        self.costs_only_time("length")

    def test_a_reset_costs_only_time(self):
        self.costs_only_time("reset")


class SoftwareLinks(ProgramTest):
    def keeps_promises(self, scenario, seed):
        if obstacle := netlab.why_unavailable():
            self.skipTest(obstacle)
        played = run("env", "LATECOMER_TRANSPORT=libfabric:net", f"TMPDIR={self.scratch}", sys.executable, "-B",
                     DRIVE, "--build", BIN.parent, "--only", scenario, "--seed", seed)
        self.assertRegex(played.stdout, r"(?m)^\{.*\}$", played.stderr)
        promise(played.returncode == 0, "\n".join(played.stdout.splitlines()[1:4]))

    def test_a_wrong_mtu_is_reported_in_time(self):
        self.keeps_promises("link_with_small_mtu", seed=1)

    def test_a_cut_of_tcp_is_blamed_on_its_node_in_time(self):
        self.keeps_promises("tcp_node_cut_off", seed=2)


class VerbsLinks(FabricTest):
    provider, interface, timeout_s = "verbs", "node$node", TIMEOUT_S
    TO_NODE_1 = "filter add dev port1 parent 1: protocol ip u32 match ip dport 4791 0xffff"

    def setUp(self):
        super().setUp()
        self.output_of(run("modprobe", "-a", "sch_htb", "sch_prio", "sch_netem", "cls_u32"))
        self.switch = self.enterContext(SoftRoceLab(3)).switch

    def shape(self, *commands):
        self.switch.run("tc", "-batch", "-", script="\n".join(commands) + "\n")

    def test_congestion_without_loss_costs_only_time(self):
        job = self.job(2, 2, "sums", 131072, 20, 100)
        self.shape("qdisc add dev port1 root handle 1: htb",
                   "class add dev port1 parent 1: classid 1:1 htb rate 120kbit burst 5k",
                   f"{self.TO_NODE_1} flowid 1:1")
        job.await_lines("END", seconds=8)
        self.shape("class change dev port1 classid 1:1 htb rate 10gbit burst 1m cburst 1m")
        job.promise_ends("ok", 2, seconds=30)

    def test_a_late_heir_has_as_long_to_connect_as_any_rank(self):
        job = self.job(6, 3, "shrink", 6000)
        # Only the connection manager's packets have the opcode 0x64.
        self.shape("qdisc add dev port1 root handle 1: prio priomap" + " 0" * 16,
                   "qdisc add dev port1 parent 1:3 netem delay 600ms limit 10000",
                   f"{self.TO_NODE_1} match u8 0x64 0xff at 28 flowid 1:3")
        job.promise_ends("ok", 5, seconds=40)

    def cut_just_after_anothers_pause(self, tcp_too):
        # The rule is there beforehand, since starting a program takes long here.
        tcp = "iifname port2 ip protocol @with drop; oifname port2 ip protocol @with drop;" * tcp_too
        self.switch.run("nft", "-f", "-", script=f"""table bridge cut {{ set on {{ type inet_service; }}
            set with {{ type inet_proto; }}
            chain forward {{ type filter hook forward priority 0;
              iifname port2 udp dport @on drop; oifname port2 udp dport @on drop; {tcp} }}; }}\n""")
        nft = self.enterContext(subprocess.Popen(self.switch.command("nft", "-i"), stdin=subprocess.PIPE,
                                                 stdout=subprocess.DEVNULL, text=True))
        job = self.job(3, 3, "pair")
        time.sleep(1)
        os.kill(job.pid(0), signal.SIGSTOP)
        time.sleep(0.7)
        print("add element bridge cut on { 4791 }; add element bridge cut with { tcp }", file=nft.stdin, flush=True)
        time.sleep(0.3)
        os.kill(job.pid(0), signal.SIGCONT)
        return job

    def test_a_cut_just_after_anothers_pause_is_blamed_on_its_node(self):
        self.cut_just_after_anothers_pause(tcp_too=True).promise_ends("blames 2:", 3, seconds=20)

    def test_a_cut_of_rdma_alone_costs_less_than_the_timeout_and_is_told(self):
        job = self.cut_just_after_anothers_pause(tcp_too=False)
        job.promise_ends("ok", 3, seconds=120)
        self.assertLess(max(map(float, job.lines("LONGEST"))), self.timeout_s, job)
        self.assertIn("TCP is used in its place", str(job))


if __name__ == "__main__":
    unittest.main()
