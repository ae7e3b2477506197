"""From the turns that turn_log.cpp has timed to a cost for each kind of event.

A turn's time is taken for a constant, plus a cost for each event that was counted in it. Least
squares then finds costs that add up to the time of all the turns, so nothing is left out of the
bill, however the turns were cut. The transport's own packets count as control messages, as they
do in the simulator. A turn that only hears of finished sends has no event to pay for it, so its time
is spread over all the messages.

Slow motion puts milliseconds between messages that are microseconds apart. A virtual core's caches do not last that long,
even while it only spins. So a turn is left out as *stale* if it does something that was last done that long ago, but would
not have been at full speed. Its events are charged at the cost that they have in the other turns.

A turn's passes over payloads are timed apart, and fitted in the same way to the bytes that it sent and received.
"""

import numpy as np

# A gap this long holds other work of the rank's, and not just its loop.
LONGEST_GAP_NS = 2000
# A turn that takes this much longer than its events explain has lost its core.
LONGEST_EXCESS_NS = 50_000
NOT_EVENTS = ("own_ns", "timing_ns", "provider_ns", "gap_ns", "pass_ns", "pass_bytes", "end_ticks", "end_ns",
              "posts", "completions", "arrivals", "own_work", "stale")
# After so long, an idle core's lines are still in its own cache. After 1 ms they are not.
LONGEST_FRESH_NS = 200_000
# These come a few times in a step, and really find cold caches. Their turns are never stale.
RARE_EVENTS = ("halo_rank", "entry", "arrival", "commit")
LEAST_FRESH_SHARE = 0.1
PAYLOAD_ENDS = [f"{end}_{kind}" for end in ("send", "receive") for kind in ("contribution", "result", "halo")]
# If the engines pass over less of some payloads' bytes, that is the fit's noise, or a root's own results.
LEAST_SHARE_TOUCHED = 0.05


def read_turns(path, steps, vectors_per_step=1):
    """Columns by name, for the last steps."""
    with open(path) as file:
        names = file.readline().strip().split(",")
        rows = np.loadtxt(file, delimiter=",")
    # A turn may commit several vectors, and then stands here as often.
    ends = np.repeat(np.arange(len(rows)), rows[:, names.index("vector_commit")].astype(int))
    return dict(zip(names, rows[ends[-1 - steps * vectors_per_step] + 1:ends[-1] + 1].T))


def stale(turns: dict[str, np.ndarray], slowdown: float) -> np.ndarray:
    """Of one engine's turns."""
    found = np.zeros(len(turns["end_ns"]), bool)
    for counts in [turns["completions"] - turns["arrivals"], *(turns[name] for name in events_of(turns))]:
        rows = np.flatnonzero(counts)
        ages_ns = np.diff(turns["end_ns"][rows])
        found[rows[1:]] |= (LONGEST_FRESH_NS < ages_ns) & (ages_ns < LONGEST_FRESH_NS * slowdown)
    return found & (sum(turns[name] for name in RARE_EVENTS) == 0)


def events_of(turns: dict[str, np.ndarray]) -> list[str]:
    return [name for name in turns if name not in NOT_EVENTS and not name.startswith("bytes_")]


def joined(engines):
    return {name: np.concatenate([turns[name] for turns in engines]) for name in engines[0]}


def with_transports_packets(turns):
    def beyond(column, prefix):
        messages = sum(counts for name, counts in turns.items() if name.startswith(prefix))
        return np.maximum(turns[column] - messages, 0)

    return {**turns, "send_control": turns["send_control"] + beyond("posts", "send_"),
            "receive_control": turns["receive_control"] + beyond("arrivals", "receive_")}


def nonnegative_fit(counts, times):
    """Least squares. An event that would have a negative cost always comes with others, which pay."""
    kept = counts.any(axis=0)
    while True:
        costs = np.zeros(counts.shape[1])
        costs[kept] = np.linalg.lstsq(counts[:, kept], times, rcond=None)[0]
        if costs.min() >= 0:
            return costs
        kept[costs.argmin()] = False


def uninterrupted(counts, times):
    """Which turns kept their core."""
    kept = times < 20 * LONGEST_EXCESS_NS
    for _ in range(3):
        expected = counts @ nonnegative_fit(counts[kept], times[kept])
        kept = times < 2 * expected + LONGEST_EXCESS_NS
    return kept


def byte_costs_of(turns: dict[str, np.ndarray]) -> dict[str, float]:
    """Nanoseconds for a byte of a payload, by the end of its message."""
    kept = (turns["own_work"] == 0) & uninterrupted(turns["pass_bytes"][:, None], turns["pass_ns"])
    sizes = np.column_stack([turns[f"bytes_{end}"][kept] for end in PAYLOAD_ENDS])
    times, passed = turns["pass_ns"][kept], turns["pass_bytes"][kept]
    shares = nonnegative_fit(sizes, passed)
    shares[shares < LEAST_SHARE_TOUCHED] = 0
    if not shares.any():
        return dict.fromkeys(PAYLOAD_ENDS, 0.0)
    costs = nonnegative_fit(sizes * (shares > 0), times)
    # A zero says that the engines leave those bytes alone, so noise must not make one.
    costs = np.where(costs > 0, costs, shares * times.sum() / passed.sum())
    costs *= times.sum() / (sizes @ costs).sum()  # Without a constant, least squares does not keep the total.
    return dict(zip(PAYLOAD_ENDS, costs))


def costs_of(turns, vectors_per_step=1):
    """Microseconds by name, how often each comes in a step, and some facts about the run."""
    turns = with_transports_packets(turns)
    events = events_of(turns)
    counts = np.column_stack([np.ones_like(turns["own_ns"]), *(turns[name] for name in events)])
    gaps = turns["gap_ns"]
    times = turns["own_ns"] + np.where(gaps < LONGEST_GAP_NS, gaps, np.median(gaps))
    usable = turns["own_work"] == 0
    counted = usable & counts[:, 1:].any(axis=1)
    quiet = usable & ~counted & (times < LONGEST_EXCESS_NS)
    on_wire = turns["posts"] + turns["completions"] > 0
    empty_ns = np.median(times[quiet & ~on_wire])
    fresh = turns["stale"] == 0
    alone = quiet & on_wire
    transport_ns = np.sum(times[alone & fresh] - empty_ns) * alone.sum() / max(1, np.sum(alone & fresh))

    counts, times, fresh = counts[counted], times[counted], fresh[counted]
    # An event that only stale turns have would cost nothing.
    fresh |= counts[:, counts[fresh].sum(axis=0) < LEAST_FRESH_SHARE * counts.sum(axis=0)].any(axis=1)
    kept = uninterrupted(counts[fresh], times[fresh])
    costs = nonnegative_fit(counts[fresh][kept], times[fresh][kept])
    is_message = np.array([name.startswith(("send_", "receive_")) for name in ["turn", *events]])
    ends = counts[:, is_message].sum()
    costs[is_message] += max(transport_ns, 0) / ends

    steps = turns["vector_commit"].sum() / vectors_per_step
    facts = {"us for each end of a message, besides its bytes": counts.sum(axis=0) @ costs / ends / 1e3,
             "of which in turns of the transport alone": transport_ns / ends / 1e3,
             "percent of turns stale": 100 * (1 - fresh.mean()),
             "percent of turns interrupted": 100 * (1 - kept.mean()),
             "percent of turns with a sum or packing": 100 * (~usable).sum() / counted.sum()}
    per_step = dict(zip(["turn", *events], counts.sum(axis=0) / steps))
    return {"empty_turn": empty_ns / 1e3, **dict(zip(["turn", *events], costs / 1e3))}, per_step, facts
