"""Reads what fault_client recorded (see client/history.hpp). All times are Unix seconds."""

import json
import math
import struct
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

OK, ERR_FAILED, ERR_STARTUP, ERR_NO_QUORUM = 0, 2, 3, 5
CAUSE_LOST, CAUSE_DEADLINE, CAUSE_ABORTED = 1, 3, 4
NEVER = math.inf

_RECORD = struct.Struct("<qqIIBB??I")
_STARTED, _RETURNED, _DIGESTED = 1, 2, 3
_NOT_FROM_THE_LAUNCHER = -1


@dataclass(slots=True)
class Call:
    number: int
    started: float
    returned: float = NEVER
    status: int | None = None
    digest_so_far: int | None = None
    vote: bool = False
    is_free: bool = False
    ready_digest: int = 0  # As digest_so_far, with the lowest bit set. Zero unless it was ready.

    @property
    def succeeded(self):
        return self.status == OK

    @property
    def failed(self):
        return self.status not in (OK, None)


@dataclass(eq=False)
class Process:
    rank: int
    node: int
    seed: int
    restarted: bool
    init: Call
    init_text: str = ""
    exited: float = NEVER
    members: dict = field(default_factory=dict)
    # These are for worlds.py.
    born: float = -NEVER
    world: int | None = None
    limit_s: float | None = None
    missing: list | None = None


@dataclass(eq=False)
class Member:
    """One process's part in one communicator."""

    process: Process
    comm: str
    rank: int
    size: int
    node: int
    load: dict
    joined: float
    calls: list  # The latest ones, in order.
    failure: dict | None = None
    shrink: Call | None = None  # lc_comm_await_verdict and lc_comm_shrink together.
    left_out: set | None = None  # By that shrink, if it succeeded.
    leaving: Call | None = None  # Freeing the communicator after it has failed.
    left: float = NEVER
    aborted: float = NEVER
    broken: list = field(default_factory=list)

    def __str__(self):
        return f"rank {self.process.rank} on {self.comm}"

    @property
    def first_error(self):
        return next((call for call in self.calls if call.failed), None)

    @property
    def last_number(self):
        return self.calls[-1].number if self.calls else 0

    @property
    def agreed(self):
        return bool(self.failure and self.failure["agreed"])

    @property
    def in_doubt(self):
        return bool(self.failure and self.failure["in_doubt"])

    @property
    def withdrew(self):
        """When it was left without a verdict, or began to free instead of shrinking."""
        if not (self.failure and self.first_error) or self.shrink and self.shrink.succeeded:
            return NEVER
        if not self.agreed:
            return self.first_error.returned
        return self.leaving.started if self.leaving else NEVER

    @property
    def blamed(self):
        return _expand(self.failure["blamed"])


@dataclass(eq=False)
class Communicator:
    name: str
    parent: "Communicator | None"
    members: list = field(default_factory=list)

    @cached_property
    def verdict(self):
        """A member whose failure a quorum decided, if there is one."""
        return next((member for member in self.members if member.agreed), None)

    @cached_property
    def went_on(self):
        return [member for member in self.members if member.shrink and member.shrink.succeeded]

    @property
    def left_out(self):
        """Whom the verdict blames, though it may have come after the errors. None if there is none."""
        if self.verdict:
            return self.verdict.blamed
        return self.went_on[0].left_out if self.went_on else None

    def last_joined(self, process):
        """The process's part in the latest communicator that this one was shrunk from."""
        if not self.name.endswith("_s"):
            return None
        return process.members.get(self.parent.name) or self.parent.last_joined(process)

    @cached_property
    def world_ranks(self):
        """Who belongs here, in order, going by how the communicator was made."""
        if self.parent is None:
            return range(self.members[0].size)
        ranks = self.parent.world_ranks
        if self.name.endswith("s"):
            blamed = self.parent.left_out or ()
            return [rank for index, rank in enumerate(ranks) if index not in blamed]
        if self.name.endswith("d"):
            return ranks
        return ranks[int(self.name[-1])::2][::-1]


class History:
    def __init__(self, folder, everyone=None):
        """Finds the files at any depth, so each machine's may be in a folder of its own."""
        self.everyone = everyone or read_processes(folder)
        self.processes, self.restarted = {}, []
        for process in self.everyone:
            if process.restarted or process.rank in self.processes:
                self.restarted.append(process)
            else:
                self.processes[process.rank] = process
        self.communicators = {}
        for process in self.processes.values():
            for name, member in process.members.items():
                parent = self.communicators.get(name.rpartition("_")[0])
                comm = self.communicators.setdefault(name, Communicator(name, parent))
                comm.members.append(member)

    @cached_property
    def node_of(self):
        """By world rank. Ranks whose files were lost are shared among the nodes that have none."""
        nodes = {rank: process.node for rank, process in self.processes.items()}
        world = self.communicators.get("w")
        lost = [rank for rank in (world.world_ranks if world else ()) if rank not in nodes]
        known = set(nodes.values())
        silent = [node for node in range(max(known, default=0) + 2) if node not in known]
        if lost and lost[-1] != world.world_ranks[-1] and len(silent) > 1:
            silent.pop()
        return nodes | {rank: silent[i * len(silent) // len(lost)] for i, rank in enumerate(lost)}


def read_processes(folder):
    return list(filter(None, map(_read_process, sorted(Path(folder).rglob("*.events")))))


def read_events(path):
    """Leaves out a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_calls(path):
    calls = []
    for started, returned, number, digest, stage, status, *flags in _RECORD.iter_unpack(
            path.read_bytes()):
        if stage >= _STARTED:
            outcome = (returned / 1e9, status) if stage >= _RETURNED else (NEVER, None)
            digest_so_far = digest if stage == _DIGESTED else None
            calls.append(Call(number, started / 1e9, *outcome, digest_so_far, *flags))
    return sorted(calls, key=lambda call: call.number)


def _read_process(path):
    events = read_events(path)
    if not events:
        return None
    start = events[0]
    process = Process(start["rank"], start["node"], start["seed"], start["restarted"],
                      Call(0, start["ns"] / 1e9), born=start.get("born_ns", start["ns"]) / 1e9)
    for event in events[1:]:
        time = event["ns"] / 1e9
        match event["event"]:
            case "init":
                process.init.returned, process.init.status = time, event["status"]
                process.init_text = event["text"]
                vars(process).update((key, event[key]) for key in
                                     event.keys() & {"world", "seed", "limit_s", "missing"})
            case "join":
                name = event["comm"]
                process.members[name] = Member(
                    process, name, event["rank"], event["size"], event["node"], event["load"], time,
                    read_calls(path.with_suffix(f".{name}.calls")))
                if name == "w":
                    process.rank = event["rank"]
                    # Faults name the launcher's nodes. Switches give lc_comm_node another order.
                    if process.node == _NOT_FROM_THE_LAUNCHER:
                        process.node = event["node"]
            case "exit":
                process.exited = time
            case _ if "comm" in event:
                _apply(process.members[event["comm"]], event, time)
    return process


def _expand(ranges):
    return {rank for first, last in ranges for rank in range(first, last + 1)}


def _apply(member, event, time):
    match event["event"]:
        case "failure":
            member.failure = event
        case "shrinking":
            member.shrink = Call(0, time)
        case "shrunk":
            member.shrink.returned, member.shrink.status = time, event["status"]
            if member.shrink.succeeded:
                member.left_out = _expand(event["left_out"])
        case "leaving":
            member.leaving = Call(0, time)
        case "left":
            member.left = time
            if member.leaving:
                member.leaving.returned = time
        case "aborting":
            member.aborted = time
        case "broken":
            member.broken.append(event)
