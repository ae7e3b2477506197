"""One machine's part in a job: its options, its launcher, and what the job costs it."""

import os
import resource
import select
import subprocess
import time
from pathlib import Path

# A peer's buffers can outgrow a small machine. Better to lose the run than the machine.
_LEAST_FREE_MIB = 200
_SAMPLE_EVERY_S = 0.5
_TCP_COUNTS = {"resent_segments": "RetransSegs", "resent_needlessly": "TCPDSACKRecvSegs",
               "timeouts": "TCPTimeouts", "loss_probes": "TCPLossProbes"}


def add_options(parser):
    parser.add_argument("--machine", type=int, required=True, help="this one's number, from 0")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--host", required=True, help="the name or address of machine 0")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--port", type=int, default=12000, help="the first of those used [12000]")
    parser.add_argument("--builds", type=Path, required=True,
                        help="holds a folder, with bin and lib, for each build that the plan names")
    parser.add_argument("--set", action="append", default=[], metavar="TOML",
                        help="amends the plan, as in --set late_us=400")


def share_of(ranks, machines, machine):
    """The ranks of one machine. Where they do not divide, the last machines have one more."""
    def first(index):
        return index * (ranks // machines) + max(0, index - (machines - ranks % machines))

    return range(first(machine), first(machine + 1))


def allow_many_files():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def environment(build, interface):
    libraries = [str(build / "lib"), *filter(None, [os.environ.get("LD_LIBRARY_PATH")])]
    return {**os.environ, "LD_LIBRARY_PATH": ":".join(libraries), "LATECOMER_INTERFACE": interface,
            "LATECOMER_STAGE": "run"}  # Each machine's arguments name a folder of its own.


def job_name(run: str) -> str:
    """A campaign's own name, if it has one, keeps it apart from another with the same plan."""
    return f"{os.environ.get('LATECOMER_JOB', 'campaign')}/{run}"


def launcher(build, options, ranks, port, *more_options):
    """The command that starts this machine's share of `ranks`, up to the program."""
    return list(map(str, [
        build / "bin/latecomer", "run", "-n", len(share_of(ranks, options.machines, options.machine)),
        "--node", options.machine, "--nodes", options.machines,
        "--rendezvous", f"{options.host}:{port}", *more_options, "--"]))


def number_after(label, path):
    words = Path(path).read_text().split()
    return int(words[words.index(label) + 1])


def free_mib():
    return number_after("MemAvailable:", "/proc/meminfo") // 1024


def _tcp_sockets():
    """Listening ones too. /proc/net/tcp says more, but reading it would disturb the timing."""
    return number_after("inuse", "/proc/net/sockstat")


def _busy_s():
    user, nice, system, _, _, irq, softirq = Path("/proc/stat").read_text().split()[1:8]
    return sum(map(int, (user, nice, system, irq, softirq))) / os.sysconf("SC_CLK_TCK")


def _traffic(interface):
    """The kernel's counts so far. Those of TCP include the connections of a tunnel, if there is one."""
    tables = "".join(Path("/proc/net", name).read_text() for name in ("snmp", "netstat"))
    lines = [line.split() for line in tables.splitlines() if line.startswith("Tcp")]
    tcp = {name: value for names, values in zip(lines[::2], lines[1::2])
           for name, value in zip(names, values)}
    counts = {figure: int(tcp[name]) for figure, name in _TCP_COUNTS.items()}
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, _, figures = line.partition(":")
        if name.strip() == interface:
            counts.update(received_bytes=int(figures.split()[0]), sent_bytes=int(figures.split()[8]))
    return counts


def run_metered(command, limit_s, interface, **popen_options):
    """Runs a launcher, and reports how it ended and what the whole machine used meanwhile."""
    idle_mib, idle_sockets, busy_before_s = free_mib(), _tcp_sockets(), _busy_s()
    traffic_before = _traffic(interface)
    report = {"start_unix_s": time.time(), "peak_mib": 0, "sockets": []}
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, **popen_options)
    ended = os.pidfd_open(process.pid)
    while not select.select([ended], [], [], _SAMPLE_EVERY_S)[0]:
        now, mib = time.time(), free_mib()
        report["peak_mib"] = max(report["peak_mib"], idle_mib - mib)
        report["sockets"].append((round(now, 1), _tcp_sockets() - idle_sockets))
        if mib < _LEAST_FREE_MIB or now > report["start_unix_s"] + limit_s:
            report["killed"] = "out of memory" if mib < _LEAST_FREE_MIB else "out of time"
            process.kill()
    os.close(ended)
    report["traffic"] = {name: count - traffic_before[name]
                         for name, count in _traffic(interface).items()}
    return {**report, "exit_code": process.wait(), "cpu_s": round(_busy_s() - busy_before_s, 2),
            "wall_s": round(time.time() - report["start_unix_s"], 2)}
