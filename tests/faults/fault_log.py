"""The log of what was done to a job: one JSON object a line, described in README.md."""

import json
from dataclasses import dataclass

from history import CAUSE_ABORTED, CAUSE_DEADLINE, CAUSE_LOST, NEVER


@dataclass(frozen=True)
class Fault:
    kind: str  # kill, pause or cut; or, found in the history itself, abort or overstay
    start: float  # Nothing had happened before this,
    in_effect: float  # and all of it had by this.
    end: float
    ranks: frozenset  # In the world. Of a cut: the ranks at both ends.
    senders: frozenset = frozenset()  # Nodes. Unless the cut is one-way, they do not hear either.
    receivers: frozenset = frozenset()
    one_way: bool = False
    only_tcp: bool = False
    replaced: float = NEVER  # When other machines were started in the places of those hit.
    mtu: int | None = None  # Only longer packets were dropped.
    only_rdma: bool = False  # TCP can carry the data instead.

    @property
    def stops_ranks(self):
        return self.kind in ("kill", "pause")

    @property
    def over(self):
        """When all ranks could have come together again."""
        if self.replaced != NEVER:
            return self.replaced
        return self.in_effect if self.kind == "kill" else self.end

    @property
    def cause(self):
        return {"abort": CAUSE_ABORTED, "overstay": CAUSE_DEADLINE}.get(self.kind, CAUSE_LOST)

    def separates(self, node, other):
        """Whether the two nodes lack two-way contact."""
        return (node in self.senders and other in self.receivers
                or other in self.senders and node in self.receivers)


def read_faults(path, node_of):
    with open(path) as lines:
        return [parse_fault(json.loads(line), node_of) for line in lines if line.strip()]


def parse_fault(entry, node_of):
    unknown = entry.keys() - {"kind", "start", "in_effect", "end", "ranks", "nodes", "others",
                              "one_way", "only_tcp", "replaced", "mtu", "only_rdma"}
    if unknown or entry["kind"] not in ("kill", "pause", "cut"):
        raise ValueError(f"not a fault: {entry}")
    times = entry["start"], entry.get("in_effect", entry["start"]), entry.get("end", NEVER)
    nodes = frozenset(entry.get("nodes", ()))

    def ranks_on(some_nodes):
        return frozenset(rank for rank, node in node_of.items() if node in some_nodes)

    if entry["kind"] != "cut":
        return Fault(entry["kind"], *times, ranks_on(nodes) | frozenset(entry.get("ranks", ())),
                     replaced=entry.get("replaced", NEVER))
    others = frozenset(entry.get("others", set(node_of.values()) - nodes))
    return Fault("cut", *times, ranks_on(nodes | others), nodes, others,
                 entry.get("one_way", False), entry.get("only_tcp", False),
                 entry.get("replaced", NEVER), entry.get("mtu"), entry.get("only_rdma", False))
