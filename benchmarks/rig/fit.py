"""From the turns that turn_log.cpp has timed to a cost for each kind of event.

A turn's time is taken for a constant, plus a cost for each event that was counted in it. Least
squares then finds costs that add up to the time of all the turns, so nothing is left out of the
bill, however the turns were cut. The transport's own packets count as control messages, as they
do in the simulator. A turn that only hears of finished sends has no event to pay for it, so its time
is spread over all the messages.

A turn's passes over payloads are timed apart, and fitted in the same way to the bytes that it sent and received.
"""

import numpy as np

# A gap this long holds other work of the rank's, and not just its loop.
LONGEST_GAP_NS = 2000
# A turn that takes this much longer than its events explain has lost its core.
LONGEST_EXCESS_NS = 50_000
NOT_EVENTS = ("own_ns", "timing_ns", "provider_ns", "gap_ns", "pass_ns", "pass_bytes", "end_ticks",
              "posts", "completions", "arrivals", "own_work")
PAYLOAD_ENDS = [f"{end}_{kind}" for end in ("send", "receive") for kind in ("contribution", "result", "halo")]
# If the engines pass over less of some payloads' bytes, that is the fit's noise, or a root's own results.
LEAST_SHARE_TOUCHED = 0.05


def read_turns(path, warmup_steps):
    """Columns by name, for the steps after the warm-up."""
    with open(path) as file:
        names = file.readline().strip().split(",")
        rows = np.loadtxt(file, delimiter=",")
    ends = np.flatnonzero(rows[:, names.index("vector_commit")])
    return dict(zip(names, rows[ends[warmup_steps] + 1:ends[-1] + 1].T))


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


def costs_of(turns, engines=1):
    """Microseconds by name, how often each comes in a step, and some facts about the run."""
    turns = with_transports_packets(turns)
    events = [name for name in turns if name not in NOT_EVENTS and not name.startswith("bytes_")]
    counts = np.column_stack([np.ones_like(turns["own_ns"]), *(turns[name] for name in events)])
    gaps = turns["gap_ns"]
    times = turns["own_ns"] + np.where(gaps < LONGEST_GAP_NS, gaps, np.median(gaps))
    usable = turns["own_work"] == 0
    counted = usable & counts[:, 1:].any(axis=1)
    quiet = usable & ~counted & (times < LONGEST_EXCESS_NS)
    on_wire = turns["posts"] + turns["completions"] > 0
    empty_ns = np.median(times[quiet & ~on_wire])
    transport_ns = np.sum(times[quiet & on_wire] - empty_ns)

    kept = uninterrupted(counts[counted], times[counted])
    counts, kept_times = counts[counted][kept], times[counted][kept]
    costs = nonnegative_fit(counts, kept_times)
    is_message = np.array([name.startswith(("send_", "receive_")) for name in ["turn", *events]])
    ends = counts[:, is_message].sum()
    costs[is_message] += max(transport_ns, 0) / ends

    steps = turns["vector_commit"].sum() / engines
    facts = {"us for each end of a message, besides its bytes": counts.sum(axis=0) @ costs / ends / 1e3,
             "of which in turns of the transport alone": transport_ns / ends / 1e3,
             "percent of turns interrupted": 100 * (1 - kept.mean()),
             "percent of turns with a sum or packing": 100 * (~usable).sum() / counted.sum()}
    per_step = dict(zip(["turn", *events], counts.sum(axis=0) / steps))
    return {"empty_turn": empty_ns / 1e3, **dict(zip(["turn", *events], costs / 1e3))}, per_step, facts
