#!/usr/bin/env python3
"""Shows that the fault simulation can fail: plants one bug at a time, and expects it to be caught.

A catch is a seed that fails with the bug and passes without it.

Each bug is an edit to a copy of one source file. The copy is compiled as the build compiles the
original, and linked ahead of the build's libraries.
"""

import argparse
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from planting import compile_planted

CHECKER = "../../tests/recovery/sim/checker.cpp"
ENGINE = "../engine/node_engine.cpp"
PLAYER = "../script/player.cpp"


def pinned(seed):
    """What pinned_seed of sim/CMakeLists.txt plays."""
    return "--like", str(seed), "--first", str(seed), "--seeds", "200"


# What is broken: the file, some of its text (spaced in any way), what replaces that, and any
# options of the simulation.
BUGS = {
    "a commit on the first vote": (
        "commit/agreement.cpp", "if (instance.votes_missing == 0)", "if (instance.first_vote)"),
    "a straight report leaves out the rest of its tree": (
        "commit/agreement.cpp", "below = subtree.sum.partial();",
        "above = rest.sum.partial(); const Bytes copy(above->begin(), above->end());"
        " const std::optional<ByteView> below = copy;"),
    "a frozen witness votes": (
        "core/ledger.cpp", "if (now.frozen) return false; LC_CHECK(seq == now.voted + 1",
        "LC_CHECK(seq == now.voted + 1"),
    "the verdict ignores the votes": (
        "recovery/recovery_state.cpp", "committed == ceiling ? committed : voted",
        "committed"),
    "no doubt without a quorum": (
        "recovery/recovery_state.cpp", "conclusive() || ceiling == committed ? 0 : ceiling", "0"),
    "results beyond the last success are kept": (
        "recovery/recovery_state.cpp", "results.end() - surplus", "results.end()"),
    "a verdict carries half a window": (
        "recovery/recovery.cpp", "last + 1 - first < kWindow", "last + 1 - first < kWindow / 2"),
    "a new ballot ignores the last proposal": (
        "recovery/coordinator.cpp", "known.proposed != 0 ? known.proposal : make_verdict(",
        "make_verdict("),
    "any half is a majority": ("recovery/overlay.cpp", "(seats & 1) > seat_count_", "1 > seat_count_"),
    "the roll call closes at once": (
        "recovery/coordinator.cpp", "!needs_roll_call(known) || only", "true || only"),
    "a node is accused although a rank of it answers": (
        "detection/node_probe.cpp", "any_of(ranks, answered)", "all_of(ranks, answered)"),
    "a rank that was paused returns accusations": ("recovery/recovery.cpp", "!was_paused_ &&", ""),
    "a node that has stalled gets no alibi": (
        "recovery/recovery_alibis.cpp", "&& !is_struck(node)", "&& false", "--stalling"),
    "a roll call ends before an early stall does": (
        "recovery/coordinator.cpp", "now >= stalls_end ||", "true ||", "--stalling"),
    "a fault's own victims get an alibi": (
        "recovery/recovery_alibis.cpp", "whole_at > deadline_.began_at() + timing_.alibi", "whole_at > kLongAgo"),
    "a rank that is late in joining is blamed": (
        "recovery/recovery.cpp", "excused_.insert(from);", ""),
    "a paused rank counts its own absence": (
        "supervisor.cpp", "clock_(timing.longest_gap,", "clock_(timing.startup_silence,"),
    "stalled links are not probed": (
        "supervisor_rounds.cpp", "check_stalled(watched, *rank, now);", ";"),
    "any heartbeat clears a stalled link": (
        "detection/detector.cpp", "if (heartbeat.is_reply) peer.answered_at", "peer.answered_at"),
    "a stalled link is waited for without end": (
        "detection/time_limits.cpp", "std::max(link.limit - link.unanswered,", "std::max(link.limit,"),
    "a stopped rank is stood in for": ("detection/proxy_heartbeats.cpp", "is_running_(process)", "true"),
    "a stopped rank is excused from the roll call": (
        "recovery/recovery.cpp", "is_running_(member_.members[rank])", "true"),
    "a resumed rank succeeds where others gave up": (
        "recovery/recovery_state.cpp", "outcome.given_up_after = abandoned_after;", ""),
    "no goodbye": ("recovery/archive.cpp", "announce(at_exit.first, at_exit.second, now, until);", ";"),
    "a paused representative is never replaced": (
        "recovery/recovery.cpp", "now - lease_seen_at_ >= timing_.representative_lease", "false"),
    "a frozen node passes on what it has summed": (
        "participant.cpp", "if (ledger_.frozen()) return; Active& active = at(seq); active.busy_since",
        "Active& active = at(seq); active.busy_since", "--local"),
    "a node sums what it has declined": (
        "schedule/grid_schedule.cpp", "summer = summer_of_received(piece);",
        "summer = self();", "--shares"),
    "a node answers an asker before it has arrived, and so may claim as well": (
        "schedule/candidacy.cpp", "arrived_ && holds_for(from)", "holds_for(from)", "--claims"),
    "a straggler declines pieces that it has begun to sum": (
        "schedule/shares.cpp", "kept_pieces_ = kept_pieces;", "kept_pieces_ = 0;", "--claims"),
    "a straggler counts its early ranks' sum again after it has gone ahead": (
        "../engine/node_engine_straggler.cpp", " && !early.ahead", "", "--claims"),
    "a straggler rounds a small sum before it is whole": (
        "commit/straggler_sum.cpp", "added && sum_.ranks() == all &&", "added && sum_.ranks() + 1 >= all &&",
        "--straggler"),
    "a substitute sends a result back to its owner": (
        "schedule/grid_schedule.cpp", "to != has_it &&", ""),
    "one node's word ends a quarantine": (
        "recovery/quarantine.cpp", "std::ranges::all_of(", "std::ranges::any_of(", "--paused-again"),
    "a frozen node answers an inquiry": (
        "recovery/quarantine.cpp", "|| member.ledger->frozen()", "", "--paused-again"),
    "an inquiry from before the pause ends a quarantine": (
        "recovery/quarantine.cpp", ">= resumed_at_", "> Time(0)", "--paused-again"),
    "a cut that nobody ran to see has a deadline": (
        CHECKER, "|| is_seen(strike)", "|| true", *pinned(12056526)),
    "a commit that was gossiped for long is announced as long again": (
        "recovery/recovery.cpp", "gossiped_commit_ < member_.ledger->committed()", "true",
        "--local", *pinned(91000592)),
    "an input is sent before it has been copied": (
        ENGINE, "std::min(watch.unfolded_end, watch.view->ready_pieces(last))", "watch.unfolded_end"),
    "a sum ahead stands for the late rank too": (ENGINE, "early->inputs}", "early->inputs + 1}"),
    "a fold that still runs is forgotten": (ENGINE, "if (!folded) return false;", "if (!folded) return true;"),
    "a task's place is given out twice": (ENGINE, "occupied_ |= TaskQueue", "occupied_ = TaskQueue"),
    "the engine leaves its tasks to ranks that sleep": (ENGINE, "node_.cores.run_task() ||", ""),
    "messages for different nodes are merged": (ENGINE, "held.to == envelope.to &&", ""),
    "held messages wait for the next that comes": (ENGINE, "handle_timeout(now); send_held();", "handle_timeout(now);"),
    "a commit wakes nobody": (ENGINE, "wakeup_pending_ = true;", ""),
    "a script's commit waits only for the first vote": (
        PLAYER, "if (!play.board.is_done(row.needs[done]) &&",
        "if (row.action == Action::kCommit && done > 0 && play.script->rows()[row.needs[done]].is_message()) continue;"
        " if (!play.board.is_done(row.needs[done]) &&", "--scripts"),
    "a player sends a vote that the ledger has refused": (
        PLAYER, "|| ledger_.vote(play.seq);", "|| ledger_.vote(play.seq) || true;", "--scripts"),
    "a player's vote is not recorded": (
        PLAYER, "row.action == Action::kVote || !play.script->votes()", "row.action == Action::kCommit", "--scripts"),
    "players pass on what they sum on a frozen node": (
        PLAYER, "namespace lc::script {", "#define frozen() committed() == ~Seq{0}\nnamespace lc::script {",
        "--scripts", "--local"),
    "scripts fill the window with more than a verdict carries": (
        "core/ledger.cpp", "return bytes <= kWindowResultBytes;", "return true;", "--scripts", "--long"),
    "the engine's results take no room beside the scripts'": (
        "participant_commit.cpp", "ledger_.acknowledge(seq, result_bytes)", "ledger_.acknowledge(seq)",
        "--scripts", "--long", "--straggler"),
    "a script's commit overtakes a halo's": (PLAYER, "return ledger_.committed() + 1 == play.seq;", "return true;", "--scripts"),
    "an exchange ends before its parcels have come": (
        PLAYER, "if (!play.board.is_done(row.needs[done]) &&",
        "if (row.label.topic != Topic::kExchange && !play.board.is_done(row.needs[done]) &&", "--scripts", "--parcels"),
    "a lost message is not sent again": (PLAYER, "send_from_board(play, outs, carrier, std::nullopt);", "", "--scripts"),
    "the engine misses what players do to the ledger": (ENGINE, "progressed |= poll_ledger(now);", "", "--scripts"),
}


def first_failure(program, *arguments):
    """Its seed and its text, or None."""
    run = subprocess.run([program, "--threads", "2", "--most-failures", "1", *arguments],
                         text=True, capture_output=True)
    return re.search(r"FAILED seed (\d+): (.*)", run.stdout + run.stderr)


def hunt(name, options):
    file, old, new, *arguments = BUGS[name]
    inputs = (options.build / "tests/fault_sim.inputs").read_text().split(";")
    inputs = [each for each in inputs if file != CHECKER or not each.endswith("/checker.cpp.o")]
    with tempfile.TemporaryDirectory() as folder:
        compiler, planted = compile_planted(options.build, f"protocol/{file}", old, new, folder)
        program = Path(folder, "fault_sim")
        subprocess.run([*compiler, planted, "-Wl,--start-group", *inputs, "-Wl,--end-group", "-s", "-o", program],
                       check=True)
        caught = first_failure(program, "--seeds", str(options.seeds), *arguments)
    if not caught:
        print(f"{name}: NOT CAUGHT", flush=True)
        return False
    anyway = first_failure(options.build / "tests/fault_sim", *arguments, "--first", caught[1], "--seeds", "1")
    print(f"{name}: seed {caught[1]}: {caught[2]}{', BUT ALSO WITHOUT THE BUG' if anyway else ''}", flush=True)
    return not anyway


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="with fault_sim built")
    parser.add_argument("--seeds", type=int, default=200000, help="how long to look")
    options = parser.parse_args()
    with ThreadPoolExecutor(4) as pool:
        sys.exit(not all(list(pool.map(lambda name: hunt(name, options), BUGS))))


if __name__ == "__main__":
    main()
