"""Hosts for `latecomer run --hosts`: network namespaces, each with a real sshd or slurmd.

Every daemon has namespaces of its own for processes, mounts and the host's name, and dies with this process.
"""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from programs import LATECOMER, ProgramTest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab

HANG_S = 60
PATH = os.environ["PATH"] + ":/usr/sbin"


def wait_until(condition, what, limit_s=HANG_S):
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"waited in vain for {what}")
        time.sleep(0.02)


class Cluster(ProgramTest):
    """The last namespace is the one that the user works on."""

    HOSTS = ("a", "b", "c")
    NEEDS = ()

    def setUp(self):
        super().setUp()
        lacking = [program for program in self.NEEDS if not shutil.which(program, path=PATH)]
        if obstacle := netlab.why_unavailable() or lacking:
            self.skipTest(f"needs: {obstacle}")
        self.names = [*self.HOSTS, "login"]
        self.lab = self.enterContext(netlab.Lab(len(self.names)))
        self.node = dict(zip(self.names, self.lab.nodes, strict=True))
        (self.scratch / "hosts").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{node.address} {name}\n" for name, node in self.node.items()))
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("LATECOMER_")}
        self.environment["PATH"] = f"{self.scratch}:{PATH}"

    def on(self, name, *argv):
        """A command that sees the cluster's names, and nothing of this machine's /run."""
        prepare = (f"hostname {name} && mount --bind {self.scratch}/hosts /etc/hosts && "
                   'mount -t tmpfs -o mode=755 none /run && mkdir /run/sshd && exec "$@"')
        return self.node[name].command("setpriv", "--pdeathsig", "KILL", "unshare", "--mount", "--uts", "sh", "-c", prepare, "sh", *argv)

    def start_daemon(self, name, *argv):
        # The shell collects orphans, as a machine's first process does.
        apart = ("unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "sh")
        log = self.enterContext((self.scratch / f"{name}.log").open("a"))
        daemon = self.enterContext(subprocess.Popen(
            self.on(name, *apart, *argv), env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        self.addCleanup(daemon.kill)

    def start(self, *argv, **how):
        how = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True,
               "cwd": self.scratch} | how
        process = self.enterContext(subprocess.Popen(self.on("login", *argv), env=self.environment, **how))
        self.addCleanup(process.kill)
        limit = threading.Timer(2 * HANG_S, process.kill)  # Ends any wait for its output.
        limit.start()
        self.addCleanup(limit.cancel)
        return process

    def finish(self, process, text=None):
        output, errors = process.communicate(text, timeout=HANG_S)
        return subprocess.CompletedProcess(process.args, process.returncode, output, errors)

    def start_job(self, *argv, **how):
        return self.start(LATECOMER, "run", "--bind", "none", *argv, **how)

    def job(self, *argv, **how):
        return self.finish(self.start_job(*argv, **how))

    def processes_on(self, *names):
        """Maps their numbers to their names."""
        namespaces = {os.stat(self.node[name].path).st_ino for name in names}
        found = {}
        for folder in Path("/proc").glob("[0-9]*"):
            try:
                if (folder / "ns/net").stat().st_ino in namespaces:
                    found[int(folder.name)] = (folder / "comm").read_text().strip()
            except OSError:
                continue
        return found

    def daemon_and_launcher_on(self, name):
        both = [pid for pid, command in self.processes_on(name).items() if command == "latecomer"]
        return sorted(both, key=lambda pid: len(os.listdir(f"/proc/{pid}/task")))  # The daemon has one thread.

    def leftovers(self):
        return {pid: name for pid, name in self.processes_on(*self.names).items() if pid not in self.at_rest}

    def note_rest(self):
        self.at_rest = set(self.processes_on(*self.names))

    def signal_job_on(self, name, number):
        for pid in self.processes_on(name).keys() - self.at_rest:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                continue

    def cut_off(self, *names):
        away = [self.names.index(name) for name in names]
        return self.lab.cut(away, [index for index in range(len(self.names)) if index not in away])

    def lose_power(self, name):
        self.cut_off(name)
        self.signal_job_on(name, signal.SIGKILL)


class SshCluster(Cluster):
    NEEDS = ("ssh", "sshd", "ssh-keygen")

    def setUp(self):
        super().setUp()
        key = self.scratch / "key"
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
        # The hosts' home is empty, so no login script of this machine's runs.
        (self.scratch / "sshd_config").write_text(
            f"HostKey {key}\nAuthorizedKeysFile {key}.pub\nStrictModes no\nPidFile none\nSetEnv HOME={self.scratch}\n")
        (self.scratch / "ssh_config").write_text(
            f"IdentityFile {key}\nIdentityAgent none\nUserKnownHostsFile /dev/null\nStrictHostKeyChecking no\n"
            "LogLevel ERROR\nKexAlgorithms curve25519-sha256\nHost alias\nHostName a\n")
        (self.scratch / "ssh").write_text(f'#!/bin/sh\nexec {shutil.which("ssh")} -F {self.scratch}/ssh_config "$@"\n')
        (self.scratch / "ssh").chmod(0o755)
        for name in self.HOSTS:
            self.start_daemon(name, shutil.which("sshd", path=PATH), "-De", "-f", self.scratch / "sshd_config")
        for name in self.HOSTS:
            wait_until(lambda log=self.scratch / f"{name}.log": "listening" in log.read_text(), "sshd")
        self.note_rest()


class SlurmCluster(Cluster):
    NEEDS = ("slurmctld", "slurmd", "srun", "sbatch")

    def setUp(self):
        super().setUp()
        self.environment["SLURM_CONF"] = str(self.scratch / "slurm.conf")
        (self.scratch / "slurm.conf").write_text("\n".join([
            "ClusterName=test", "SlurmctldHost=login", "SlurmUser=root", "AuthType=auth/none", "CredType=cred/none",
            "ProctrackType=proctrack/linuxproc", "SelectType=select/cons_tres", "StateSaveLocation=/run",
            "SlurmdSpoolDir=/run", "TmpFS=/run", "SlurmdParameters=config_overrides", "ReturnToService=2",
            "SchedulerParameters=batch_sched_delay=0", f"NodeName={','.join(self.HOSTS)} CPUs=4 State=IDLE",
            "PartitionName=all Nodes=ALL Default=YES\n"]))
        self.start_daemon("login", "slurmctld", "-D")
        for name in self.HOSTS:
            self.start_daemon(name, "slurmd", "-D")
        for name in self.HOSTS:
            wait_until(lambda log=self.scratch / f"{name}.log": "slurmd started" in log.read_text(), "slurmd")
        idle = ["idle"] * len(self.HOSTS)
        wait_until(lambda: self.finish(self.start("sinfo", "-hNO", "StateCompact")).stdout.split() == idle, "Slurm")
        self.note_rest()
