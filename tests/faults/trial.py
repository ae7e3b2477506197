"""Carries out one plan and checks what came of it."""

import contextlib
import json
import os
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab  # noqa: E402
from actions import Kill, Observe  # noqa: E402
from background import StallMeter  # noqa: E402
from check import check_folder  # noqa: E402
from job import HANG_S, Job, RejoiningJob, command_lines, wait_until  # noqa: E402
from situation import Limits  # noqa: E402
from soft_roce import SoftRoceLab  # noqa: E402
from traffic import Congestion, Intruder  # noqa: E402

# Long enough for an alarm that the last fault may have set off.
AFTERMATH_S = 1.0


def run_trial(plan, build, folder):
    """Returns a check.Report. The histories and the fault log are left in `folder`."""
    with contextlib.ExitStack() as stack:
        lab = plan.in_lab and stack.enter_context(
            (SoftRoceLab if plan.over_verbs else netlab.Lab)(len(plan.sizes) + plan.intruder + plan.spares))
        for _ in range(1, plan.rails):
            lab.add_rail()
        if plan.path_setup_ms:
            lab.open_paths_slowly(plan.path_setup_ms)
            if plan.slower_path:
                lab.open_paths_slowly(plan.path_setup_ms + plan.slower_by_ms,
                                      among=plan.slower_path)
            _fix_neighbours(lab)
        stalls = stack.enter_context(StallMeter())
        congestion = plan.link_mbit_s and stack.enter_context(
            Congestion(lab, plan.link_mbit_s, plan.cross_traffic))
        intruder = plan.intruder and stack.enter_context(Intruder(lab, plan.seed))
        arguments = plan.arguments + (plan.trap.arguments() if plan.trap else [])
        with (RejoiningJob if plan.limits.rejoins else Job)(
                build, folder / "job", plan.sizes, arguments, plan.limits, lab,
                settings=plan.settings, ulimits=plan.ulimits, restarts=plan.restarts) as job:
            (job.folder / "faults.jsonl").touch()
            if intruder:
                _prepare_intrusion(plan, build, job, intruder)
            faults, violations = _play(plan, job)
        conditions = congestion.usage() if congestion else {}
    report = check_folder(job.folder, job.folder / "faults.jsonl", plan.limits)
    report.violations += violations
    if plan.ends_with not in (None, report.counts["finishers"]):
        report.violations.append(("finishes", f"{report.counts['finishers']} ranks did"))
    report.counts.update(job.paths_seen, trials=1, faults=faults)
    report.conditions = conditions | {"longest_stall_s": round(stalls.longest_s, 3),
                                      "load_average": round(os.getloadavg()[0])}
    if plan.limits.timeout_s != Limits.timeout_s:
        report.error_times_s.clear()  # They are on another scale than the rest.
    if intruder:
        report.counts.update(forged_datagrams=intruder.datagrams_sent,
                             strange_connections=intruder.connections_made)
        if intruder.saw_a_secret:
            report.violations.append(("secret", "it was on the wire in the clear"))
    return report


def _fix_neighbours(lab):
    """Otherwise a cut path that was never used fails in ARP, and the kernel reports it."""
    lines = ""
    for node in lab.nodes:
        (link,) = json.loads(node.run("ip", "-json", "link", "show", netlab.INTERFACE))
        lines += f"neigh add {node.address} lladdr {link['address']} dev {netlab.INTERFACE}\n"
    for node in lab.nodes:
        node.run("ip", "-batch", "-", script=lines)


def _prepare_intrusion(plan, build, job, intruder):
    """Lets the intruder record a failing job on the same addresses, and sends in a stranger."""
    intruder.secrets.append(job.secret)
    secret = job.secret if plan.seed % 2 else None  # Users keep one secret for many jobs.
    with Job(build, job.folder.with_name("earlier"), plan.sizes, ["--load", "small"],
             plan.limits, job.lab, secret) as earlier:
        earlier.start()
        if all(earlier.await_event(rank, "join") for rank in range(sum(plan.sizes))):
            time.sleep(0.3)
            Kill([0]).play(earlier)
        wait_until(earlier.has_ended, HANG_S)
    job.launch_node(len(plan.sizes) - 1, "--restarted", secret=secrets.token_hex(16))


def _play(plan, job):
    """Returns the number of faults dealt, and violations that a history cannot show."""
    violations = []
    job.start()
    with ThreadPoolExecutor(sum(plan.sizes) + len(plan.actions)) as threads:
        traps = [threads.submit(plan.trap.watch, job, rank)
                 for rank in (plan.trap.ranks if plan.trap else ())]
        try:
            started = _await_start_up(plan, job)
            named_memory = job.named_memory()
            violations += [("private_memory", name) for name in job.exposed_memory()]
            if any(job.secret.encode() in line for _, line in command_lines()):
                violations.append(("secret", "it was on a command line"))
            _deal_faults(plan, job, threads, plan.actions if started else [])
            _await_end(plan, job)
            if not wait_until(lambda: not job.running(), 2):
                violations.append(("nothing_is_left", f"still running: {job.running()}"))
        finally:
            job.kill_all()
    violations += [("sanitizer", line) for line in job.output().splitlines()
                   if "Sanitizer:" in line]
    violations += [("nothing_is_left", path) for path in named_memory if os.path.exists(path)]
    dealt = sum(not isinstance(action, Observe) for action in plan.actions)
    return started * dealt + any([trap.result() for trap in traps]), violations


def _await_end(plan, job):
    """Where a cycle can take minutes, a job hangs only if no call starts or returns."""
    calls = job.calls_so_far()
    while not wait_until(job.has_ended, HANG_S) and plan.crawls and calls != job.calls_so_far():
        calls = job.calls_so_far()


def _await_start_up(plan, job):
    """Ranks that are trapped in lc_init may never get through, while the others go on."""
    trapped = plan.trap.ranks if plan.trap and plan.trap.phase == "init" else []
    return all(job.await_event(rank, "join")
               for rank in range(sum(plan.sizes)) if rank not in trapped)


def _deal_faults(plan, job, threads, actions):
    def play(action):
        time.sleep(action.after_s)
        action.play(job)

    playing = [threads.submit(play, action) for action in actions]
    if plan.stop_after_s is not None:
        wait_until(job.has_ended, plan.stop_after_s)
        job.stop_file.touch()
    for action in playing:
        action.result()
    wait_until(job.has_ended, AFTERMATH_S + plan.settle_s)
    job.stop_file.touch()
