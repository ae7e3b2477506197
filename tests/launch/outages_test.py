"""What happens between the `--hosts` command and its hosts ends no job."""

import os
import signal
import subprocess
import sys
import time
import unittest

from clusters import SshCluster, wait_until
from programs import BIN, LATECOMER, run

AWAIT = "await() { until [ -e $1 ]; do sleep 0.05; done; }; "
TAKES_THE_PORTS = """
import socket, sys
held = {port: socket.socket(type=socket.SOCK_DGRAM) for port in range(20000, 20011)}
for port, each in held.items():
    each.bind(("", port))
print("taken", flush=True)
sys.stdin.read()
"""


class Job(SshCluster):
    def begin(self, script, *options, hosts="a,b", **how):
        job = self.start_job("--hosts", hosts, *options, "--label", "none", "--", "sh", "-c", AWAIT + script, **how)
        wait_until(lambda: len(list(self.scratch.glob("up*"))) == 2, "the ranks")
        for file in self.scratch.glob("up*"):
            file.unlink()
        return job

    def go(self):
        (self.scratch / "go").touch()

    def cut_from_command(self, *names):
        return self.lab.cut([self.names.index(name) for name in names], [self.names.index("login")])

    def reset(self):
        self.node["login"].run("ss", "--kill", "dport", "=", 22)


class Outages(Job):
    def test_an_idle_spare_that_is_still_heard_ends_nothing(self):
        job = self.begin("touch up$RANK; await go; echo done", "--spares", 1, "--grace", 1, hosts="a,b,c")
        cut = self.cut_from_command("a", "b")
        time.sleep(5)
        self.lab.heal(cut)
        self.go()
        self.assertEqual(self.output_of(self.finish(job)), "done\ndone\n")

    def test_a_host_that_another_still_hears_keeps_its_output(self):
        job = self.begin("touch up$RANK; await go; echo done; exit 7", "--grace", 1)
        cut = self.cut_from_command("b")
        self.go()
        time.sleep(5)
        self.lab.heal(cut)
        finished = self.finish(job)
        self.assertEqual((finished.returncode, finished.stdout), (7, "done\ndone\n"), finished.stderr)

    def test_a_term_that_arrives_only_as_its_host_is_given_up_still_gives_the_grace(self):
        job = self.begin("trap 'sleep 0.2; touch saved$RANK; exit' TERM; touch up$RANK; await go", "--grace", 5)
        daemon = self.daemon_and_launcher_on("b")[0]
        os.kill(daemon, signal.SIGSTOP)
        job.terminate()
        self.assertTrue(any("giving up" in line for line in job.stderr))
        time.sleep(0.2)
        os.kill(daemon, signal.SIGCONT)
        wait_until((self.scratch / "saved1").exists, "the checkpoint")

    def test_the_end_of_one_job_ends_no_other_that_could_share_its_ssh(self):
        config = self.scratch / "ssh_config"
        config.write_text(f"ControlMaster auto\nControlPath {self.scratch}/%h\n{config.read_text()}")
        first = self.begin("touch up$RANK; await go", "--remote-shell", "ssh")
        second = self.begin("touch up$RANK; await later; echo done")
        self.go()
        self.assertEqual(first.wait(60), 0)
        (self.scratch / "later").touch()
        finished = self.finish(second)
        self.assertEqual((self.output_of(finished), finished.stderr), ("done\ndone\n", ""))


class OutagesAmongMany(Job):
    HOSTS = tuple(f"h{number}" for number in range(17))

    def test_any_host_can_say_that_a_silent_one_lives(self):
        job = self.begin("case $RANK in 0) touch up0; await go; echo done;; 1) touch up1; await cut;; esac; exit 7",
                         "--grace", 1, hosts=",".join(self.HOSTS))
        time.sleep(1)
        cut = self.cut_from_command(*set(self.HOSTS) - {"h1"})
        (self.scratch / "cut").touch()
        time.sleep(6)
        self.lab.heal(cut)
        self.go()
        finished = self.finish(job)
        self.assertEqual((finished.returncode, finished.stdout), (7, "done\n"), finished.stderr)


class BesideAnotherJob(Job):
    HOSTS = ("a", "b")

    def cut_beside_a_deaf_witness(self):
        job = self.begin("touch up$RANK; await cut; [ $RANK = 1 ] || { await go; echo done; }", "--grace", 1, "--ports", "20000-20010")
        other = self.enterContext(subprocess.Popen(self.node["b"].command(sys.executable, "-c", TAKES_THE_PORTS),
                                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.assertTrue(other.stdout.readline())
        cut = self.cut_from_command("a")
        (self.scratch / "cut").touch()
        return job, cut


class LossesBesideAnotherJob(BesideAnotherJob):
    def test_the_command_still_ends(self):
        self.environment["LATECOMER_STARTUP_TIMEOUT"] = "20"
        job, _ = self.cut_beside_a_deaf_witness()
        self.assertEqual(job.wait(100), 255)


class OutagesBesideAnotherJob(BesideAnotherJob):
    def test_a_host_whose_port_is_taken_is_no_witness(self):
        job, cut = self.cut_beside_a_deaf_witness()
        time.sleep(36)  # A silent host has 33 s.
        self.lab.heal(cut)
        self.go()
        self.assertEqual(self.output_of(self.finish(job)), "done\n")


class ResetsOfSsh(Job):
    def test_they_lose_and_repeat_no_byte(self):
        with (self.scratch / "out").open("wb") as out:
            job = self.begin("touch up$RANK; exec cat", stdin=subprocess.PIPE, stdout=out, text=False)
        parts = [os.urandom(1_000_000) for _ in range(3)]
        for part in parts:
            job.stdin.write(part)
            self.reset()
        finished = self.finish(job)
        self.assertEqual(finished.returncode, 0, finished.stderr)
        self.assertIn(b"calling again", finished.stderr)
        self.assertTrue((self.scratch / "out").read_bytes() == b"".join(parts))

    def test_ranks_that_cannot_be_called_again_get_their_grace(self):
        job = self.begin("trap 'seq 100000; touch saved$RANK; exit' TERM; touch up$RANK; await never", "--grace", 60)
        (self.scratch / "ssh").write_text("#!/bin/sh\nexit 255\n")
        self.reset()
        self.assertEqual(self.finish(job).returncode, 255)
        wait_until(lambda: len(list(self.scratch.glob("saved*"))) == 2, "both ranks to save")

    def test_a_killed_command_still_kills_the_ranks_without_grace(self):
        job = self.begin("trap 'touch warned' TERM; touch up$RANK; await go; echo again; await never")
        self.reset()
        self.go()
        self.assertEqual([job.stdout.readline() for _ in range(2)], ["again\n"] * 2)
        job.send_signal(signal.SIGKILL)
        wait_until(lambda: not self.leftovers(), "the job's processes to end")
        self.assertFalse((self.scratch / "warned").exists())

    def test_so_does_a_kill_of_its_process_group(self):
        job = self.begin("trap 'touch warned' TERM; touch up$RANK; await never", "--grace", 1, process_group=0)
        os.killpg(job.pid, signal.SIGKILL)
        wait_until(lambda: not self.leftovers(), "the job's processes to end")
        self.assertFalse((self.scratch / "warned").exists())

    def test_one_after_a_new_installation_costs_nothing(self):
        program = self.scratch / "bin/latecomer"
        (self.scratch / "lib").symlink_to(BIN.parent / "lib")
        self.output_of(run("install", "-D", LATECOMER, program))
        job = self.start(program, "run", "--hosts", "a", "--", "sh", "-c", AWAIT + "echo up; await go")
        self.assertEqual(job.stdout.readline(), "up\n")
        self.output_of(run("install", LATECOMER, program))
        self.reset()
        self.go()
        self.output_of(self.finish(job))


class LateResetsOfSsh(Job):
    def test_a_host_waits_for_a_command_whose_tcp_has_backed_off(self):
        job = self.begin("touch up$RANK; await go")
        cut = self.cut_from_command("a")
        self.node["a"].run("ss", "--kill", "sport", "=", 22)
        time.sleep(9.5)
        self.lab.heal(cut)
        time.sleep(3)
        self.go()
        self.output_of(self.finish(job))


if __name__ == "__main__":
    unittest.main()
