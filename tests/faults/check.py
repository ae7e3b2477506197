#!/usr/bin/env python3
"""Checks the histories that fault_client recorded against the promises. See README.md."""

import argparse
import itertools
import json
import sys
from collections import Counter
from dataclasses import dataclass, field

import invariants
import promises
import worlds
from fault_log import read_faults
from history import History
from situation import Limits, Situation

EXAMPLES_OF_EACH = 3


@dataclass
class Report:
    violations: list = field(default_factory=list)  # Pairs of a promise's name and a text.
    counts: Counter = field(default_factory=Counter)
    # From a fault's start, or the call's if later, to the first error of each rank that ran on.
    error_times_s: list = field(default_factory=list)
    times_lost_s: list = field(default_factory=list)  # See Worlds.time_lost.
    conditions: dict = field(default_factory=dict)  # Of the machine, if a driver measured them.

    def run(self, promise, *arguments):
        found = itertools.islice(promise(*arguments), EXAMPLES_OF_EACH)
        self.violations += [(promise.__name__, text) for text in found]

    def add(self, other):
        self.violations += other.violations
        self.counts.update(other.counts)
        self.error_times_s += other.error_times_s
        self.times_lost_s += other.times_lost_s

    def summary(self):
        lost = {"time_lost_s": quantiles(self.times_lost_s)} if self.times_lost_s else {}
        return {"violations": len(self.violations), **self.counts,
                "time_to_error_s": quantiles(self.error_times_s), **lost}


def quantiles(times):
    times = sorted(times)
    points = {"min": 0, "p10": 0.1, "p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}
    return {name: round(times[round(share * (len(times) - 1))], 4)
            for name, share in points.items() if times}


def _measure(situation, report):
    latest_success = max(situation.succeeded, default=0)
    report.counts.update("awaited_quitters" if member.agreed else "awaited_without_a_verdict"
                         for member in situation.withdrawn.values())
    for member in situation.comm.members:
        error = member.first_error
        report.counts.update(
            successes=max((call.number for call in member.calls if call.succeeded), default=0),
            ready_and_then_failed=sum(call.failed for call in member.calls if call.ready_digest),
            errors=int(error is not None),
            in_doubt=int(member.in_doubt),
            in_doubt_beside_a_success=int(
                member.in_doubt and member.failure["sequence"] <= latest_success),
            went_on_after_shrinking=int(bool(member.shrink and member.shrink.succeeded)))
        cause = error and situation.cause_of_error(member)
        if cause and not situation.was_paused(member):
            report.error_times_s.append(error.returned - max(cause.start, error.started))


def check(history, faults, limits):
    report = Report()
    for promise in promises.FOR_THE_JOB:
        report.run(promise, history, faults, limits)
    _check_communicators(history, faults, limits, report)
    return report


def check_worlds(job, faults, limits):
    times_lost_s = (job.time_lost(fault, faults) for fault in faults)
    report = Report(times_lost_s=[time for time in times_lost_s if time is not None])
    report.counts.update(worlds=len(job.worlds), finishers=job.finishers())
    for promise in worlds.ALL:
        report.run(promise, job, faults, limits)
    for world in job.worlds:
        _check_communicators(world, world.own_faults(faults, limits), limits, report)
    return report


def _check_communicators(history, faults, limits, report):
    for comm in history.communicators.values():
        # The other checks make sense only among the right ranks.
        before = len(report.violations)
        report.run(promises.membership, comm)
        if len(report.violations) == before:
            situation = Situation(history, comm, faults, limits)
            for promise in invariants.ALL + promises.FOR_COMMUNICATORS:
                report.run(promise, situation)
            _measure(situation, report)


def check_folder(folder, fault_log, limits):
    history = worlds.Worlds(folder) if limits.rejoins else History(folder)
    faults = read_faults(fault_log, history.node_of) if fault_log else []
    return (check_worlds if limits.rejoins else check)(history, faults, limits)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="holds the histories of one job, at any depth")
    parser.add_argument("--faults", metavar="FILE", help="the fault log; none means no faults")
    parser.add_argument("--allowance", type=float, default=0.0, metavar="SECONDS",
                        help="how far the machines' clocks may disagree")
    parser.add_argument("--timeout", type=float, default=Limits.timeout_s, metavar="SECONDS",
                        help="LATECOMER_TIMEOUT, if the job changed it")
    parser.add_argument("--startup-timeout", type=float, default=Limits.startup_timeout_s,
                        metavar="SECONDS", help="likewise LATECOMER_STARTUP_TIMEOUT")
    parser.add_argument("--deadline", type=float, default=Limits.deadline_s, metavar="SECONDS",
                        help="likewise LATECOMER_DEADLINE")
    parser.add_argument("--rejoins", action="store_true", help="the client had --rejoin")
    parser.add_argument("--replaceable", action="store_true",
                        help="and the launchers, of several, had --max-restarts")
    options = parser.parse_args()
    limits = Limits(options.timeout, options.startup_timeout, options.deadline, options.allowance,
                    rejoins=options.rejoins, replaceable=options.replaceable)
    report = check_folder(options.folder, options.faults, limits)
    for promise, text in report.violations:
        print(f"VIOLATED {promise}: {text}")
    print(json.dumps(report.summary()))
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
