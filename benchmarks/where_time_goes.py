#!/usr/bin/env python3
"""Prints where the time of a step went, from what many machines saw of one run.

Each FOLDER is one machine's, as machine_limits.py and machines.py --watch have filled it. Times count
from when half of the machines had ended the step before. A machine has passed a phase once all its
ranks have.
"""

import argparse
import bisect
import json
import lzma
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

from campaign.watch import COUNTS, PERIOD_S, PHASES

USES = COUNTS[:5]
DOING = {"arrived": "computing", "posted": "posting the calls", "halo": "awaiting the halo",
         "scalar": "awaiting the scalar", "vector": "awaiting the vector"}
STALL_S = 0.2
LAST_SHOWN = 6


class Machine:
    """All its times are by the first machine's clock."""

    def __init__(self, folder: Path, run: str) -> None:
        self.limits: dict[str, float] = json.loads((folder / "limits.json").read_text())
        seen = json.loads(lzma.decompress((folder / f"{run}.json.xz").read_bytes()))
        offset_s = self.limits["clock_offset_s"]
        self.number, self.keys = seen["machine"], seen["keys"]
        self.times = [sample[0] + offset_s for sample in seen["samples"]]
        self._counts = [dict(zip(COUNTS, sample[1:], strict=True)) for sample in seen["samples"]]
        self.ranks_cpu_s = {step["step"]: step["cpu_s"] for step in seen["steps"]}
        self.passed = {step["step"]: {phase: step[phase] + offset_s for phase in PHASES if phase in step}
                       for step in seen["steps"]}

    def _count_at(self, name: str, at_s: float) -> float:
        after = min(max(bisect.bisect(self.times, at_s), 1), len(self.times) - 1)
        share = (at_s - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return (1 - share) * self._counts[after - 1][name] + share * self._counts[after][name]

    def grown(self, names: Sequence[str], start_s: float, end_s: float) -> float:
        return sum(self._count_at(name, end_s) - self._count_at(name, start_s) for name in names)

    def each_step(self, names: Sequence[str], steps: range) -> float:
        return self.grown(names, self.passed[-1]["vector"], self.passed[steps[-1]]["vector"]) / len(steps)

    def stalls(self) -> list[tuple[float, float]]:
        """The start and length of each."""
        return [(start, end - start) for start, end in pairwise(self.times) if end - start > STALL_S + PERIOD_S]

    def least_exchange_s(self) -> float:
        """Its ranks' inputs are read, their own outputs written, and two vectors go each way."""
        each_rank_s = self.limits["read_s"] + (self.keys["kind"] != "latecomer") * self.limits["write_s"]
        return max(self.limits["swap_s"],
                   self.limits["swap_cpu_s"] + self.keys["ranks_per_machine"] * each_rank_s)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for cells in (head, ["---", *["--:"] * (len(head) - 1)], *rows):
        print("|", " | ".join(map(str, cells)), "|")
    print()


def ms(seconds: float) -> str:
    return f"{1e3 * seconds:,.0f}"


class Run:
    def __init__(self, machines: list[Machine]) -> None:
        self.machines = machines
        self.steps = range(max(machines[0].passed) + 1)
        self.phases = list(machines[0].passed[0])
        self.zeros = [self.when(step - 1, "vector", 0.5) for step in self.steps]

    def when(self, step: int, phase: str, share: float) -> float:
        return quantile((machine.passed[step][phase] for machine in self.machines), share)

    def print_steps(self) -> None:
        lengths = [self.when(step, "vector", 1) - self.when(step - 1, "vector", 1) for step in self.steps]
        print(f"{len(lengths)} steps on {len(self.machines)} machines, in ms: mean {ms(fmean(lengths))}, median "
              f"{ms(median(lengths))}, 99th percentile {ms(quantile(lengths, 0.99))}. Nine clocks in ten are "
              f"within {ms(quantile((each.limits['clock_error_s'] for each in self.machines), 0.9))}.\n")
        figures = {f"{name}, ms": [1e3 * each.limits[f"{name}_s"] for each in self.machines]
                   for name in ("read", "write", "swap", "swap_cpu")}
        figures["least exchange, ms"] = [1e3 * each.least_exchange_s() for each in self.machines]
        figures["busy in a step, ms"] = [1e3 * each.each_step(USES[:2], self.steps) for each in self.machines]
        figures["of that the ranks' exchange"] = [1e3 * fmean(each.ranks_cpu_s[step] for step in self.steps)
                                                  for each in self.machines]
        figures["sent in a step, MiB"] = [each.each_step(["sent_bytes"], self.steps) / 2**20
                                          for each in self.machines]
        table(["a machine", "median", "90%", "most"],
              ([name, *(f"{quantile(values, share):.1f}" for share in (0.5, 0.9, 1))]
               for name, values in figures.items()))

    def print_phases(self) -> None:
        def row(phase: str) -> list[str]:
            half, most, last = (fmean(self.when(step, phase, share) - self.zeros[step] for step in self.steps)
                                for share in (0.5, 0.9, 1))
            return [phase, ms(half), ms(most), ms(last), ms(last - most)]

        table(["mean ms", "half", "90%", "last", "tail"], map(row, self.phases))

    def print_uses(self) -> None:
        spent: dict[str, dict[str, float]] = {}
        for step in self.steps:
            end_s = self.when(step, "vector", 0.9)
            for machine in self.machines:
                marks = [self.zeros[step], *machine.passed[step].values(), end_s]
                marks = [min(max(mark, self.zeros[step]), end_s) for mark in marks]
                for doing, span in zip([*map(DOING.get, self.phases), "finished"], pairwise(marks), strict=True):
                    uses = spent.setdefault(str(doing), dict.fromkeys(USES, 0.0))
                    for use in USES:
                        uses[use] += machine.grown([use], *span)
        spent["all"] = {use: sum(uses[use] for uses in spent.values()) for use in USES}
        total = sum(spent["all"].values())
        table(["% of the cores' time, up to the 90%", *USES],
              ([doing, *(f"{100 * uses[use] / total:.1f}" for use in USES)] for doing, uses in spent.items()))

    def print_last(self, phase: str) -> None:
        lasts = Counter(max(self.machines, key=lambda each: each.passed[step][phase]) for step in self.steps)

        def row(machine: Machine, times: int) -> list[object]:
            timed = [length for start, length in machine.stalls() if start > self.zeros[0]]
            return [machine.number, times, ms(machine.least_exchange_s()),
                    *(ms(machine.each_step(names, self.steps)) for names in (USES[:2], ["stolen"])),
                    f"{machine.each_step(['sent_bytes'], self.steps) / 2**20:.1f}", ms(sum(timed))]

        table([f"last at: {phase}", "times", "least exchange", "busy", "stolen", "MiB sent", "stalled in all"],
              (row(*each) for each in lasts.most_common(LAST_SHOWN)))

    def print_stalls(self) -> None:
        first = min(self.machines[0].passed)
        borders = [self.when(first, "arrived", 0), self.when(first, "vector", 1), self.zeros[0]]
        parts: dict[str, list[float]] = {name: [] for name in ("start", "first step", "warm-up", "later")}
        for machine in self.machines:
            for start, length in machine.stalls():
                list(parts.values())[bisect.bisect(borders, start)].append(length)
        table([f"stalls of over {ms(STALL_S)} ms", "count", "longest"],
              ([name, len(lengths), ms(max(lengths, default=0))] for name, lengths in parts.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", help="the name of its file in each folder, without .json.xz")
    parser.add_argument("folders", nargs="+", type=Path, metavar="FOLDER")
    options = parser.parse_args()
    machines = [Machine(folder, options.run) for folder in options.folders]
    if not all(machine.passed for machine in machines):
        parser.error("the run did not end on every machine")
    run = Run(machines)
    run.print_steps()
    run.print_phases()
    run.print_uses()
    for phase in run.phases:
        run.print_last(phase)
    run.print_stalls()


if __name__ == "__main__":
    main()
