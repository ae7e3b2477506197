#!/usr/bin/env python3
"""The MD example must finish on all its ranks through each fault, with every step's bits unchanged.

The jobs run side by side, each in its own namespaces, with late ranks and with other traffic filling
its links. The time lost runs from the fault's end until the job is past the step that it had reached.
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab  # noqa: E402
from job import RENDEZVOUS_PORT, wait_until  # noqa: E402
from traffic import Congestion  # noqa: E402

NODES, RANKS_EACH = 5, 2
MD = ["--lattice", 7, "--steps", 60, "--report-every", 1, "--checkpoint-every", 10, "--rejoin", 100]
FAULT_AT_STEP = 25
HANG_S = 200
SKIPPED = 77


class MdJob:
    def __init__(self, build, lab, arguments):
        self._build, self._lab, self._arguments = build, lab, arguments
        self._secret = secrets.token_hex(16)
        self._readers = []
        self.lines = []  # Each with the time at which it came.
        self.launchers = [self._launch(node) for node in range(NODES)]

    def _launch(self, node, *options):
        launcher = subprocess.Popen(self._lab.nodes[node].command(
            self._build / "bin/latecomer", "run", "-n", RANKS_EACH, "--node", node, "--nodes", NODES,
            "--rendezvous", f"{self._lab.nodes[0].address}:{RENDEZVOUS_PORT}", "--bind", "none",
            "--max-restarts", 1, *options, "--", self._build / "bin/example-md", *MD, *self._arguments),
            env=os.environ | {"LATECOMER_JOB": "md", "LATECOMER_SECRET": self._secret}, text=True,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self._readers.append(threading.Thread(target=self._read, args=[launcher.stdout]))
        self._readers[-1].start()
        return launcher

    def _read(self, output):
        for line in output:
            self.lines.append((time.monotonic(), line.rstrip()))

    def steps(self):
        return [(at, int(line.split()[1])) for at, line in self.lines if line.startswith("step")]

    def ranks_on(self, node):
        pid = self.launchers[node].pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [int(child) for child in children
                if Path(f"/proc/{child}/comm").read_text() == "example-md\n"]

    def kill(self):
        os.kill(self.ranks_on(3)[0], signal.SIGKILL)

    def lost_node(self, node=2):
        """It falls silent at once, and its replacement is started a second later."""
        cut = self._lab.cut([node], [other for other in range(NODES) if other != node])
        self.launchers[node].kill()
        time.sleep(1)
        self._lab.heal(cut)
        self.launchers[node] = self._launch(node, "--replacement")

    def lost_first_node(self):
        self.lost_node(0)

    def paused_majority(self):
        pids = [pid for node in (0, 2, 3) for pid in [self.launchers[node].pid, *self.ranks_on(node)]]
        for number, seconds in (signal.SIGSTOP, 10), (signal.SIGCONT, 0):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)

    def outage(self):
        cut = self._lab.cut(range(NODES), range(NODES))
        time.sleep(5)
        self._lab.heal(cut)

    def has_ended(self):
        return all(launcher.poll() is not None for launcher in self.launchers)

    def close(self):
        for launcher in self.launchers:
            launcher.kill()
            launcher.wait()
        for reader in self._readers:
            reader.join()


FAULTS = ["kill", "lost_node", "lost_first_node", "paused_majority", "outage"]


def trajectory(lines):
    """A step that was played twice must have given the same line twice."""
    return {line for line in lines if line.startswith(("step", "final state"))}


def play(build, fault, local_completion):
    """Returns the job's output and exit codes, and the time lost."""
    arguments = ["--late-us", 5000] + ["--local-completion"] * local_completion
    with (netlab.Lab(NODES) as lab, Congestion(lab, 50, cross_traffic=True, queue_ms=2),
          contextlib.closing(MdJob(build, lab, arguments)) as job):
        wait_until(lambda: len(job.steps()) >= FAULT_AT_STEP or job.has_ended(), HANG_S)
        getattr(job, fault)()
        over = time.monotonic()
        wait_until(job.has_ended, HANG_S)
    resumed = max(at for at, line in job.lines if "atoms on" in line)
    reached = max(step for at, step in job.steps() if at < resumed or step == 1)
    past = min((at for at, step in job.steps() if step > reached), default=over + HANG_S)
    return [line for _, line in job.lines], [each.returncode for each in job.launchers], past - over


def complaints(lines, codes, expected):
    sizes = re.findall(r"atoms on (\d+) ranks", "\n".join(lines))
    if any(codes):
        yield f"the launchers exited with {codes}"
    if len(sizes) < 2 or set(sizes) != {str(NODES * RANKS_EACH)}:
        yield f"it ran on {sizes} ranks"
    if differences := trajectory(lines) ^ expected:
        yield f"its trajectory differs: {sorted(differences)[:4]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="the build folder")
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS)
    options = parser.parse_args()
    if obstacle := netlab.why_unavailable():
        print(f"Skipped: {obstacle}.")
        return SKIPPED
    build, failed = options.build.resolve(), False
    with ProcessPoolExecutor(len(options.only)) as pool:
        jobs = {fault: pool.submit(play, build, fault, FAULTS.index(fault) % 2 == 0)
                for fault in options.only}
        calm = subprocess.check_output(map(str, [
            build / "bin/latecomer", "run", "-n", NODES * RANKS_EACH, "--bind", "none", "--",
            build / "bin/example-md", *MD]), text=True)
        for fault, job in jobs.items():
            lines, codes, lost_s = job.result()
            found = list(complaints(lines, codes, trajectory(calm.splitlines())))
            print(json.dumps({"fault": fault, "time_lost_s": round(lost_s, 2), "complaints": found}))
            if found:
                failed = True
                print("\n".join(lines))
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
