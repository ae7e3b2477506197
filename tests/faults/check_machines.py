#!/usr/bin/env python3
"""Checks the archives that play_machines.py left, and times each fault. See benchmarks/README.md."""

import argparse
import json
import statistics
import sys
import tarfile
import tempfile
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks"))

import beats  # noqa: E402
from campaign.machine import share_of  # noqa: E402
from check import Report, check, check_worlds  # noqa: E402
from clocks import Clock  # noqa: E402
from fault_log import parse_fault  # noqa: E402
from history import NEVER, History  # noqa: E402
from situation import Limits, Situation  # noqa: E402
from worlds import Worlds  # noqa: E402

# A fault from outside is sought this far from the time given for it, and as a silence this long.
SEARCH_S = 45
LEAST_OUTSIDE_FAULT_S = 1.5


def unpack(archives, folder):
    logs = []
    for index, path in enumerate(archives):
        with tarfile.open(path) as archive:
            (folder / str(index)).mkdir()
            for entry in archive:
                (folder / str(index) / Path(entry.name).name).write_bytes(
                    archive.extractfile(entry).read())
        logs.append(json.loads((folder / str(index) / "machine.json").read_text()))
    return logs


def correct_times(history, logs):
    """Moves all times to machine 0's clock, and says how far off they were and may still be."""
    clocks = {log["machine"]: Clock(log.get("clock", [])) for log in logs}

    def correct(machine, fields, *names):
        for name in names:
            if machine in clocks and fields.get(name, NEVER) != NEVER:
                fields[name] = clocks[machine].corrected(fields[name])

    for process in history.everyone:
        correct(process.node, vars(process), "born", "exited")
        calls = [process.init]
        for member in process.members.values():
            correct(process.node, vars(member), "joined", "left", "aborted")
            calls += filter(None, [*member.calls, member.shrink, member.leaving])
        for call in calls:
            times = {"started": call.started, "returned": call.returned}
            correct(process.node, times, *times)
            call.started, call.returned = times.values()
    for log in logs:
        for entry in log["faults"].values():
            correct(log["machine"], entry, "start", "in_effect", "end", "replaced")
        for silence in log["silences"]:
            correct(silence["from"], silence, "last_sent")
            correct(log["machine"], silence, "end")
    offsets = [clock.offset_and_error(logs[0]["stopped"])[0] for clock in clocks.values()]
    return max(offsets) - min(offsets), 2 * max(clock.worst_error_s for clock in clocks.values())


def joined(parts):
    """One fault from what each machine did. A cut is in effect once either side has made it."""
    key = "nodes" if parts[0]["kind"] == "cut" else "ranks"
    sides = [[part["in_effect"] for part in parts if bool(part[key]) == hit] for hit in (True, False)]
    return {"kind": parts[0]["kind"],
            **{name: sorted(each for part in parts for each in part[name])
               for name in (key, "others") if name in parts[0]},
            "replaced": max(part.get("replaced", NEVER) for part in parts),
            "start": min(part["start"] for part in parts),
            "in_effect": min(max(side) for side in sides if side),
            "end": max(part.get("end", NEVER) for part in parts)}


def own_faults(logs):
    parts = defaultdict(list)
    for log in logs:
        for name, part in log["faults"].items():
            parts[name].append(part)
    return {name: joined(each) for name, each in parts.items()}


def take_silences(silences, nodes, earliest, latest):
    """Removes and returns those that begin in this time and cross the border around `nodes`."""
    taken = [each for each in silences if earliest <= each["last_sent"] <= latest
             and (each["from"] in nodes) != (each["to"] in nodes)]
    silences[:] = [each for each in silences if each not in taken]
    return taken


def timed_by_silences(entry, silences):
    """Times that the entry has already are kept."""
    if "about" not in entry:
        return entry
    about = entry.pop("about")
    lasting = [each for each in silences if each["end"] - each["last_sent"] > LEAST_OUTSIDE_FAULT_S]
    seen = take_silences(lasting, set(entry["nodes"]), about - SEARCH_S, about + SEARCH_S)
    if not seen:
        sys.exit(f"No machine saw a silence for {entry}. Give its start instead of 'about'.")
    silences[:] = [each for each in silences if each not in seen]
    last_sent = [each["last_sent"] for each in seen]
    # A machine that stops does so at one instant, after every beat that it was heard to send.
    start = max(last_sent) if entry["kind"] == "kill" else min(last_sent)
    return {"start": start, "in_effect": max(last_sent) + beats.PERIOD_S,
            "end": max(each["end"] for each in seen), **entry}


def all_faults(logs, outside):
    """By name and in order; and the silences that none of them explains."""
    last_s = min(log["stopped"] for log in logs) - 1
    silences = [{"to": log["machine"], "end": NEVER, **each} for log in logs
                for each in log["silences"] if each["last_sent"] < last_s]
    faults = own_faults(logs)
    for entry in faults.values():
        sides = [{node} for node in entry.get("others", ())] or [set(entry.get("nodes", ()))]
        for side in sides:
            take_silences(silences, side, entry["start"] - 1, entry["end"])
    for number, entry in enumerate(outside, 1):
        faults[f"outside-{number}-{entry['kind']}"] = timed_by_silences(entry, silences)
    return dict(sorted(faults.items(), key=lambda item: item[1]["start"])), silences


def victims(fault, node_of):
    if fault.kind != "cut":
        return fault.ranks
    return {rank for rank, node in node_of.items() if node in fault.senders}


def may_be_blamed(fault, situation):
    """If a cut leaves a majority on one side and all other nodes on the other, the majority are bystanders."""
    sides = [fault.senders & situation.nodes, fault.receivers & situation.nodes]
    if sides[0] | sides[1] != situation.nodes:
        return fault.ranks
    spared = set().union(*filter(situation.are_a_majority, sides))
    return {rank for rank in fault.ranks if situation.history.node_of[rank] not in spared}


def blame(situations):
    """Stricter than `identity`, for which a cut at any time of the job excuses blaming anybody."""
    for situation in situations:
        comm = situation.comm
        if comm.verdict and comm.verdict.first_error:
            last = max((member for member in comm.members if member.agreed and member.first_error
                        and member.rank not in comm.verdict.blamed), default=comm.verdict,
                       key=lambda member: member.first_error.returned)
            hit = set().union(*(may_be_blamed(fault, situation) for fault in
                                situation.faults_behind_error(last, situation.faults)))
            if wronged := {comm.world_ranks[rank] for rank in comm.verdict.blamed} - hit:
                yield f"the verdict on {comm.name} blames {sorted(wronged)}, which nothing had hit"


def effect_of(fault, situations):
    """Times count from the fault's start, even for a call that began later."""
    report, shrinks_s, blamed = Report(), [], set()
    for situation in situations:
        comm = situation.comm
        struck = [member for member in comm.members if member.first_error
                  and situation.cause_of_error(member) is fault
                  and not (fault.kind == "pause" and member.process.rank in fault.ranks)]
        report.error_times_s += [member.first_error.returned - fault.start for member in struck]
        report.counts["in_doubt"] += sum(member.in_doubt for member in struck)
        shrinks_s += [member.shrink.returned - member.shrink.started for member in struck
                      if member.shrink and member.shrink.succeeded]
        if struck and comm.verdict:
            blamed |= {comm.world_ranks[rank] for rank in comm.verdict.blamed}
    return {"errors": len(report.error_times_s), "in_doubt": report.counts["in_doubt"],
            "time_to_error_s": report.summary()["time_to_error_s"], "blamed": len(blamed),
            "bystanders_blamed": len(blamed - victims(fault, situations[0].history.node_of)),
            "went_on": len(shrinks_s), "slowest_shrink_s": round(max(shrinks_s, default=0), 3)}


def communicators(situations, origin):
    for comm in (situation.comm for situation in situations):
        failed = comm.verdict or next((member for member in comm.members if member.failure), None)
        yield {"ranks": comm.members[0].size,
               "from_s": round(max(member.joined for member in comm.members) - origin, 1),
               "calls": max(member.last_number for member in comm.members),
               "blamed": len(comm.verdict.blamed) if comm.verdict else 0,
               "error": failed.failure["text"] if failed else None}


def memory(logs):
    """The largest on any machine, in the second tenth of the samples and in the last; most growth."""
    def tenth(log, key, index):
        samples = [sample[key] for sample in log["memory"]]
        return statistics.median(samples[index * len(samples) // 10:(index + 1) * len(samples) // 10])

    def change(key):
        pairs = [(tenth(log, key, 1), tenth(log, key, 9)) for log in logs]
        return {"early": max(early for early, _ in pairs), "late": max(late for _, late in pairs),
                "most_growth": max(late - early for early, late in pairs)}

    enough = all(len(log["memory"]) >= 10 for log in logs)
    return {key: change(key) for key in ("ranks_kib", "descriptors")} if enough else None


def situations_in(history, faults, limits):
    parts = ([(world, world.own_faults(faults, limits)) for world in history.worlds]
             if isinstance(history, Worlds) else [(history, faults)])
    return [Situation(part, comm, own, limits) for part, own in parts
            for comm in part.communicators.values()]


def judge(folder, logs, outside, limits):
    job = logs[0]
    rejoins = job.get("rejoins", False)
    node_of = {rank: node for node in range(job["machines"])
               for rank in share_of(job["ranks"], job["machines"], node)}
    history = Worlds(folder, node_of) if rejoins else History(folder)
    history.node_of = node_of
    apart_s, uncertain_s = correct_times(history, logs)
    limits = replace(limits, allowance_s=min(limits.allowance_s, uncertain_s), replaceable=rejoins)
    entries, silences = all_faults(logs, outside)
    faults = [parse_fault(entry, history.node_of) for entry in entries.values()]
    report = (check_worlds if rejoins else check)(history, faults, limits)
    situations = situations_in(history, faults, limits)
    report.run(blame, situations)
    if resets := [log["resets"] for log in logs if log.get("resets") is not None]:
        report.counts["connections_reset"] = sum(resets)
        if not any(resets):
            report.violations.append(("resets", "no connection could be reset"))
    stalls = sorted(([round(min(each["end"], job["stopped"]) - each["last_sent"], 2),
                      round(each["last_sent"] - job["origin"], 1), each["from"], each["to"]]
                     for each in silences), reverse=True)
    return {"machines": job["machines"], "ranks": job["ranks"], "commit": job["commit"],
            "archives": len(logs), "seconds": round(job["stopped"] - job["origin"]),
            "clocks_apart_s": round(apart_s, 4), "allowance_s": round(limits.allowance_s, 4),
            "violations": len(report.violations), **report.counts, "violated": report.violations,
            "faults": [{"name": name, "at_s": round(fault.start - job["origin"], 2),
                        "spread_s": round(fault.in_effect - fault.start, 3),
                        "for_s": None if fault.end == NEVER else round(fault.end - fault.start, 2),
                        **effect_of(fault, situations),
                        **({"time_lost_s": history.time_lost(fault, faults)} if rejoins else {})}
                       for name, fault in zip(entries, faults) if situations],
            "communicators": list(communicators(situations, job["origin"])), "memory": memory(logs),
            "other_silences": {"count": len(stalls), "longest_for_at_from_to": stalls[:8]}}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds the machines' archives, at any depth")
    parser.add_argument("name", help="of each archive, such as faults.tar.xz")
    parser.add_argument("--outside", nargs="+", default=[], type=json.loads, metavar="JSON",
                        help="the faults that were dealt from outside, in order")
    parser.add_argument("--allowance", type=float, default=0.05, metavar="SECONDS",
                        help="the most that the clocks may disagree once corrected [0.05]")
    parser.add_argument("--timeout", type=float, default=Limits.timeout_s, metavar="SECONDS",
                        help="LATECOMER_TIMEOUT, if the plan changed it")
    parser.add_argument("--out", type=Path, help="a file of JSON lines to append the findings to")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        logs = unpack(sorted(options.folder.rglob(options.name)), Path(folder))
        if not logs:
            sys.exit(f"There is no {options.name} in {options.folder}.")
        findings = judge(folder, logs, options.outside,
                         Limits(options.timeout, allowance_s=options.allowance))
    if options.out:
        with open(options.out, "a") as out:
            print(json.dumps({"name": options.name.partition(".")[0], **findings}), file=out)
    for entry in findings.pop("faults") + findings.pop("communicators"):
        print(json.dumps(entry))
    for promise, text in findings.pop("violated"):
        print(f"VIOLATED {promise}: {text[:400]}")
    print(json.dumps(findings))
    return 1 if findings["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
