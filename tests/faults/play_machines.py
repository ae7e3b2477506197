#!/usr/bin/env python3
"""Runs fault_client on many machines through a plan of faults. See benchmarks/README.md.

Start it as root on every machine, with the same arguments but for --machine. Each leaves one
archive, for check_machines.py.
"""

import argparse
import contextlib
import hashlib
import json
import os
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks"))

from beats import Beats  # noqa: E402
from campaign import machine, plan as plans, roll_call  # noqa: E402
from clocks import ClockWatch  # noqa: E402
from own_faults import OwnFaults, newest_starts  # noqa: E402

PATIENCE_S = 90
# Ranks that are still there this long after they were asked to stop have hung.
HANG_S = 60
MOST_RESTARTS = 100
MOST_OUTPUT_BYTES = 2000


class Part:
    """One machine's part in the job."""

    def __init__(self, options, plan, folder):
        self.options, self.plan, self.folder = options, plan, folder
        self.ranks = plan.get("ranks", plan["ranks_per_machine"] * options.machines)
        self.faults = [plan["faults"][name] for name in plan["sequence"]]
        self.addresses = [socket.gethostbyname(peer) for peer in options.peers]
        self.build = options.builds.resolve() / plan["build"]
        self.digest = hashlib.sha256(repr(plan).encode()).hexdigest()
        self.stopping = threading.Event()
        self.memory = []
        self._nice = os.nice(0)  # The job keeps this, however late it is launched.
        self.clock_watch = ClockWatch(options.machine, self.addresses, options.port + 1)

    def meet(self):
        """Returns the same time on all machines."""
        options, token = self.options, self.digest
        if options.machine != 0:
            return roll_call.answer((options.host, options.port), token, options.machine, None,
                                    PATIENCE_S)
        with roll_call.RollCall(options.port, token, options.machines) as call:
            call.gather(None, PATIENCE_S)
            return call.release()

    def launch(self, *options):
        client = next(path for path in (self.build / "bin/fault_client",
                                        self.build / "tests/fault_client") if path.exists())
        rejoin_s = self.plan.get("rejoin_s", 0)
        # The launcher must not take a long pause for the end of its ranks.
        launcher = machine.launcher(self.build, self.options, self.ranks, self.options.port + 1,
                                    *options, "--grace", HANG_S,
                                    *["--max-restarts", MOST_RESTARTS] * bool(rejoin_s))
        with open(self.folder / "output.txt", "a") as output:
            return subprocess.Popen(
                ["nice", "-n", str(self._nice - os.nice(0)), *launcher, client, "--history", self.folder,
                 "--stop-file", self.folder / "stop", "--shrink", "--rejoin", str(rejoin_s),
                 *map(str, self.plan["client"])],
                env={**machine.environment(self.build, self.options.interface),
                     "LATECOMER_JOB": machine.job_name(self.digest), **self.plan.get("env", {})},
                stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def wait_until(self, unix_s):
        """By machine 0's clock."""
        now = time.time()
        offset_s, _ = self.clock_watch.clock.offset_and_error(now)
        return not self.stopping.wait(max(0, unix_s - now - offset_s))

    def sample_memory(self):
        while not self.stopping.wait(self.plan["sample_every_s"]):
            kib = descriptors = 0
            for start in newest_starts(self.folder):
                with contextlib.suppress(OSError, ValueError, IndexError):
                    process = Path(f"/proc/{start['pid']}")
                    kib += machine.number_after("Pss:", process / "smaps_rollup")
                    descriptors += len(os.listdir(process / "fd"))
            self.memory.append({"unix_s": round(time.time()), "ranks_kib": kib,
                                "descriptors": descriptors, "free_mib": machine.free_mib()})

    def play(self, origin):
        dues = [origin + self.plan["lead_in_s"] + index * self.plan["gap_s"]
                for index in range(len(self.faults) + 1)]
        end = dues[-1] + self.plan["then_s"]
        if self.options.machine == 0:
            print(f"began at {origin:.0f}; own faults until {dues[-1]:.0f}; ends at {end:.0f}",
                  flush=True)
        own = OwnFaults(self.options.machine, self.addresses, self.folder, self.wait_until,
                        self.launch)
        os.nice(-15)  # Faults and beats must be on time, however busy the core.
        beats = Beats(self.options.machine, self.addresses, self.options.port)
        beats.start()
        self.clock_watch.start()
        threading.Thread(target=self.sample_memory, daemon=True).start()
        try:
            self.wait_until(dues[0] - 1)  # By then the clock has been measured.
            dealt = {name: own.deal(fault, due)
                     for name, fault, due in zip(self.plan["sequence"], self.faults, dues)}
            self.wait_until(end)
            stopped = time.time()
            self.stopping.set()
            silences = beats.finish()
            (self.folder / "stop").touch()
            with contextlib.suppress(subprocess.TimeoutExpired):
                own.launcher.wait(HANG_S)
        finally:
            own.launcher.kill()
        commit = self.build / "commit"
        return {"machine": self.options.machine, "machines": self.options.machines,
                "ranks": self.ranks, "commit": commit.read_text().strip() if commit.exists() else None,
                "rejoins": "rejoin_s" in self.plan, "resets": own.resets,
                "origin": origin, "stopped": stopped, "silences": silences, "memory": self.memory,
                "clock": self.clock_watch.clock.readings,
                "faults": {name: entry for name, entry in dealt.items() if entry}}

    def pack(self, log):
        (self.folder / "machine.json").write_text(json.dumps(log))
        output = self.folder / "output.txt"
        output.write_bytes(output.read_bytes()[:MOST_OUTPUT_BYTES])
        with tarfile.open(self.options.out, "w:xz", format=tarfile.USTAR_FORMAT, preset=2) as archive:
            for path in sorted(self.folder.iterdir(), key=lambda path: path.suffixes[::-1]):
                archive.add(path, path.name)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plans", nargs="+", type=Path, help="TOML files; later ones amend earlier")
    machine.add_options(parser)
    parser.add_argument("--peers", nargs="+", required=True, help="every machine's name, in order")
    parser.add_argument("--out", type=Path, required=True, help="this machine's NAME.tar.xz")
    options = parser.parse_args()
    if len(options.peers) != options.machines:
        parser.error("--peers must name as many as --machines")
    return options


def main():
    options = parse_options()
    machine.allow_many_files()
    with tempfile.TemporaryDirectory() as folder:
        try:
            part = Part(options, plans.read(options.plans, options.set), Path(folder))
            origin = part.meet() or sys.exit(1)
        except (plans.PlanError, roll_call.Absent) as error:
            sys.exit(str(error) if options.machine == 0 else 1)
        signal.signal(signal.SIGUSR1, lambda *_: part.stopping.set())
        part.pack(part.play(origin))


if __name__ == "__main__":
    main()
