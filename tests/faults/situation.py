"""What the faults meant for one communicator: who was hit, who had a quorum, what was due when."""

from dataclasses import dataclass
from functools import cache, cached_property
from statistics import median

from fault_log import Fault
from history import NEVER

COMMITTEE_LIMIT = 27


@dataclass(frozen=True)
class Limits:
    timeout_s: float = 2.0
    startup_timeout_s: float = 120.0
    deadline_s: float = NEVER
    # How far two machines' clocks may disagree. It is granted only where they are compared.
    allowance_s: float = 0.0
    # How much later the cut of one link alone may be reported, among three nodes or more.
    lone_link_s: float = 0.0
    # How long the paths of a new communicator stay closed.
    opening_s: float = 0.0
    # Whether the client has --rejoin; and whether its launchers, of several, have --max-restarts.
    rejoins: bool = False
    replaceable: bool = False

    @property
    def harmless_s(self):
        return self.timeout_s / 5

    @property
    def harmless_stall_s(self):
        return self.timeout_s * 0.65

    def is_harmless(self, fault):
        return fault.end - fault.start < self.harmless_s

    def is_lasting(self, fault):
        return fault.end - fault.in_effect > self.timeout_s


def committee(node_count: int) -> list[int]:
    if node_count <= COMMITTEE_LIMIT:
        return list(range(node_count))
    return [bench * node_count // 9 + place for bench in range(9) for place in range(3)]


def witnesses(node_count: int) -> list[int]:
    last = 2 * node_count // 3 if node_count <= COMMITTEE_LIMIT else 2 * (node_count // 3) + 1
    return sorted({0, node_count // 3, last})


def is_majority(nodes, node_count):
    seats = min(node_count, COMMITTEE_LIMIT)
    present = sum(node in nodes for node in committee(node_count))
    return 2 * present > seats or 2 * present == seats and 0 in nodes


def is_quorum(nodes, node_count):
    """As docs/guarantees.md defines it."""
    return is_majority(nodes, node_count) and any(node in nodes for node in witnesses(node_count))


def due_time(process, since, wait_s, faults):
    """When a process has run for `wait_s`. NEVER if it dies first."""
    due, runs_from = since + wait_s, since
    for fault in sorted(faults, key=lambda fault: fault.start):
        if fault.stops_ranks and process.rank in fault.ranks and fault.start <= due and fault.end > runs_from:
            due += fault.end - max(fault.start, runs_from)
            runs_from = fault.end
    return due


class Situation:
    def __init__(self, history, comm, faults, limits):
        self.history, self.comm, self.limits = history, comm, limits
        self.logged_faults = faults
        self.ranks = set(comm.world_ranks)
        self.nodes = {history.node_of[rank] for rank in self.ranks}
        self.absent = [history.processes[rank] for rank in self.ranks & history.processes.keys()
                       if comm.name not in history.processes[rank].members]
        self.withdrawn = {member.process.rank: member
                          for member in map(comm.last_joined, self.absent)
                          if member and member.withdrew != NEVER}
        self.faults = [fault for fault in faults if self._touches(fault)]
        self.faults += [*map(self._absence, self.absent), *self._aborts(), *self._overstays()]
        self.serious = [fault for fault in self.faults if not limits.is_harmless(fault)
                        and not (fault.kind == "pause" and fault.ranks == history.node_of.keys())]
        if len(self.faults) == 1 and self._is_harmless_stall(self.faults[0]):
            self.serious = []
        self.lasting = [fault for fault in self.faults if limits.is_lasting(fault)]
        self.succeeded = {call.number for member in comm.members for call in member.calls
                          if call.succeeded}
        self._node_numbers = self._number_nodes()
        self._down_nodes = cache(self._down_nodes)
        self._in_reach = cache(self._in_reach)
        self._quitters = [member for member in comm.members
                          if member.failure and member.first_error and not member.agreed]
        self._gave_up = frozenset(member.process.rank for member in self._quitters)

    def _touches(self, fault):
        if fault.kind == "cut":
            return bool(fault.senders & self.nodes and fault.receivers & self.nodes)
        return bool(fault.ranks & self.ranks)

    def _is_lone_link(self, fault):
        return len((fault.senders | fault.receivers) & self.nodes) == 2 < len(self.nodes)

    def _is_harmless_stall(self, fault):
        return self._is_lone_link(fault) and fault.end - fault.start < self.limits.harmless_stall_s

    def _grace_s(self, fault):
        return self.limits.lone_link_s if self._is_lone_link(fault) else 0.0

    @cached_property
    def _paths_open_at(self):
        if not self.limits.opening_s:
            return -NEVER
        return median(member.joined for member in self.comm.members) + self.limits.opening_s

    def _absence(self, process):
        """A rank that an earlier error kept from joining is lost to this communicator."""
        before = process.members.get(self.comm.parent.name) if self.comm.parent else None
        error = before.first_error if before else process.init
        start = min(error.returned if error else NEVER, process.exited)
        in_effect = process.exited
        if member := self.withdrawn.get(process.rank):
            # Until then it is only late, and from then on it is lost, though it may run on.
            start, in_effect = max(start, member.withdrew), member.withdrew
        return Fault("kill", start, in_effect, NEVER, frozenset([process.rank]))

    def _aborts(self):
        for member in self.comm.members:
            if member.aborted != NEVER:
                yield Fault("abort", member.aborted, member.aborted, NEVER,
                            frozenset([member.process.rank]))

    def _overstays(self):
        """Ranks that started a call later than the optional deadline allows."""
        first_start = {}
        for member in self.comm.members:
            for call in member.calls:
                first_start[call.number] = min(call.started, first_start.get(call.number, NEVER))
        for member in self.comm.members:
            for call in member.calls:
                due = first_start[call.number] + self.limits.deadline_s
                if call.started > due:
                    yield Fault("overstay", due, due, call.started,
                                frozenset([member.process.rank]))

    def _only_one_of(self, faults):
        """If it struck a communicator that all had joined, with its paths open."""
        ready = max(self._paths_open_at, *(member.joined for member in self.comm.members))
        return faults[0] if len(faults) == 1 and faults[0].start > ready else None

    @property
    def sole_fault(self):
        return self._only_one_of(self.faults)

    @property
    def sole_pause(self):
        """The only fault, apart from cuts that have none but paused ranks on one side."""
        pause = self._only_one_of([fault for fault in self.faults if fault.kind != "cut"])
        if not pause or pause.kind != "pause":
            return None
        running = {self.history.node_of[rank] for rank in self.ranks - pause.ranks}
        return None if any(cut.senders & running and cut.receivers & running
                           for cut in self.faults) else pause

    def are_a_quorum(self, nodes):
        return is_quorum({self._node_numbers[node] for node in nodes}, len(self.nodes))

    def are_a_majority(self, nodes):
        return is_majority({self._node_numbers[node] for node in nodes}, len(self.nodes))

    def _number_nodes(self):
        """World node to lc_comm_node. Nodes with no record take the unused numbers in order."""
        numbers = {member.process.node: member.node for member in self.comm.members}
        unused = (number for number in range(len(self.nodes)) if number not in numbers.values())
        for rank in self.comm.world_ranks:
            if self.history.node_of[rank] not in numbers:
                numbers[self.history.node_of[rank]] = next(unused)
        return numbers

    def faults_behind_error(self, member, faults):
        """Those that began before the member's first error, and were not long over."""
        healthy = max((call.started for call in member.calls if call.succeeded), default=-NEVER)
        returned = min(call.returned for call in member.calls if call.failed)
        return [fault for fault in faults if fault.start <= returned + self.limits.allowance_s
                and fault.end + self.limits.timeout_s > healthy]

    def someone_gave_up_before(self, member):
        return self._excuses_from < member.first_error.returned

    @cached_property
    def _excuses_from(self):
        """Clocks get the benefit of the doubt only for a rank that needs no such excuse itself."""
        allowance_s = self.limits.allowance_s
        times = [member.first_error.returned
                 - (0 if self.was_paused(member) and self.had_quorum(member) else allowance_s)
                 for member in self._quitters]
        if self.comm.parent is None:
            # If others got through lc_init, whoever gave up in there was in doubt, and says so.
            times += [process.init.returned - allowance_s for process in self.absent
                      if process.init.failed and "reached no quorum" in process.init_text]
        return min(times, default=NEVER)

    def shares_the_doubt(self, member):
        """Whether another rank gave up on its call, or an earlier one, while it was paused or just
        back. If the survivors had a verdict by then, that is the error it must get."""
        error = member.first_error
        return any(
            other.in_doubt and other.first_error.number <= error.number
            and pause.start < other.first_error.returned + self.limits.allowance_s
            and other.first_error.returned < min(error.returned, pause.end + self.limits.harmless_s)
            and not (self.was_paused(other) and self.had_quorum(other))
            for pause in self._pauses_of(member) if pause.end < self.first_verdict_at
            for other in self._quitters)

    @cached_property
    def first_verdict_at(self):
        return min((member.first_error.returned for member in self.comm.members
                    if member.agreed and member.first_error), default=NEVER)

    @cached_property
    def verdict_known_at(self):
        """When an error first showed it, or else the shrink of a rank that had awaited it."""
        return min([self.first_verdict_at, *(member.shrink.returned for member in self.comm.went_on)])

    @cached_property
    def blamed(self):
        """In the world, by a verdict that came with an error or later. None if there is none."""
        left_out = self.comm.left_out
        return None if left_out is None else {self.comm.world_ranks[rank] for rank in left_out}

    @cached_property
    def gone_before_a_late_verdict(self):
        """They answer no roll call, and so may be blamed though no fault hit them."""
        return set() if self.comm.verdict else self.gone_by(self.verdict_known_at)

    def gone_by(self, time):
        return {member.process.rank for member in self.comm.members
                if member.leaving and member.leaving.started < time + self.limits.allowance_s}

    @cached_property
    def parent(self):
        return Situation(self.history, self.comm.parent, self.logged_faults, self.limits)

    def surely_lasts_until(self, fault):
        """A fault is undone a little before its logged end."""
        return fault.end - self.limits.harmless_s

    def silencing_at(self, time):
        """The faults that surely kept datagrams from some rank then."""
        return {fault for fault in self.faults
                if fault.in_effect <= time <= self.surely_lasts_until(fault)
                and not (fault.only_tcp or fault.only_rdma or fault.mtu)}

    def in_reach(self, member, faults):
        """The ranks with which the faults leave it in two-way contact."""
        return self._in_reach(member.process.node, frozenset(faults))

    def _in_reach(self, node: int, faults: frozenset[Fault]) -> frozenset[int]:
        stopped = set().union(*(fault.ranks for fault in faults if fault.stops_ranks))
        apart = {other for other in self.nodes if any(fault.separates(node, other) for fault in faults)}
        return frozenset(rank for rank in self.ranks - stopped if self.history.node_of[rank] not in apart)

    def hold_a_quorum(self, ranks):
        return self.are_a_quorum({self.history.node_of[rank] for rank in ranks})

    def hold_a_majority(self, ranks):
        return self.are_a_majority({self.history.node_of[rank] for rank in ranks})

    def _pauses_of(self, member):
        return [fault for fault in self.serious
                if fault.kind == "pause" and member.process.rank in fault.ranks]

    def was_paused(self, member):
        return bool(self._pauses_of(member))

    def had_quorum(self, member):
        """Whether the member had two-way contact with a quorum all through its failed wait.

        Ranks that left with a verdict count as reachable: they must have passed it on.
        """
        return self._keeps_quorum(member, self.faults_behind_error(member, self.faults))

    def _keeps_quorum(self, member, faults):
        if any(fault.start < self._paths_open_at for fault in faults):
            return False
        stopped = tuple(fault for fault in faults if fault.stops_ranks)
        cuts = [fault for fault in faults if fault.kind == "cut"]
        here = member.process.node
        down = self._down_nodes(stopped, self.was_paused(member)) - {here}
        reachable = {self._node_numbers[node] for node in self.nodes - down
                     if not any(cut.separates(here, node) for cut in cuts)}
        return is_quorum(reachable, len(self.nodes))

    def _down_nodes(self, faults, after_a_pause):
        out = frozenset().union(*(fault.ranks for fault in faults))
        if after_a_pause:
            out |= self._gave_up
        return self.nodes - {self.history.node_of[rank] for rank in self.ranks - out}

    def cause_of_error(self, member):
        """The fault from which the time to the member's error counts, if there is one."""
        lasting = self.faults_behind_error(member, self.lasting)
        if lasting:
            first = min(lasting, key=lambda fault: fault.in_effect + self._grace_s(fault))
            if not (cut := self._is_lone_link(first) and self._cut_off_after(first, member)):
                return first
            losses = [fault for fault in lasting if not self._is_lone_link(fault)]
            return min([cut, *losses], key=lambda fault: fault.in_effect)
        serious = self.faults_behind_error(member, self.serious)
        return max(serious, key=lambda fault: fault.in_effect, default=None)

    def _cut_off_after(self, link, member):
        """One cut link is no loss, and may cause no error. So for a rank that keeps its quorum
        through that, and is cut off by the next fault before an error is due, the latter counts.
        It is due as soon as the verdict of others has had time to arrive."""
        due = min(link.in_effect + self.limits.timeout_s,
                  self.first_verdict_at + self.limits.harmless_s + self.limits.allowance_s)
        later = [fault for fault in self.faults_behind_error(member, self.serious)
                 if fault.kind == "cut" and link.in_effect < fault.in_effect < due]
        if not self._keeps_quorum(member, [link]):
            return None
        return min((cut for cut in later if not self._keeps_quorum(member, [link, cut])),
                   key=lambda cut: cut.in_effect, default=None)

    def due_after(self, fault, process, call):
        since = max(fault.in_effect + self.limits.allowance_s, call.started)
        if self.comm.parent is None:  # Only here were few paths open before.
            since = max(since, self._paths_open_at)
        wait_s = self.limits.timeout_s + self._grace_s(fault)
        return due_time(process, since, wait_s, self.logged_faults)
