"""The things that can be done to a running job. Each is played by a thread of its own."""

import json
import math
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

DISCARD_PORT = 9


def log_fault(job, kind, start, in_effect, lasted=False, **who):
    entry = {"kind": kind, "start": start, "in_effect": in_effect, **who}
    if lasted:
        entry["end"] = time.monotonic()
    with open(job.folder / "faults.jsonl", "a") as log:
        log.write(json.dumps(entry) + "\n")


def _timed(function, *arguments):
    """Returns the times before and after, and the result."""
    start = time.monotonic()
    result = function(*arguments)
    return start, time.monotonic(), result


@dataclass
class Kill:
    ranks: list
    after_s: float = 0.0

    def play(self, job):
        start, in_effect, _ = _timed(job.signal, self.ranks, signal.SIGKILL)
        log_fault(job, "kill", start, in_effect, ranks=self.ranks)


@dataclass
class KillLaunchers:
    """Only the launchers get the signal. Their ranks must not outlive them."""

    nodes: list
    after_s: float = 0.0

    def play(self, job):
        start = time.monotonic()
        for node in self.nodes:
            job.launchers[node if job.lab else 0].kill()
        log_fault(job, "kill", start, time.monotonic(), nodes=self.nodes)


@dataclass
class Pause:
    ranks: list
    seconds: float
    after_s: float = 0.0

    def play(self, job):
        start, in_effect, _ = _timed(job.signal, self.ranks, signal.SIGSTOP)
        time.sleep(self.seconds)
        job.signal(self.ranks, signal.SIGCONT)
        log_fault(job, "pause", start, in_effect, lasted=True, ranks=self.ranks)


@dataclass
class Cut:
    """If `seconds` is infinite it is never healed, so the job must end by itself."""

    nodes: list
    others: list
    seconds: float
    one_way: bool = False
    after_s: float = 0.0
    only_tcp: bool = False
    mtu: int | None = None  # Only longer packets are dropped, and of the job's those are all TCP's.
    only_rdma: bool = False

    def play(self, job):
        start, in_effect, cut = _timed(job.lab.cut, self.nodes, self.others, not self.one_way,
                                       self.only_tcp or self.only_rdma, self.mtu)
        heals = math.isfinite(self.seconds)
        if heals:
            time.sleep(self.seconds)
            job.lab.heal(cut)
        log_fault(job, "cut", start, in_effect, lasted=heals, nodes=self.nodes, others=self.others,
                  one_way=self.one_way, only_tcp=self.only_tcp or bool(self.mtu), mtu=self.mtu,
                  only_rdma=self.only_rdma)


@dataclass
class Narrow:
    """A node's incoming link slows down behind a long queue. That is no fault, so none is logged."""

    node: int
    mbit_s: int
    seconds: float
    queue_ms: int = 1000
    after_s: float = 0.0
    burst: str = "32k"
    flooded: bool = False  # Other traffic keeps the queue full.

    def play(self, job):
        port = ["dev", job.lab.nodes[self.node].port, "root"]
        job.lab.switch.run("tc", "qdisc", "add", *port, "tbf", "rate", f"{self.mbit_s}mbit",
                           "burst", self.burst, "latency", f"{self.queue_ms}ms")
        if self.flooded:
            self._flood(job.lab)
        else:
            time.sleep(self.seconds)
        job.lab.switch.run("tc", "qdisc", "del", *port)

    def _flood(self, lab):
        """Fills the queue at once, and then sends as fast as it drains."""
        packet, frame_bytes = bytes(1400), 1442
        began, sent_bytes = time.monotonic(), 0
        with lab.nodes[self.node - 1].call(lambda: socket.socket(type=socket.SOCK_DGRAM)) as out:
            while (elapsed_s := time.monotonic() - began) < self.seconds:
                while sent_bytes < (self.queue_ms / 1000 + elapsed_s) * self.mbit_s * 1e6 / 8:
                    out.sendto(packet, (lab.nodes[self.node].address, DISCARD_PORT))
                    sent_bytes += frame_bytes
                time.sleep(0.005)


@dataclass
class DropDatagrams:
    """Some of those that `nodes` send or are sent. It is not logged, so it excuses no error."""

    nodes: list
    seconds: float
    percent: int = 0
    gap_ms: int = 0  # All are dropped for this long in every period.
    period_ms: int = 0
    after_s: float = 0.0

    def play(self, job):
        handle = job.lab.drop_datagrams(self.nodes, self.percent, self.gap_ms, self.period_ms)
        time.sleep(self.seconds)
        job.lab.heal(handle)


@dataclass
class Filter:
    """A firewall rule for what reaches some nodes. It is not logged, so it excuses no error."""

    nodes: list
    rule: str
    seconds: float
    after_s: float = 0.0

    def play(self, job):
        with ThreadPoolExecutor(len(self.nodes)) as threads:
            list(threads.map(lambda node: self._play_on(job.lab, node), self.nodes))

    def _play_on(self, lab, node):
        handle = lab.filter(node, self.rule)
        if math.isfinite(self.seconds):
            time.sleep(self.seconds)
            lab.unfilter(handle)


@dataclass
class Observe:
    """Notes whether the job has I/O threads at work, which the library decides by measurement."""

    seconds: float
    after_s: float = 0.0

    def play(self, job):
        time.sleep(self.seconds)
        job.paths_seen.update(jobs_with_io_threads=int(job.io_threads_ns() > 1_000_000))


@dataclass
class WhenInUse:
    """Deals the `faults` once a mechanism's count is seen to rise on a rank's node, or else after
    `patience_s`. The summary counts the jobs of each kind."""

    mechanism: str
    rank: int
    faults: tuple
    patience_s: float = 6.0
    after_s: float = 0.0

    def play(self, job):
        def deal(fault):
            time.sleep(fault.after_s)
            fault.play(job)

        give_up = time.monotonic() + self.patience_s
        first = latest = job.uses_of(self.mechanism, self.rank)
        while latest <= first and time.monotonic() < give_up:
            time.sleep(0.1)
            latest = job.uses_of(self.mechanism, self.rank)
        job.paths_seen[f"jobs_{'with' if latest > first else 'without'}_{self.mechanism}"] += 1
        with ThreadPoolExecutor(len(self.faults)) as threads:
            list(threads.map(deal, self.faults))


@dataclass
class Stop:
    """A pause that the job is to wait out. It is logged, and so excuses an error, only from the
    start of the `loss`, if there is one. That is dealt `seconds` into it."""

    ranks: list
    seconds: float
    loss: object = None
    after_s: float = 0.0

    def play(self, job):
        job.signal(self.ranks, signal.SIGSTOP)
        time.sleep(self.seconds)
        if not self.loss:
            return job.signal(self.ranks, signal.SIGCONT)
        start = time.monotonic()
        self.loss.play(job)
        in_effect = json.loads((job.folder / "faults.jsonl").read_text().splitlines()[-1])["in_effect"]
        time.sleep(max(0, in_effect + 3 - time.monotonic()))
        job.signal(self.ranks, signal.SIGCONT)
        log_fault(job, "pause", start, in_effect, lasted=True, ranks=self.ranks)


@dataclass
class Restart:
    """Kills a rank, and starts another process with the same environment, secret and all."""

    rank: int
    delay_s: float
    after_s: float = 0.0

    def play(self, job):
        environment = job.environment_of(self.rank)
        Kill([self.rank]).play(job)
        time.sleep(self.delay_s)
        job.restart_rank(self.rank, environment)


@dataclass
class Reboot:
    """Kills a node's launcher, and runs the same command again."""

    node: int
    delay_s: float
    after_s: float = 0.0

    def play(self, job):
        KillLaunchers([self.node]).play(job)
        time.sleep(self.delay_s)
        job.launch_node(self.node, "--restarted", replaces=True)


@dataclass
class Replace:
    """A machine falls silent, and another takes its --node. That has the same address, unless the
    old one is alive: then it is a spare, and the old one's cut heals after `alive_after_s`."""

    node: int
    delay_s: float
    alive_after_s: float | None = None
    restarts: int | None = None  # For the new launcher, if not as for the job.
    after_s: float = 0.0

    def play(self, job):
        others = [machine for machine in range(len(job.lab.nodes)) if machine != self.node]
        start, in_effect, cut = _timed(job.lab.cut, [self.node], others)
        alive = self.alive_after_s is not None
        if not alive:
            job.launchers[self.node].kill()
            in_effect = time.monotonic()
        time.sleep(self.delay_s)
        if not alive:
            job.lab.heal(cut)
        replaced = time.monotonic()
        job.launch_node(self.node, machine=len(job.sizes) if alive else None,
                        restarts=self.restarts, replaces=True)
        if alive:
            time.sleep(self.alive_after_s - self.delay_s)
            job.lab.heal(cut)
        log_fault(job, "cut" if alive else "kill", start, in_effect, lasted=alive,
                  nodes=[self.node], replaced=replaced)


@dataclass
class ReplaceBothSides:
    """Splits `nodes` from the rest for good. Each side gets spares for the other's machines."""

    nodes: list
    only_for_these: bool = False
    after_s: float = 0.0

    def play(self, job):
        count, lab = len(job.sizes), job.lab
        rest = [node for node in range(count) if node not in self.nodes]
        sides = [near + [count + node for node in far]
                 for near, far in ((self.nodes, rest), (rest, self.nodes))]
        start, in_effect, _ = _timed(lab.cut, *sides)
        lab.nodes[count].run("ip", "address", "add", lab.nodes[0].address, "dev", "eth0")
        for machine in next(side for side in sides if count in side):
            lab.nodes[machine].run("ip", "neigh", "flush", "all")
        replaced = time.monotonic()
        for node in rest if self.only_for_these else range(count):
            job.launch_node(node, machine=count + node, replaces=True)
        log_fault(job, "cut", start, in_effect, nodes=self.nodes, replaced=replaced)


@dataclass
class Trap:
    """Ranks signal themselves shortly after entering a phase. With no `pause_s`, they die."""

    phase: str
    ranks: list
    delay_us: int
    pause_s: float | None

    def arguments(self):
        return ["--trap", self.phase, "--trap-ranks", ",".join(map(str, self.ranks)),
                "--trap-us", self.delay_us,
                "--trap-signal", int(signal.SIGSTOP if self.pause_s else signal.SIGKILL)]

    def watch(self, job, rank):
        """Returns whether the rank reached the phase."""
        event = job.await_event(rank, "trap")
        if event:
            due = event["due_ns"] / 1e9
            if self.pause_s:
                time.sleep(max(0, due + self.pause_s - time.monotonic()))
                job.signal([rank], signal.SIGCONT)
            log_fault(job, "pause" if self.pause_s else "kill", due, due, bool(self.pause_s),
                      ranks=[rank])
        return event is not None
