"""A job that returns to full size, as a series of worlds, and what is promised between them.

Under --rejoin, fault_client begins a new history with each lc_init or lc_comm_rejoin. Those whose
calls gave the same world make up a History like that of a job that never rejoins, and every check
holds for it. Here a Process is one such history, and its `init` is the *wait* for a world.
"""

from collections import defaultdict
from dataclasses import replace
from itertools import pairwise

from fault_log import Fault
from history import ERR_STARTUP, NEVER, History, read_processes


def _was_struck(process, kill):
    """One that was born while the kill was being dealt is its victim only if it never finished."""
    return process.born < (kill.in_effect if process.exited == NEVER else kill.start)


class World(History):
    def __init__(self, processes, node_of):
        super().__init__(None, processes)
        self.node_of = node_of

    @property
    def formed(self):
        return min(process.init.returned for process in self.processes.values())

    @property
    def ended(self):
        return max((process.exited for process in self.processes.values()
                    if process.exited != NEVER), default=NEVER)

    def successes(self):
        return [call for comm in self.communicators.values() for member in comm.members
                for call in member.calls if call.succeeded]

    def own_faults(self, faults, limits):
        """Those of the job's that struck this world's processes, and not earlier or later ones."""
        formed, ended, own = self.formed, self.ended, []
        for fault in faults:
            if ended < fault.start < ended + limits.timeout_s and fault.kind == "kill":
                # It may have struck a process that was a little slower to leave than the rest.
                fault = replace(fault, ranks=frozenset(
                    rank for rank in fault.ranks & self.processes.keys()
                    if self.processes[rank].exited == NEVER
                    and not any(earlier.kind == "kill" and rank in earlier.ranks for earlier in own)))
            elif fault.start > ended or fault.end < formed:
                continue
            if fault.start < formed and fault.kind == "kill":
                fault = replace(fault, ranks=frozenset(
                    rank for rank in fault.ranks & self.processes.keys()
                    if _was_struck(self.processes[rank], fault)))
            if fault.ranks and not (fault.start < formed and fault.replaced != NEVER):
                own.append(fault)
        # A fault during the first barrier lets some ranks through, and sends the rest to another try.
        if (left_out := self.node_of.keys() - self.processes.keys()) and not self.successes():
            own.append(Fault("kill", formed - limits.timeout_s, ended, NEVER, frozenset(left_out)))
        return own


class Worlds:
    def __init__(self, folder, node_of=None):
        self.everyone = read_processes(folder)
        self.node_of = node_of or {process.rank: process.node for process in self.everyone}
        by_id = defaultdict(list)
        for process in self.everyone:
            if process.init.succeeded:
                by_id[process.world].append(process)
        self.worlds = sorted((World(each, self.node_of) for each in by_id.values()),
                             key=lambda world: world.formed)

    def finishers(self):
        """How many ranks played to the end together."""
        communicators = self.worlds[-1].communicators if self.worlds else {}
        return sum(call.is_free and call.succeeded for name, comm in communicators.items()
                   if set(name.split("_")) <= {"w", "s"}
                   for member in comm.members for call in member.calls)

    def time_lost(self, fault, faults):
        """From the fault's end, or a lost machine's replacement, until every rank holds a new world.
        None if it took none, or not before another fault."""
        held = min((max(process.init.returned for process in world.processes.values())
                    for world in self.worlds if world.formed > fault.start
                    and len(world.processes) == len(self.node_of)), default=NEVER)
        if fault.over > held or held == NEVER or any(fault.over < other.over < held for other in faults):
            return None
        return round(held - fault.over, 3)


def full_size(job, faults, limits):
    if not job.worlds:
        yield "no world was formed"
    for number, world in enumerate(job.worlds):
        for process in world.restarted:
            yield f"two processes were rank {process.rank} of world {number}"
        for process in world.processes.values():
            if "w" in process.members and process.members["w"].size != len(job.node_of):
                yield f"rank {process.rank} got a world of {process.members['w'].size}"
        if not world.successes():
            continue
        formed = world.formed
        for process in job.everyone:
            if (process.rank not in world.processes
                    and process.init.started < formed < process.init.returned):
                yield f"world {number} went on without rank {process.rank}, which was waiting"


def one_world_at_a_time(job, faults, limits):
    """Nothing that starts once a world has been formed succeeds in an earlier one, shrunk or not."""
    for number, (earlier, later) in enumerate(pairwise(job.worlds)):
        latest = later.formed + limits.allowance_s
        if any(call.started > latest for call in earlier.successes()):
            yield f"world {number} went on beside world {number + 1}"


def _was_refused(process):
    """A launcher that knows that the wait is in vain ends it at once, before the others can come."""
    return "cannot be whole again" in process.init_text


def _is_dying(process, faults):
    """A killed launcher's sockets close a moment before the kernel kills its ranks."""
    return "the launcher has ended" in process.init_text and any(
        fault.kind == "kill" and process.rank in fault.ranks
        and process.born < fault.start < process.init.returned for fault in faults)


def the_missing_are_named(job, faults, limits):
    """Exactly those that never came; but behind a cut or a pause, or without node 0, any may be."""
    for process in job.everyone:
        wait = process.init
        if not wait.failed:
            continue
        if wait.status != ERR_STARTUP:
            yield f"rank {process.rank} got status {wait.status}: {process.init_text}"
        if process.missing is None or _is_dying(process, faults):
            continue  # The former called lc_init.
        came = {other.rank for other in job.everyone
                if other.init.started < wait.returned and other.init.returned > wait.started}
        if _was_refused(process):
            if set(process.missing) & came:
                yield f"rank {process.rank} is refused for want of {process.missing}, who had come"
            if not process.missing and not any(process.rank in fault.ranks and fault.replaced < wait.returned
                                               for fault in faults):
                yield f"rank {process.rank} is refused for want of nobody, and was not replaced"
            continue
        hindered = all(job.node_of[rank] != 0 for rank in came) or any(
            fault.kind != "kill" and fault.start < wait.returned and fault.end > wait.started
            for fault in faults)
        if not hindered and (not process.missing or set(process.missing) != job.node_of.keys() - came):
            yield (f"rank {process.rank} is told that {process.missing} are missing, but it was"
                   f" {sorted(job.node_of.keys() - came)}: {process.init_text}")


def waits_last_as_asked(job, faults, limits):
    for process in job.everyone:
        waited_s = process.init.returned - process.init.started
        limit_s = process.limit_s or limits.startup_timeout_s
        excused = _was_refused(process) or _is_dying(process, faults)
        if process.init.failed and waited_s < limit_s and not excused:
            yield f"rank {process.rank} gave up after {waited_s:.2f} s: {process.init_text}"
        undisturbed = not any(process.init.started < fault.start < process.init.returned
                              for fault in faults)
        if process.init.failed and undisturbed and waited_s > limit_s + limits.timeout_s:
            yield f"rank {process.rank} waited {waited_s:.2f} s, and had asked for {limit_s} s"


def every_process_ends(job, faults, limits):
    for process in job.everyone:
        if process.exited == NEVER and not any(
                fault.kind == "kill" and process.rank in fault.ranks and fault.in_effect > process.born
                for fault in faults):
            yield f"rank {process.rank} never finished with its world or its wait for one"


ALL = [full_size, one_world_at_a_time, the_missing_are_named, waits_last_as_asked, every_process_ends]
