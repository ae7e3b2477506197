"""The eight invariants of docs/guarantees.md. Each takes a Situation and yields its violations."""

from history import ERR_FAILED, NEVER
from reference import Reference
from situation import due_time


def reference_for(members):
    first = members[0]
    yes_votes = {call.number for member in members for call in member.calls if call.vote}
    return Reference(first.process.seed, first.comm, first.size, first.load, yes_votes)


def value(situation):
    members = situation.comm.members
    reference = reference_for(members)
    for member in members:
        results = [call for call in member.calls if call.digest_so_far is not None]
        expected = reference.digests(member.rank, results[-1].number if results else 0)
        wrong = next((call for call in results if call.digest_so_far != expected[call.number]),
                     None)
        if wrong:
            earlier = " or an earlier one" if wrong is results[0] and wrong.number > 1 else ""
            yield (f"{member} got a wrong result in call {wrong.number}"
                   f" {reference.shape(wrong.number)}{earlier}")


def order(situation):
    for member in situation.comm.members:
        error = member.first_error
        for call in member.calls:
            if error and call.succeeded and call.number > error.number:
                yield f"{member} succeeded at {call.number} after failing at {error.number}"
        yield from (f"{member}: {event['text']}" for event in member.broken
                    if event["promise"] == "order")


def entry(situation):
    members = situation.comm.members
    started_by_all = 0 if situation.absent else min(member.last_number for member in members)
    last_start = {}
    for member in members:
        for call in member.calls:
            last_start[call.number] = max(call.started, last_start.get(call.number, 0))
    for member in members:
        for call in member.calls:
            if call.succeeded and call.number > started_by_all:
                yield f"{member} succeeded at {call.number}, which some rank never started"
            early_s = last_start[call.number] - call.returned
            if call.succeeded and early_s > situation.limits.allowance_s:
                yield f"{member} succeeded at {call.number}, {early_s:.6f} s before all had started"


def agreement(situation):
    latest_success = max(situation.succeeded, default=0)
    for member in situation.comm.members:
        error = member.first_error
        if error and error.number <= latest_success and not member.in_doubt:
            # lc_comm_free leaves nothing to ask, so its error may be in doubt wherever one can be.
            if not error.is_free or (situation.had_quorum(member)
                                     and not situation.shares_the_doubt(member)):
                yield f"{member} has a certain error for {error.number}, which succeeded elsewhere"


def identity(situation):
    comm = situation.comm
    for member in comm.members:
        for call in member.calls:
            if call.failed and call.status != ERR_FAILED:
                yield f"{member} got status {call.status} for {call.number}"
        details = ("cause", "sequence", "blamed")
        if member.agreed and any(member.failure[d] != comm.verdict.failure[d] for d in details):
            yield f"{member} and {comm.verdict} have different verdicts"
    if (blamed := situation.blamed) is not None:
        touched = set().union(*(fault.ranks for fault in situation.faults))
        if not blamed or blamed - touched - situation.gone_before_a_late_verdict:
            yield f"the verdict on {comm.name} blames {sorted(blamed)}; hit were {sorted(touched)}"


def deadline(situation):
    for member in situation.comm.members:
        cause = member.first_error and situation.cause_of_error(member)
        # The client may wait for a batch from its end, and so learn of a success only after an error.
        told = min((call.returned for call in member.calls if call.failed), default=NEVER)
        for call in member.calls:
            follows_error = call.failed or call.succeeded and call.started < told <= call.returned
            faults = [cause] if follows_error and cause else situation.lasting
            yield from overdue(situation, member, call, faults, f"call {call.number}")
    for fault in situation.lasting:
        if not fault.only_rdma:  # That cuts nobody off, so calls must succeed, and in time.
            yield from _unnoticed(situation, fault)


def overdue(situation, member, call, faults, what):
    """A call that fails is bound by its fault; any other, for as long as the fault lasts."""
    for fault in faults:
        if call.returned > fault.in_effect + situation.limits.timeout_s:
            due = situation.due_after(fault, member.process, call)
            if call.returned > due and (call.failed or fault.end > (call.started if fault.mtu else due)):
                yield (f"{member}: {what} returned {call.returned - due:.3f} s too late"
                       f" after the {fault.kind} at {fault.start:.3f}")
                return


def _unnoticed(situation, fault):
    """What a rank had not started when it was paused or wholly cut off must fail.

    Short packets get past a wrong MTU. There `overdue` allows no call the timeout, however it ends.
    """
    if fault.mtu or fault.kind == "cut" and situation.nodes - fault.senders - fault.receivers:
        return
    limits, members = situation.limits, situation.comm.members

    def could_notice(member):
        since = max(fault.in_effect, member.joined) + limits.allowance_s
        due = due_time(member.process, since, limits.timeout_s, situation.logged_faults)
        return due < fault.end

    if fault.end != NEVER and any(map(could_notice, members)):
        for member in members:
            if member.process.rank in fault.ranks and any(
                    call.succeeded and call.started > fault.end - limits.harmless_s
                    for call in member.calls):
                yield f"{member} went on after the lasting {fault.kind} at {fault.start:.3f}"


def doubt_is_confined(situation):
    for member in situation.comm.members:
        if (member.in_doubt and member.first_error and situation.had_quorum(member)
                and not situation.shares_the_doubt(member)):
            yield f"{member} is in doubt although it could reach a quorum"


def no_false_alarm(situation):
    causes = [fault for fault in situation.serious if not fault.only_rdma]
    for member in situation.comm.members:
        if member.first_error and not situation.faults_behind_error(member, causes):
            text = member.failure["text"] if member.failure else "in lc_comm_free"
            yield f"{member} failed at {member.first_error.number} without cause: {text}"


ALL = [value, order, entry, agreement, identity, deadline, doubt_is_confined, no_false_alarm]
