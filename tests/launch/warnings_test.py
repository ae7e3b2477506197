"""A signal reaches each rank once, however it is sent."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from clusters import SlurmCluster, SshCluster, wait_until
from programs import LATECOMER, ProgramTest

# It notes each signal in its file, and ends when there is a file `end`.
RANK = (sys.executable, "-c", """
import os, signal
numbers = [signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM, signal.SIGQUIT]
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
with open("got" + os.environ["RANK"], "w", buffering=1) as got:
    while not os.path.exists("end"):
        if caught := signal.sigtimedwait(numbers, 0.02):
            print(caught.si_signo, file=got)
""")


def family_of(pid):
    children = [child for file in Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()]
    return [pid, *(member for child in children for member in family_of(int(child)))]


def kill_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Counting:
    def got(self):
        return [list(map(int, file.read_text().split())) for file in self.scratch.glob("got*")]

    def await_ranks(self):
        self.expected = []
        wait_until(lambda: len(self.got()) == 2, "the ranks")

    def expect(self, *numbers):
        self.expected += numbers
        wait_until(lambda: min(map(len, self.got())) >= len(self.expected), "the signal")
        time.sleep(1.2)  # For a copy to arrive, and for the next signal not to be taken for one.
        self.assertEqual(self.got(), [self.expected] * 2)

    def end(self, job):
        (self.scratch / "end").touch()
        return job.wait(60)


class WarningsOnOneMachine(Counting, ProgramTest):
    def test_to_the_launcher_to_its_group_and_to_every_process(self):
        job = self.enterContext(subprocess.Popen([LATECOMER, "run", "-n", "2", "--grace", "600", *RANK], cwd=self.scratch,
                                                 stdin=subprocess.DEVNULL, start_new_session=True))
        self.addCleanup(job.kill)
        self.await_ranks()
        job.send_signal(signal.SIGUSR1)
        wait_until(lambda: all(self.got()), "the first of two")
        job.send_signal(signal.SIGUSR1)
        self.expect(signal.SIGUSR1, signal.SIGUSR1)
        os.killpg(job.pid, signal.SIGUSR2)
        self.expect(signal.SIGUSR2)
        kill_all([pid for pid in family_of(job.pid) if LATECOMER.samefile(f"/proc/{pid}/exe")], signal.SIGUSR1)
        self.expect(signal.SIGUSR1)
        kill_all(family_of(job.pid), signal.SIGTERM)
        self.expect(signal.SIGTERM)
        self.assertEqual(self.end(job), 128 + signal.SIGTERM)


class WarningsBySsh(Counting, SshCluster):
    def test_to_every_process_of_the_commands_machine_and_to_the_daemons(self):
        job = self.start_job("--hosts", "a,b", "--grace", 600, "--", *RANK)
        self.await_ranks()
        kill_all(family_of(job.pid), signal.SIGUSR1)
        self.expect(signal.SIGUSR1)
        kill_all([pid for pid, name in self.leftovers().items()
                  if name == "latecomer" and os.getsid(pid) == pid], signal.SIGUSR2)
        self.expect(signal.SIGUSR2)
        kill_all(family_of(job.pid), signal.SIGTERM)
        self.expect(signal.SIGTERM)
        self.assertEqual(self.end(job), 128 + signal.SIGTERM)


class WarningsOfSlurm(Counting, SlurmCluster):
    def test_to_the_steps_and_to_the_script_too(self):
        self.output_of(self.finish(self.start(
            "sh", "-c", 'printf \'#!/bin/sh\\nexec "$@"\' >job.sh; sbatch --nodes=2 job.sh "$@"', "sh",
            LATECOMER, "run", "--hosts", "slurm", "--grace", 600, "--", *RANK)))
        self.await_ranks()
        for whom, number in ([], signal.SIGUSR1), (["--full"], signal.SIGUSR2), (["--full"], signal.SIGTERM):
            self.output_of(self.finish(self.start("scancel", *whom, f"--signal={number:d}", 1)))
            self.expect(number)
        self.assertEqual(sum(name.startswith("python") for name in self.leftovers().values()), 2)

    def test_to_srun_too_as_where_slurm_signals_a_control_group(self):
        job = self.start("salloc", "--quiet", "--nodes=2", LATECOMER, "run", "--hosts", "slurm", "--grace", 600, "--",
                         "sh", "-c", '[ -z "${LD_PRELOAD+set}" ] && exec "$@"', "sh", *RANK)
        self.await_ranks()
        for number in signal.SIGUSR1, signal.SIGTERM, signal.SIGQUIT:
            kill_all([pid for pid, name in self.processes_on("login").items() if name in ("srun", "latecomer")], number)
            self.expect(number)
        self.assertEqual(sum(name.startswith("python") for name in self.leftovers().values()), 2)
        self.assertEqual(self.end(job), 128 + signal.SIGTERM)

    def test_a_silent_hosts_step_ends_with_the_command(self):
        job = self.start("salloc", "--quiet", "--nodes=1", "sh", "-c", '"$@" & read x; kill $!; wait; read x', "sh",
                         LATECOMER, "run", "--hosts", "slurm", "--grace", 1, "--", "sh", "-c", "echo up; exec sleep 1000",
                         stdin=subprocess.PIPE)
        self.assertEqual(job.stdout.readline(), "up\n")
        kill_all([pid for pid, name in self.processes_on(*self.HOSTS).items() if name == "latecomer"], signal.SIGSTOP)
        print(file=job.stdin, flush=True)
        wait_until(lambda: "sleep" not in self.leftovers().values(), "the step's end")

    def test_srun_still_ends_with_its_step_and_at_the_signal_that_the_command_uses(self):
        job = self.start("salloc", "--quiet", "--nodes=1", LATECOMER, "run", "--hosts", "slurm", "--",
                         "sh", "-c", "echo up; exec sleep 1000")
        self.assertEqual(job.stdout.readline(), "up\n")
        kill_all([pid for pid, name in self.processes_on("login").items() if name == "srun"], signal.SIGPIPE)
        self.assertNotEqual(self.finish(job).returncode, 0)


if __name__ == "__main__":
    unittest.main()
