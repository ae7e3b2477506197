"""What the documents promise beyond the eight invariants. ../promises.md says where each is made."""

import re
from bisect import bisect_left, bisect_right
from dataclasses import replace
from math import nextafter

from history import CAUSE_LOST, ERR_FAILED, ERR_NO_QUORUM, ERR_STARTUP, NEVER, OK, Call
from invariants import overdue, reference_for
from situation import due_time

# A process that is sent SIGSTOP runs on until one of its threads has had a core to take it.
STOPPING_S = 0.05

# ---- For each communicator ----


def membership(comm):
    """Also catches two sides of a split both going on, since both would claim the same name."""
    ranks = comm.world_ranks
    for member in comm.members:
        if member.size != len(ranks) or ranks[member.rank] != member.process.rank:
            yield f"{member} is {member.rank} of {member.size}, among {list(ranks)[:20]}"


def explanation(situation):
    causes = {fault.cause for fault in situation.faults}
    for member in situation.comm.members:
        failure, error = member.failure, member.first_error
        if not (failure and error):
            continue
        if causes and failure["cause"] not in causes or failure["sequence"] != error.number:
            yield (f"{member} first failed at {error.number}, but is told of cause"
                   f" {failure['cause']} at {failure['sequence']}")
        numbers = set(map(int, re.findall(r"\d+", failure["text"])))
        named = failure["blamed"] or failure["suspected"]
        if (failure["blamed_host"] not in failure["text"]
                or not any(call.failed and call.number in numbers for call in member.calls)
                or named and named[0][0] not in numbers):
            yield f"{member} is not told the collective, rank and host: {failure['text']}"
        if failure["dump_bytes"] == 0:
            yield f"{member} could not dump its latest collectives"


def small_mtu_is_named(situation):
    """With the addresses at both ends of the link."""
    fault = situation.sole_fault
    for member in situation.comm.members if fault and fault.mtu else ():
        text = member.failure["text"] if member.failure and member.first_error else None
        if text and ("MTU" not in text or len(set(re.findall(r"(?:\d+\.){3}\d+", text))) < 2):
            yield f"{member} is not told which link has too small an MTU: {text}"


def verdict_arrives(situation):
    for member in situation.comm.members:
        if not member.failure or not member.first_error or member.agreed:
            continue
        quorum_came_late = situation.was_paused(member) and situation.someone_gave_up_before(member)
        if situation.had_quorum(member) and not quorum_came_late:
            yield f"{member} has no verdict although it could reach a quorum"


def shrink(situation):
    comm = situation.comm
    blamed = comm.left_out or set()
    survivors = {rank for index, rank in enumerate(comm.world_ranks) if index not in blamed}
    outnumbered = situation.limits.replaceable and (
        2 * len(survivors) + (0 in survivors) <= len(situation.history.node_of))
    for member in comm.members:
        if not member.shrink or member.shrink.status is None:
            continue
        may_go_on = member.rank not in blamed and not outnumbered
        # The verdict may come after the error: see `late_verdicts`.
        allowed = ({OK} if member.agreed else {OK, ERR_NO_QUORUM}) if may_go_on else {ERR_NO_QUORUM}
        if member.shrink.status not in allowed:
            yield f"{member} got status {member.shrink.status} from lc_comm_shrink"
    for member in comm.members if comm.name.endswith("_s") else ():
        call = _timed_shrink(situation.parent, member.process.members[comm.parent.name])
        yield from overdue(situation, member, call, situation.lasting, "lc_comm_shrink")


def _timed_shrink(situation, member):
    """A rank that awaits its verdict with no quorum in reach is timed from when more ranks come back."""
    call = member.shrink

    def held_it_up(fault):
        faults = situation.silencing_at(situation.surely_lasts_until(fault))
        before = situation.in_reach(member, faults)
        return (not situation.hold_a_quorum(before - situation.gone_by(fault.end))
                and situation.in_reach(member, faults - {fault}) - before - {member.process.rank})

    ends = [fault.end for fault in situation.serious
            if not member.agreed and fault.end < call.returned and held_it_up(fault)]
    return replace(call, started=max([call.started, *ends]))


def survivors_are_alike(situation):
    """All who go on leave out the same ranks, and the same calls have succeeded on them."""
    comm = situation.comm
    for member in comm.went_on:
        if member.left_out != comm.left_out:
            yield f"{member} goes on without {sorted(member.left_out)}, others without {sorted(comm.left_out)}"
    failed_at = {member.first_error.number for member in comm.went_on if member.first_error}
    if len(failed_at) > 1:
        yield f"ranks go on from {comm.name} that first failed at {sorted(failed_at)}"


def refusals_are_prompt(situation):
    """Within the timeout of the last news. A peer in reach that takes the ballot up is news too."""
    shrinking = [member for member in situation.comm.members if member.shrink]
    askers = sorted((peer for peer in shrinking if not peer.agreed), key=lambda peer: peer.shrink.started)
    asked_at = [peer.shrink.started for peer in askers]
    for member in shrinking:
        if not member.shrink.failed:
            continue
        call = _timed_shrink(situation, member)
        during = range(bisect_right(asked_at, call.started), 0 if member.agreed else bisect_left(asked_at, call.returned))
        news = (asked_at[index] + situation.limits.allowance_s for index in reversed(during)
                if askers[index].process.rank in situation.in_reach(member, situation.silencing_at(asked_at[index])))
        since = next(news, call.started)
        if call.returned > due_time(member.process, since, situation.limits.timeout_s, situation.logged_faults):
            yield f"{member} was refused only {call.returned - since:.3f} s after the last news"


def _may_decide(situation, ranks):
    """A quorum may. So may a majority without a witness, unless all of it doubts the call that the verdict fails."""
    comm = situation.comm
    failed = min((member.first_error.number for member in comm.went_on if member.first_error), default=0)
    return situation.hold_a_quorum(ranks) or situation.hold_a_majority(ranks) and any(
        not member.in_doubt or member.first_error.number < failed
        for member in comm.members if member.process.rank in ranks and member.failure and member.first_error)


def late_verdicts(situation):
    """One that came after the errors needs ranks that may decide too, at some time since the first error."""
    comm, limits = situation.comm, situation.limits
    if situation.verdict_known_at == situation.first_verdict_at:
        return
    failed_at = max(min(member.first_error.returned for member in comm.members if member.first_error),
                    min((fault.in_effect for fault in situation.faults), default=-NEVER))
    ends = (nextafter(situation.surely_lasts_until(fault), NEVER) for fault in situation.faults)
    chances = [failed_at, *(end for end in ends
                            if failed_at < end <= situation.verdict_known_at + limits.allowance_s)]
    if not any(_may_decide(situation, situation.in_reach(member, situation.silencing_at(time)))
               for time in chances for member in comm.went_on):
        yield f"{comm.went_on[0]} went on without a quorum"


def nobody_waits(situation):
    """For a rank that withdrew, the shrink and the call after it get the timeout between them."""
    for fault in situation.faults:
        if fault.kind != "kill" or not fault.ranks <= situation.withdrawn.keys():
            continue
        for member in situation.comm.members:
            call = _timed_shrink(situation.parent, member.process.members[situation.comm.parent.name])
            if error := member.first_error:
                computing_s = error.started - call.returned
                both = Call(0, call.started, error.returned, error.status)
                if both.returned > situation.due_after(fault, member.process, both) + computing_s:
                    yield f"{member} waited {error.returned - call.started:.3f} s for a quitter"


def _gone_for_good(member):
    if member.agreed:
        return member.left
    return member.shrink.returned if member.shrink else member.withdrew


def the_withdrawn_are_blamed(situation):
    """All who had withdrawn before the shrink began; and nobody for a fault that was long over."""
    comm, limits = situation.comm, situation.limits
    if not situation.withdrawn or situation.blamed is None:
        return
    began = min(member.process.members[comm.parent.name].shrink.started for member in comm.members)
    due = {rank for rank, member in situation.withdrawn.items()
           if _gone_for_good(member) + limits.allowance_s < began}
    allowed = set().union(*(fault.ranks for fault in situation.faults
                            if fault.end + limits.timeout_s > began))
    blamed = situation.blamed
    if not due <= blamed <= allowed | situation.gone_before_a_late_verdict:
        yield (f"the verdict on {comm.name} blames {sorted(blamed)}; {sorted(due)} had withdrawn,"
               f" and {sorted(allowed - due)} were hit")


def blame_is_exact(situation):
    """While one pause or clean split lasts, a verdict blames all who are missing, and no others."""
    fault, comm, told = situation.sole_fault, situation.comm, situation.verdict_known_at
    # A fault is undone a little before its logged end, and then everyone may answer.
    if not fault or told + situation.limits.harmless_s + situation.limits.allowance_s >= fault.end:
        return
    sides = [fault.senders & situation.nodes, fault.receivers & situation.nodes]
    if fault.kind == "pause":
        missing = fault.ranks & situation.ranks
    elif fault.kind == "cut" and sides[0] | sides[1] == situation.nodes:
        # A majority needs no witness for its verdict if no collective is in doubt.
        missing = {rank for rank in situation.ranks for side in sides
                   if situation.history.node_of[rank] in side and not situation.are_a_majority(side)}
    else:
        return
    blamed = situation.blamed
    if blamed != missing:
        yield f"the verdict on {comm.name} blames {sorted(blamed)}; missing were {sorted(missing)}"


def the_resumed_share_the_error(situation):
    """A call that some rank started well after the pause was not being agreed when that struck."""
    fault, members = situation.sole_pause, situation.comm.members
    if not fault:
        return
    allowance_s = situation.limits.allowance_s
    given_up = {member.first_error.number for member in members
                if member.first_error and member.first_error.returned + allowance_s < fault.end}
    begun_later = {call.number for member in members for call in member.calls
                   if call.started > fault.in_effect + STOPPING_S + allowance_s}
    for number in given_up & begun_later & situation.succeeded:
        yield f"{situation.comm.name}: call {number} succeeded after others had given up on it"


def ready_value(situation):
    """Whether or not the call went on to succeed."""
    members = situation.comm.members
    reference = reference_for(members)
    started_by_all = NEVER if situation.absent else min(member.last_number for member in members)
    for member in members:
        ready = [call for call in member.calls if call.ready_digest]
        expected = reference.digests(member.rank, ready[-1].number if ready else 0)
        for call in ready:
            shape = reference.shape(call.number)
            if call.ready_digest != expected[call.number] | 1:
                yield f"{member} had a wrong value ready in call {call.number} {shape} or earlier"
            if shape[0] == "barrier" and call.number > started_by_all:
                yield f"{member} had barrier {call.number} ready, which some rank never started"


def ready_order(situation):
    for member in situation.comm.members:
        for before, call in zip(member.calls, member.calls[1:]):
            if call.ready_digest and not (before.ready_digest or before.succeeded):
                yield f"{member} had {call.number} ready, but not {before.number}"
        yield from (f"{member}: {event['text']}" for event in member.broken
                    if event["promise"] == "ready_order")


def only_the_interrupted_return_succeeds(situation):
    """Of the calls that others gave up on, a resumed rank may succeed only at one that it was
    returning from when it stopped, and so before it ran again, and at those that precede it."""
    fault, members = situation.sole_pause, situation.comm.members
    if not fault or any(cut.kind == "cut" and not (cut.one_way and cut.senders <= {
            situation.history.node_of[rank] for rank in fault.ranks}) for cut in situation.faults):
        return  # Word of their giving up may have been lost.
    given_up = min((member.first_error.number for member in members if member.first_error
                    and member.first_error.returned + situation.limits.allowance_s < fault.end
                    - STOPPING_S), default=NEVER)
    for member in members:
        resumed = sorted((call for call in member.calls if call.succeeded
                          and call.returned > fault.end - situation.limits.harmless_s),
                         key=lambda call: call.returned)
        excused = max((call.number for call in member.calls if call.succeeded
                       and call not in resumed[1:]), default=0)
        if member.process.rank in fault.ranks and (late := [
                call.number for call in resumed if call.number >= max(given_up, excused + 1)]):
            yield f"{member} succeeded at {late} after others had given up on {given_up}"


def suspicion_is_apart(situation):
    """An error without a verdict names nobody, so that it cannot contradict another rank's."""
    for member in situation.comm.members:
        failure = member.failure
        if member.agreed and failure["suspected"]:
            yield f"{member} has a suspicion beside its verdict"
        elif failure and not member.agreed and (failure["cause"] != CAUSE_LOST or failure["blamed"]):
            yield f"{member} gives cause {failure['cause']} and blames {failure['blamed']} unagreed"


def one_error_after_a_pause(situation):
    """Ranks that resume after others have their error get the same cause and the same ranks."""
    fault, members = situation.sole_fault, situation.comm.members
    failed = [member for member in members if member.failure and member.first_error]
    if not (fault and fault.kind == "pause" and any(
            member.first_error.returned + situation.limits.allowance_s < fault.end
            for member in failed)):
        return
    errors = {str([member.failure[d] for d in ("cause", "agreed", "blamed")]) for member in failed}
    if len(errors) > 1:
        yield f"the errors on {situation.comm.name} differ: {sorted(errors)}"


def buffers(situation):
    for member in situation.comm.members:
        yield from (f"{member}: {event['text']}" for event in member.broken
                    if event["promise"] == "buffers")


def leaving(situation):
    for member in situation.comm.members:
        if member.leaving and member.leaving.returned > due_time(
                member.process, member.leaving.started, situation.limits.timeout_s,
                situation.logged_faults):
            yield f"{member} took {member.left - member.leaving.started:.3f} s to free it"


FOR_COMMUNICATORS = [explanation, verdict_arrives, shrink, nobody_waits, the_withdrawn_are_blamed,
                     blame_is_exact, the_resumed_share_the_error, suspicion_is_apart,
                     only_the_interrupted_return_succeeds, one_error_after_a_pause, ready_value,
                     ready_order, buffers, leaving, small_mtu_is_named, survivors_are_alike,
                     refusals_are_prompt, late_verdicts]

# ---- For the job ----


def start_up(history, faults, limits):
    if not history.processes:
        yield "there is no history"
    serious = [fault for fault in faults if not limits.is_harmless(fault)]
    for process in history.processes.values():
        init = process.init
        if init.failed and (init.status not in (ERR_STARTUP, ERR_FAILED)
                            or not any(fault.start <= init.returned for fault in serious)):
            yield f"rank {process.rank} got status {init.status} from lc_init: {process.init_text}"
        wait_s = limits.startup_timeout_s + limits.timeout_s
        if init.returned > due_time(process, init.started, wait_s, faults):
            yield f"rank {process.rank} spent {init.returned - init.started:.1f} s in lc_init"


def everyone_ends(history, faults, limits):
    """No hang, no crash, and no survivor ended by the launcher."""
    lost = set().union(*(fault.ranks for fault in faults
                         if fault.stops_ranks and fault.end == NEVER))
    # A machine that stays cut off may have been unable to hand in its files.
    unreachable = set().union(*(fault.senders for fault in faults if fault.end == NEVER))
    for rank, node in history.node_of.items():
        process = history.processes.get(rank)
        if process is None and rank not in lost and node not in unreachable:
            yield f"rank {rank} left no history"
        elif process and process.exited == NEVER and rank not in lost:
            stuck = [f"{member.comm} at {member.last_number}" for member in process.members.values()
                     if member.left == NEVER]
            yield f"rank {rank} never finished; it was in {stuck or 'lc_init'}"


def no_rejoining(history, faults, limits):
    for process in history.restarted:
        if process.init.status != ERR_STARTUP:
            yield f"a restarted rank {process.rank} got status {process.init.status} from lc_init"


FOR_THE_JOB = [start_up, everyone_ends, no_rejoining]
