"""What machine 0 makes of the runs: a record and a line for each, and the winners of a search."""

import json
import math
import statistics
from collections import defaultdict

from contenders import TUNING_MARGIN


def _spread(values):
    return {"median": statistics.median(values), "max": max(values)}


def _what_ran(run):
    if run.keys["lammps"]:
        return {"lammps": run.keys["lammps"], "ranks": run.keys["ranks"]}
    return {"workload_options": " ".join(run.workload_options()), "command": " ".join(run.program())}


def record_of(run, figures, reports, commit):
    """`figures` are the benchmark's own, if it got that far; `reports` are the machines'."""
    last_start_s = max(report["start_unix_s"] for report in reports)
    # MPICH often hangs in MPI_Finalize, after the results are in.
    forgiven = run.keys["kind"] == "mpich" and figures.get("wrong") == 0
    failures = [report for report in reports if report["exit_code"] != 0 and not forgiven]
    record = {
        "case": run.case, "contender": run.contender, "machines": len(reports),
        "settings": [setting.name for setting in run.settings if setting.name], "commit": commit,
        **_what_ran(run), "env": run.env(), "start_unix_s": round(last_start_s, 3),
        "wall_s": reports[0]["wall_s"], "failed_machines": len(failures),
        "machine_cpu_s": _spread([report["cpu_s"] for report in reports]),
        "machine_peak_mib": _spread([report["peak_mib"] for report in reports]),
        "machine_traffic": {name: _spread([report["traffic"][name] for report in reports])
                            for name in reports[0]["traffic"]}, **figures}
    if failures:
        causes = [report.get(key) for key in ("killed", "complaint") for report in failures]
        record["complaint"] = next(filter(None, causes), "none")
    if ready_s := record.pop("ready_unix_s", None):
        record["startup_s"] = round(ready_s - last_start_s, 2)
        sockets = [[count for at_s, count in report["sockets"] if at_s > ready_s]
                   for report in reports]
        if all(sockets):
            record["machine_tcp_sockets"] = _spread(list(map(max, sockets)))
    return record


def energy_differs(record, earlier):
    """1 if a program's early energy is not that of the case's first run, but for rounding."""
    first = next(each for each in (*earlier, record)
                 if each["case"] == record["case"] and "energy" in each)
    return int(not math.isclose(record["energy"], first["energy"], rel_tol=1e-6))


def exposed_us(record):
    """Infinite unless the run gave right results. A crash after that is forgiven. Of a whole
    program, only the step is known."""
    if record.get("wrong") != 0:
        return math.inf
    return record["mean_step_us" if "energy" in record else "exposed_us"]


def line_for(record):
    words = [record["case"], record["contender"], f"({', '.join(record['settings'])})"]
    if "rows" in record:
        words += [f"{row['bytes']}:{row['p50_tail_us']:.0f}" for row in record["rows"]]
        words.append(f"us, wrong {record['wrong']},")
    elif "energy" in record:
        parts = ", ".join(f"{part} {1e3 * time_s / record['steps']:.1f}"
                          for part, time_s in record["parts_s"].items())
        words.append(f"step {record['mean_step_us'] / 1e3:.1f} ms ({parts}), wrong {record['wrong']},")
    elif "wrong" in record:
        words.append(f"exposed {record['exposed_us'] / 1e3:.1f} ms, step p50 "
                     f"{record['p50_step_us'] / 1e3:.0f} p99 {record['p99_step_us'] / 1e3:.0f}, "
                     f"overrun {record['mean_overrun_us'] / 1e3:.1f}, wrong {record['wrong']},")
    if "startup_s" in record:
        words.append(f"up {record['startup_s']:.1f} s,")
    if "machine_tcp_sockets" in record:
        words.append(f"tcp {record['machine_tcp_sockets']['max']},")
    resent = [record["machine_traffic"][name]["max"] for name in ("resent_segments", "resent_needlessly")]
    words.append("resent {} ({} needlessly),".format(*resent))
    words.append(f"{record['machine_peak_mib']['max']} MiB, {record['wall_s']:.0f} s")
    if record["failed_machines"]:
        words.append(f"FAILED on {record['failed_machines']}: {record['complaint']}")
    return " ".join(words).replace(" ()", "")


def winners(runs, records):
    """A plan, as TOML, with the best of each axis. The first trial of each search is the incumbent."""
    searches = defaultdict(lambda: defaultdict(list))
    for run, record in zip(runs, records):
        names = tuple(setting.name for setting in run.settings)
        searches[run.case, run.contender][names].append(exposed_us(record))
    lines = []
    for (case, contender), trials in searches.items():
        times = {names: statistics.median(each) for names, each in trials.items()}
        incumbent = next(iter(times))
        times[incumbent] *= TUNING_MARGIN
        best = [min((names for names in times if names is incumbent or names[axis] != name),
                    key=times.get)[axis] for axis, name in enumerate(incumbent)]
        lines.append(f"cases.{case}.contenders.{contender}.settings = "
                     f"{json.dumps(list(filter(None, best)))}\n")
    return "".join(lines)
