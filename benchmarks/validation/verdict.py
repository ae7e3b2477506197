"""Prints how predictions compare with real runs."""

import itertools
import statistics


class Case:
    def __init__(self, workload, schedule, runs_us, simulated):
        self.workload, self.schedule = workload, schedule
        self.real_us = statistics.median(runs_us)
        self.range_us = max(runs_us) - min(runs_us)
        self.predicted_us = simulated["exposed_us"]
        miss_us = self.predicted_us - self.real_us
        self.exposed_error = miss_us / self.real_us
        # The rest of the step is compute and lateness, which the workload dictates to both.
        self.step_error = miss_us / (simulated["mean_step_us"] - miss_us)

    def cell(self):
        return (f"{self.real_us / 1e3:.1f} ± {self.range_us / 2e3:.1f} / "
                f"{self.predicted_us / 1e3:.1f} ({self.exposed_error:+.0%})")

    def clearly_beats(self, other):
        """By more than the runs of either differ among themselves."""
        noise_us = max(self.range_us, other.range_us)
        return self.workload == other.workload and other.real_us - self.real_us > noise_us


def print_errors(name, errors):
    sizes = sorted(map(abs, errors))
    print(f"- Error of the {name}: median {statistics.median(sizes):.1%}, worst {sizes[-1]:.1%}; "
          f"{sum(size <= 0.1 for size in sizes)} of {len(sizes)} cases within 10%.")


def print_ranking(cases):
    pairs = [(a, b) for a, b in itertools.permutations(cases, 2) if a.clearly_beats(b)]
    wrong = [(a, b) for a, b in pairs if a.predicted_us >= b.predicted_us]
    print(f"- Of {len(pairs)} pairs that differ by more than their noise, "
          f"{len(pairs) - len(wrong)} are ranked rightly.")
    for a, b in wrong:
        print(f"  - Not `{a.workload}`, where {a.schedule} beats {b.schedule} "
              f"by {1 - a.real_us / b.real_us:.1%}.")


def print_table(cases):
    schedules = dict.fromkeys(case.schedule for case in cases)
    cells = {(case.workload, case.schedule): case.cell() for case in cases}
    print("Exposed time, ms: the median run ± half the range / predicted (error).\n")
    print(f"| | {' | '.join(schedules)} |\n|---|{'---|' * len(schedules)}")
    for workload in dict.fromkeys(case.workload for case in cases):
        print(f"| {workload} |", *(f"{cells.get((workload, each), '')} |" for each in schedules))
    print()


def print_verdict(cases):
    print_table(cases)
    print_errors("exposed time", [case.exposed_error for case in cases])
    print_errors("mean step", [case.step_error for case in cases])
    print_ranking(cases)
