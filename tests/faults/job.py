"""Starts fault_client under `latecomer run`, and finds and signals the processes of that job."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from history import NEVER, read_events

# What has not happened after this long never will, and the checker says who hung where.
HANG_S = 60
RENDEZVOUS_PORT = 19999
PORTS = range(20000, 20100)
_POLL_S = 0.005


class Job:
    """`sizes` are the ranks on each node. With no `lab`, one launcher emulates the nodes."""

    def __init__(self, build, folder, sizes, arguments, limits, lab=None, secret=None,
                 settings=None, ulimits=(), restarts=0):
        self.folder, self.sizes, self.lab, self._limits = folder, sizes, lab, limits
        self.secret = secret or secrets.token_hex(16)
        self._settings, self._restarts = settings or {}, restarts
        self.stop_file = folder / "stop"
        self._launcher = build / "bin/latecomer"
        self._client = [build / "tests/fault_client", "--history", folder, "--one-machine",
                        "--stop-file", self.stop_file, *arguments]
        if ulimits:
            self._client = ["prlimit", *ulimits, *self._client]
        self._children = []
        self._ranks = {}  # The pid, a pidfd that stays safe after it ends, and its file of events.
        self.launchers = []
        self.paths_seen = Counter()  # See actions.Observe.
        folder.mkdir(parents=True)
        self._output = (folder / "output.txt").open("a")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_all()
        for child in self._children:
            child.wait()
        for _, pidfd, _ in self._ranks.values():
            if pidfd is not None:
                os.close(pidfd)
        self._output.close()

    def start(self):
        if self.lab:
            self.launchers = [self.launch_node(node) for node in range(len(self.sizes))]
        else:
            self.launchers = [self._launch(0, ["-n", sum(self.sizes),
                                               "--emulate-nodes", len(self.sizes),
                                               "--max-restarts", self._restarts])]

    def launch_node(self, node, *client_arguments, secret=None, machine=None, restarts=None, replaces=False):
        """`machine` is that of the lab, by default the one with the node's number."""
        restarts = self._restarts if restarts is None else restarts
        options = ["-n", self.sizes[node], "--node", node, "--nodes", len(self.sizes),
                   "--rendezvous", f"{self.lab.nodes[0].address}:{RENDEZVOUS_PORT}",
                   "--ports", f"{PORTS[0]}-{PORTS[-1]}",
                   "--max-restarts", restarts, *["--replacement"] * (replaces and restarts > 0)]
        return self._launch(node if machine is None else machine, options, client_arguments, secret)

    def _launch(self, node, options, client_arguments=(), secret=None):
        # Jobs share the machine, so they are not bound; and a pause must not outlast the grace.
        argv = [self._launcher, "run", *options, "--bind", "none", "--label", "all", "--grace", 60,
                "--", *self._client, *client_arguments]
        limits = self._limits
        return self._spawn(node, argv, os.environ | self._settings | {
            "LATECOMER_JOB": "faults",
            "LATECOMER_SECRET": secret or self.secret,
            "LATECOMER_STAGE": "client",  # So that its arguments are not what keeps a process out.
            "LATECOMER_TIMEOUT": str(limits.timeout_s),
            "LATECOMER_STARTUP_TIMEOUT": str(limits.startup_timeout_s),
            "LATECOMER_DEADLINE": str(0 if limits.deadline_s == NEVER else limits.deadline_s)})

    def restart_rank(self, rank, environment):
        self._spawn(self.node_of(rank), [*self._client, "--restarted"], environment)

    def _spawn(self, node, argv, environment):
        argv = self.lab.nodes[node].command(*argv) if self.lab else list(map(str, argv))
        child = subprocess.Popen(argv, env=environment, stdin=subprocess.DEVNULL,
                                 stdout=self._output, stderr=self._output)
        self._children.append(child)
        return child

    def node_of(self, rank):
        return next(node for node in range(len(self.sizes)) if rank < sum(self.sizes[:node + 1]))

    def _find_ranks(self):
        for path in set(self.folder.glob("*.events")) - {r[2] for r in list(self._ranks.values())}:
            for start in read_events(path)[:1]:
                if not start["restarted"]:
                    try:
                        pidfd = os.pidfd_open(start["pid"])
                    except ProcessLookupError:
                        pidfd = None
                    self._ranks[start["rank"]] = start["pid"], pidfd, path

    def await_event(self, rank, name):
        """Returns the rank's first such event, or None if the job ends or hangs without it."""
        give_up = time.monotonic() + HANG_S
        while True:
            over = self.has_ended() or time.monotonic() > give_up
            if rank not in self._ranks:
                self._find_ranks()
            events = read_events(self._ranks[rank][2]) if rank in self._ranks else []
            found = next((event for event in events if event["event"] == name), None)
            if found or over:
                return found
            time.sleep(_POLL_S)

    def signal(self, ranks, number):
        for rank in ranks:
            if self._ranks[rank][1] is not None:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(self._ranks[rank][1], number)

    def uses_of(self, mechanism, rank):
        """On that rank's node, as `latecomer status` counts them. For the job's first processes."""
        self._find_ranks()
        status = subprocess.run([self._launcher, "status", str(self._ranks[rank][0]), "--json"],
                                capture_output=True, check=False)
        jobs = json.loads(status.stdout)["jobs"] if status.returncode == 0 else []
        return sum(comm["mechanisms"].get(mechanism, 0) for job in jobs for comm in job["communicators"])

    def environment_of(self, rank):
        text = Path(f"/proc/{self._ranks[rank][0]}/environ").read_text()
        return dict(entry.split("=", 1) for entry in text.split("\0") if "=" in entry)

    def kill_all(self):
        for pid in self.running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def output(self):
        return Path(self._output.name).read_text(errors="replace")

    def calls_so_far(self):
        return {path: hash(path.read_bytes()) for path in self.folder.glob("*.calls")}

    def has_ended(self):
        return all(child.poll() is not None for child in list(self._children))

    def running(self):
        """The pids of all launchers and ranks, known by the stop file on their command lines."""
        return [pid for pid, line in command_lines() if str(self.stop_file).encode() in line]

    def io_threads_ns(self):
        """How long the threads called lc-io have run."""
        total_ns = 0
        for pid in self.running():
            with contextlib.suppress(OSError):
                total_ns += sum(int((task / "schedstat").read_text().split()[0])
                                for task in Path(f"/proc/{pid}/task").iterdir()
                                if (task / "comm").read_text() == "lc-io\n")
        return total_ns

    def named_memory(self):
        """Files in /dev/shm that the job has mapped. They would outlive a kill."""
        paths = set()
        for pid in self.running():
            with contextlib.suppress(OSError):
                paths.update(word for word in Path(f"/proc/{pid}/maps").read_text().split()
                             if word.startswith("/dev/shm/"))
        return paths

    def exposed_memory(self):
        """Anonymous shared memory whose mode would let other users in."""
        names = set()
        for pid in self.running():
            with contextlib.suppress(OSError):
                names.update(map(_name_if_exposed, Path(f"/proc/{pid}/fd").iterdir()))
        return names - {None, "/memfd:dump (deleted)"}  # That one is the client's.


class RejoiningJob(Job):
    """Its ranks are restarted, and each has many histories."""

    def _histories(self, rank):
        """Oldest first."""
        histories = filter(None, map(read_events, self.folder.glob("*.events")))
        return sorted((events for events in histories if events[0]["rank"] == rank),
                      key=lambda events: events[0]["ns"])

    def await_event(self, rank, name):
        def find():
            return next((event for events in self._histories(rank) for event in events
                         if event["event"] == name), None)

        wait_until(lambda: find() or self.has_ended(), HANG_S)
        return find()

    def signal(self, ranks, number):
        """To each rank's newest process. A kill that comes between two of them is lost."""
        pids = {max(self._histories(rank), key=lambda events: events[0]["born_ns"])[0]["pid"]
                for rank in ranks}
        for pid in pids & set(self.running()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def _name_if_exposed(link):
    """A memfd is born empty with mode 0777, so the mode counts once it can hold something."""
    held = os.open(link, os.O_PATH)  # The job may reuse the number at any moment.
    try:
        name, status = os.readlink(f"/proc/self/fd/{held}"), os.fstat(held)
    finally:
        os.close(held)
    exposed = name.startswith("/memfd:") and status.st_size and status.st_mode & 0o077
    return name if exposed else None


def command_lines():
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            yield int(entry), Path(f"/proc/{entry}/cmdline").read_bytes()


def wait_until(condition, timeout_s):
    give_up = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > give_up:
            return False
        time.sleep(10 * _POLL_S)
    return True
