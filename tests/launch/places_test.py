"""Which machines lose their places to waiting spares."""

import os
import queue
import secrets
import signal
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

from programs import BIN, LATECOMER, ProgramTest, run

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab

NODES = 5
FOR_EVER_S = 3600  # A place that is held for three quarters of this fails the test.
HANG_S = 60
AWAY_S = 3  # Longer than the shortest vacancy.

# Machine 1's launcher is frozen during a rejoin, and a spare is waiting.
# It thaws while its place is held against the spare, and is lost 10 s later.
THAWED = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
meet=$1
machine() {
  WHO=$1 THEN=$2 "$0" run -n 1 --node $3 $4 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
    --label none -- sh -c '"$0" >/dev/null && eval "$THEN" && echo $WHO' "$meet"
}
printf '#!/bin/sh\\nLATECOMER_STARTUP_TIMEOUT=${HASTY:-${LATECOMER_STARTUP_TIMEOUT:-60}} exec %s\\n' "$meet" >meet
chmod +x meet; meet=./meet
machine host 'until [ -s frozen ]; do sleep 0.05; done; "$0" >/dev/null && touch thawed && sleep 10 &&
  LATECOMER_STARTUP_TIMEOUT=4 "$0" >/dev/null' 0 &
machine old 'sleep 0.2; kill -STOP $PPID; echo $PPID >frozen; "$0" >/dev/null && sleep 10' 1 &
until [ -s frozen ]; do sleep 0.05; done
HASTY=8 LATECOMER_STARTUP_TIMEOUT=25 machine spare true 1 --replacement &
sleep 3.5
kill -CONT $(cat frozen)
wait
"""


class JobWithSpares(unittest.TestCase):
    """Each machine is a network namespace, with one rank."""

    def start(self, limit_s=FOR_EVER_S, hosts_prefix=(), before_each=lambda node: None):
        if obstacle := netlab.why_unavailable():
            self.skipTest(obstacle)
        self.lab = self.enterContext(netlab.Lab(NODES + 3))
        self.limit_s = limit_s
        self.environment = os.environ | {"LATECOMER_JOB": "places", "LATECOMER_SECRET": secrets.token_hex(16)}
        host = self.launch(0, 0, prefix=hosts_prefix)
        self.launchers = [host]
        for node in range(1, NODES):
            before_each(node)
            self.launchers.append(self.launch(node, node))
        self.lines = queue.Queue()
        threading.Thread(target=lambda: [self.lines.put(line.split()) for line in host.stdout], daemon=True).start()
        self.assert_next_world_has_spares()

    def launch(self, machine, node, *options, prefix=()):
        launcher = self.enterContext(subprocess.Popen(self.lab.nodes[machine].command(
            *prefix, LATECOMER, "run", "-n", 1, "--node", node, "--nodes", NODES, "--bind", "none",
            "--rendezvous", f"{self.lab.nodes[0].address}:29500", "--max-restarts", 1, "--grace", FOR_EVER_S,
            *options, "--", BIN.parent / "tests/rejoiner", self.limit_s),
            env=self.environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True))
        self.addCleanup(launcher.kill)
        return launcher

    def launch_spares(self, *nodes):
        for node in nodes:
            self.launch(NODES + node, node, "--replacement", prefix=("env", "SPARE=1"))

    def cut_off(self, *nodes):
        return self.lab.cut(nodes, [other for other in range(len(self.lab.nodes)) if other not in nodes])

    def signal_machine(self, node, number):
        launcher = self.launchers[node].pid
        for pid in [launcher, *Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()]:
            os.kill(int(pid), number)

    def await_line(self, first_word):
        while (words := self.lines.get(timeout=HANG_S))[0] != first_word:
            pass
        return words[1:]

    def assert_next_world_has_spares(self, *nodes):
        self.assertEqual(tuple(map(int, self.await_line("spares"))), nodes)


class LostPlaces(JobWithSpares):
    def test_dead_machines_are_not_waited_for(self):
        self.start()
        self.launch_spares(1, 2)
        self.launchers[1].kill()
        self.launchers[2].kill()
        self.assert_next_world_has_spares(1, 2)

    def test_nor_is_one_silent_machine_that_the_verdict_blames_but_a_second_is(self):
        self.start()
        self.cut_off(1)
        self.await_line("failed")
        second = self.cut_off(2)
        self.launch_spares(1, 2)
        time.sleep(2 + AWAY_S)  # It was at the rendezvous, which takes that much longer to miss it.
        self.lab.heal(second)
        self.assert_next_world_has_spares(1)

    def test_a_frozen_machine_has_most_of_a_short_limit(self):
        self.start(limit_s=6)
        self.launch_spares(1)
        frozen_at = time.monotonic()
        self.signal_machine(1, signal.SIGSTOP)
        self.addCleanup(self.signal_machine, 1, signal.SIGCONT)
        self.assert_next_world_has_spares(1)
        self.assertGreater(time.monotonic() - frozen_at, 4.5)

    def test_a_new_node_0_gives_no_granted_place_back(self):
        self.start()
        self.launchers[1].send_signal(signal.SIGSTOP)
        cut = self.cut_off(1)
        self.await_line("failed")
        spare = self.launch(NODES + 1, 1, "--replacement", prefix=("env", "FAILS_AT_ONCE=1"))
        spare.wait(HANG_S)
        self.launchers[0].kill()
        self.launchers[0].wait()
        self.lab.heal(cut)
        self.launchers[1].send_signal(signal.SIGCONT)
        self.launch(0, 0, "--replacement")
        self.assertEqual(self.launchers[1].wait(HANG_S), 1)


class KeptPlaces(JobWithSpares):
    def test_of_founders_that_have_missed_the_answer(self):
        def cut_all_but_the_last(node):
            if node != NODES - 1:
                return
            time.sleep(1)  # They are waiting by then.
            heal = threading.Timer(AWAY_S, self.lab.heal, [self.cut_off(1, 2, 3)])
            heal.start()
            self.addCleanup(heal.join)

        self.start(before_each=cut_all_but_the_last)

    def test_of_a_silent_machine_that_the_verdict_does_not_blame(self):
        self.start()
        self.signal_machine(1, signal.SIGSTOP)
        self.await_line("failed")
        cut = self.cut_off(2)
        self.launch_spares(2)
        time.sleep(2.5)  # Until the rendezvous misses it.
        self.signal_machine(1, signal.SIGCONT)
        time.sleep(AWAY_S)
        self.lab.heal(cut)
        self.assert_next_world_has_spares()

    def heal_in_the_rejoin(self, cut):
        self.launch_spares(1, 2)
        self.await_line("failed")
        time.sleep(AWAY_S)
        self.lab.heal(cut)

    def test_of_two_silent_machines_that_it_blames(self):
        self.start()
        self.heal_in_the_rejoin(self.cut_off(1, 2))
        self.assert_next_world_has_spares()

    def test_of_a_silent_machine_beside_a_dead_one(self):
        self.start()
        cut = self.cut_off(2)
        self.launchers[1].kill()
        self.heal_in_the_rejoin(cut)
        self.assert_next_world_has_spares(1)

    def test_of_a_silent_machine_beside_a_restarted_rank(self) -> None:
        self.start()
        cut = self.cut_off(2)
        self.await_line("failed")
        launcher = self.launchers[1].pid
        for pid in Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split():
            if Path(f"/proc/{pid}/comm").read_text() == "rejoiner\n":
                os.kill(int(pid), signal.SIGKILL)
        self.launch_spares(2)
        time.sleep(AWAY_S)
        self.lab.heal(cut)
        self.assert_next_world_has_spares()

    def test_of_a_frozen_machine_whose_kernel_has_not_been_asked_since_a_cut_of_two_healed(self):
        self.start()
        self.launch_spares(1)
        self.signal_machine(1, signal.SIGSTOP)
        cut = self.cut_off(1, 2)
        self.await_line("failed")
        time.sleep(8)  # TCP repeats the probe after 6 s, and then after 13 s.
        self.lab.heal(cut)
        time.sleep(5)
        self.signal_machine(1, signal.SIGCONT)
        self.assert_next_world_has_spares()

    def assert_a_freeze_costs_no_place(self):
        self.launch_spares(1)
        self.signal_machine(1, signal.SIGSTOP)
        self.await_line("failed")
        time.sleep(AWAY_S)
        self.signal_machine(1, signal.SIGCONT)
        self.assert_next_world_has_spares()

    def test_of_a_frozen_machine_though_the_host_has_few_descriptors(self):
        self.start(hosts_prefix=("prlimit", "--nofile=96"))
        self.assert_a_freeze_costs_no_place()

    def test_of_a_frozen_machine_whose_tether_was_reset_before(self):
        self.start()
        self.lab.nodes[1].run("ss", "--kill", "dport", "=", 29500)
        self.assert_a_freeze_costs_no_place()


class KeptSpares(ProgramTest):
    def test_a_freeze_that_ends_well_leaves_the_spare_for_a_later_loss(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        job = run("env", "-C", self.scratch, "unshare", "--net", "sh", "-c", THAWED, LATECOMER, BIN.parent / "tests/meet")
        self.assertTrue((self.scratch / "thawed").exists(), job.stderr)
        self.assertCountEqual(job.stdout.split(), ["host", "old", "spare"], job.stderr)


if __name__ == "__main__":
    unittest.main()
