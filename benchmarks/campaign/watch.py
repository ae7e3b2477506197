"""What one machine did during a run, for where_time_goes.py: its ranks' phases, and samples of its
processors and its link.

The samples are taken at the highest real-time priority, which needs root. So a gap between two is a
stall of the whole machine, and no thread of the job can have caused it.
"""

import csv
import json
import lzma
import multiprocessing
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

PERIOD_S = 0.05
PHASES = ("arrived", "posted", "halo", "scalar", "vector")
# The columns of a sample, after its time. The first five are in seconds.
COUNTS = ("user", "kernel", "idle", "disk", "stolen", "sent_bytes", "received_bytes", "free_mib")


def read_counts(interface: str) -> list[float]:
    with open("/proc/stat") as file:
        ticks = map(int, file.readline().split()[1:9])
    user, nice, system, idle, disk, irq, softirq, stolen = (
        each / os.sysconf("SC_CLK_TCK") for each in ticks)
    link = next(line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()
                if line.partition(":")[0].strip() == interface)
    free_mib = os.sysconf("SC_AVPHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    return [user + nice, system + irq + softirq, idle, disk, stolen, int(link[8]), int(link[0]), free_mib]


def _sample(interface: str, parent: Connection) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    samples = []
    while not parent.poll(PERIOD_S):
        samples.append([round(each, 4) for each in (time.time(), *read_counts(interface))])
    parent.send(samples)


def _steps(folder: Path) -> list[dict[str, float]]:
    """When the machine's first rank arrived, and its last had passed each phase."""
    steps = []
    for rows in zip(*(csv.DictReader(file.read_text().splitlines()) for file in folder.glob("*.csv"))):
        step = {phase: max(float(row[f"{phase}_s"]) for row in rows)
                for phase in PHASES if rows[0][f"{phase}_s"]}
        steps.append({"step": int(rows[0]["step"]), **step,
                      "first_arrived": min(float(row["arrived_s"]) for row in rows),
                      "cpu_s": sum(float(row["exchange_cpu_s"]) for row in rows)})
    return steps


class Watch:
    """Samples from now on. `arguments` are for the benchmark."""

    def __init__(self, interface: str, folder: Path) -> None:
        folder.mkdir()
        self._folder = folder
        self.arguments = ["--phases", str(folder)]
        self._child, other_end = multiprocessing.Pipe()
        multiprocessing.Process(target=_sample, args=(interface, other_end), daemon=True).start()

    def finish(self, file: Path, **facts: Any) -> None:
        self._child.send(None)
        seen = {**facts, "samples": self._child.recv(), "steps": _steps(self._folder)}
        file.write_bytes(lzma.compress(json.dumps(seen).encode(), preset=1))
