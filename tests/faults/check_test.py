#!/usr/bin/env python3
"""Shows that the checker accepts real histories, and rejects each way of doctoring them."""

import json
import os
import tempfile
import time
import unittest
from dataclasses import dataclass, replace
from pathlib import Path
from unittest import mock

from actions import Kill, Pause, Trap
from check import check, check_worlds
from check_machines import blame, situations_in
from fault_log import Fault, parse_fault, read_faults
from history import ERR_FAILED, ERR_NO_QUORUM, ERR_STARTUP, NEVER, OK, Call, History
from job import HANG_S, wait_until
from reference import Reference
from scenarios import SCENARIOS, Plan, make_plan
from situation import Limits, Situation, due_time, is_quorum
from trial import run_trial
from worlds import World, Worlds

BUILD = Path(os.environ.get("BUILD_FOLDER", "build")).resolve()


@dataclass
class KillAndKillAgain:
    rank: int
    after_s: float = 0.2

    def play(self, job):
        Kill([self.rank]).play(job)
        wait_until(lambda: len(list(job.folder.glob("*.w.calls"))) == 2 * sum(job.sizes), HANG_S)
        time.sleep(self.after_s)
        Kill([self.rank]).play(job)


class Doctoring(unittest.TestCase):
    """Records the plan once. Each test gets a fresh copy of its history."""

    plan = None

    @classmethod
    def setUpClass(cls):
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.report = run_trial(cls.plan, BUILD, Path(folder.name))
        cls.folder = Path(folder.name) / "job"

    def setUp(self):
        self.assertEqual(self.report.violations, [])
        self.history = History(self.folder)
        self.faults = read_faults(self.folder / "faults.jsonl", self.history.node_of)
        self.limits = self.plan.limits

    def member(self, rank, comm="w"):
        return self.history.processes[rank].members[comm]

    def broken(self):
        return {name for name, _ in check(self.history, self.faults, self.limits).violations}

    def assert_breaks(self, promise):
        self.assertIn(promise, self.broken())


class OrderedBySwitch(Doctoring):
    plan = Plan("switches", 1, [1, 1, 1, 1], False, ["--load", "small", "--order", "blocking", "--shrink"],
                [Kill([1], after_s=0.3)], settings={"LATECOMER_SWITCH": "0=a,1=b,2=a,3=b"})

    def test_faults_name_the_nodes_of_the_launcher(self):
        self.assertEqual([self.member(rank).node for rank in range(4)], [0, 2, 1, 3])
        kill = {"kind": "kill", "start": self.faults[0].start, "in_effect": self.faults[0].in_effect}
        self.faults = [parse_fault(kill | {"nodes": [1]}, self.history.node_of)]
        self.assertEqual(self.broken(), set())
        self.faults = [parse_fault(kill | {"nodes": [2]}, self.history.node_of)]
        self.assert_breaks("identity")


class CompletingLocally(Doctoring):
    plan = Plan("local", 1, [2, 2], False,
                ["--load", "others", "--completion", "local", "--cycles", 4, "--keep", 32])

    def ready_call(self):
        return [call for call in self.member(3).calls if call.ready_digest][5]

    def test_a_wrong_value_in_a_call_that_never_succeeded(self):
        call = self.ready_call()
        call.ready_digest ^= 2
        call.digest_so_far = None
        self.assertEqual(self.broken(), {"ready_value"})

    def test_a_request_that_was_ready_before_an_earlier_one(self):
        call = self.ready_call()
        call.ready_digest, call.status = 0, None
        self.assert_breaks("ready_order")

    def test_a_barrier_that_was_ready_without_a_rank(self):
        del self.member(1).calls[-16:]
        self.assert_breaks("ready_value")


class AfterARejoin(Doctoring):
    """Rank 3 is restarted once. After its second death, the others wait in vain and shrink."""

    plan = Plan("rejoin", 1, [2, 2], False, ["--load", "small", "--compute-us", 2000, "--shrink",
                                             "--rejoin", 30],
                [KillAndKillAgain(3)], restarts=1, ends_with=3,
                limits=Limits(startup_timeout_s=30, rejoins=True))

    def setUp(self):
        self.assertEqual(self.report.violations, [])
        self.job = Worlds(self.folder)
        self.first, self.second = self.job.worlds
        self.faults = read_faults(self.folder / "faults.jsonl", self.job.node_of)
        self.in_vain = next(process for process in self.job.everyone if process.init.failed)

    def broken(self):
        return {name for name, _ in check_worlds(self.job, self.faults, self.plan.limits).violations}

    def test_a_result_from_the_inputs_of_the_earlier_world(self):
        for process in self.second.processes.values():
            process.seed = self.first.processes[0].seed
        self.assert_breaks("value")

    def test_an_earlier_world_that_goes_on(self):
        self.first.successes()[-1].started = self.second.formed + 0.001
        self.assert_breaks("one_world_at_a_time")

    def test_two_processes_as_one_rank(self):
        self.job.worlds[1] = World([*self.second.everyone, self.first.processes[3]], self.job.node_of)
        self.assert_breaks("full_size")

    def test_a_world_without_a_rank_that_was_waiting(self):
        self.second.processes.pop(1).init.returned = self.second.ended
        self.assert_breaks("full_size")

    def test_the_first_kill_does_not_excuse_the_second_error(self):
        del self.faults[1]
        self.assertLessEqual({"no_false_alarm", "identity", "every_process_ends"}, self.broken())

    def test_a_kill_that_was_slow_to_deal_excuses_only_a_process_that_died(self):
        process = self.second.processes[3]
        slow = replace(self.faults[1], start=process.born - 0.001)
        self.assertIn(slow, self.second.own_faults([slow], self.plan.limits))
        self.assertEqual(self.second.own_faults([replace(slow, in_effect=slow.start)], self.plan.limits), [])
        process.exited = self.second.ended
        self.assertEqual(self.second.own_faults([slow], self.plan.limits), [])

    def test_a_kill_just_after_the_rest_have_left_excuses_only_a_process_that_had_not(self):
        process, limits = self.first.processes[0], self.plan.limits

        def kill(after_s):
            return parse_fault({"kind": "kill", "ranks": [0], "start": self.first.ended + after_s},
                               self.job.node_of)

        self.assertEqual(self.first.own_faults([kill(0.02)], limits), [])
        process.exited = NEVER
        self.assertEqual(self.first.own_faults([kill(0.02)], limits), [kill(0.02)])
        self.assertEqual(self.first.own_faults([kill(-0.001), kill(0.02)], limits), [kill(-0.001)])
        self.assertEqual(self.first.own_faults([kill(limits.timeout_s + 0.1)], limits), [])

    def test_a_rank_that_came_is_called_missing(self):
        self.in_vain.missing.append(self.in_vain.rank)
        self.assertEqual(self.broken(), {"the_missing_are_named"})

    def test_a_refusal_that_names_nobody(self):
        self.in_vain.missing.clear()
        self.assertEqual(self.broken(), {"the_missing_are_named"})

    def test_only_a_rank_that_is_being_killed_may_lose_its_launcher(self):
        self.in_vain.init_text, self.in_vain.missing = "the launcher has ended", []
        self.assertEqual(self.broken(), {"the_missing_are_named", "waits_last_as_asked"})
        for after_s, is_excused in (-0.001, True), (0.001, False):
            start = self.in_vain.init.returned + after_s
            self.faults[2:] = [parse_fault({"kind": "kill", "ranks": [self.in_vain.rank], "start": start},
                                           self.job.node_of)]
            self.assertEqual(self.broken().isdisjoint({"the_missing_are_named", "waits_last_as_asked"}),
                             is_excused)

    def test_a_wait_that_ends_early_without_a_reason(self):
        self.in_vain.init_text = ""
        self.assert_breaks("waits_last_as_asked")


class WithoutFaults(Doctoring):
    plan = Plan("calm", 1, [2, 2], False, ["--load", "others", "--cycles", 4, "--keep", 32])

    def test_a_wrong_bit(self):
        self.member(3).calls[5].digest_so_far ^= 1
        self.assert_breaks("value")

    def test_results_that_all_ranks_share_but_other_inputs_would_give(self):
        for process in self.history.processes.values():
            process.seed += 1
        self.assert_breaks("value")

    def test_a_vote_that_was_dropped(self):
        self.member(2).calls[-2].vote = True
        self.assert_breaks("value")

    def test_success_before_a_rank_started(self):
        self.member(0).calls[9].started = self.member(3).calls[9].returned + 0.02
        self.assert_breaks("entry")
        self.limits = replace(self.limits, allowance_s=5)
        self.assertEqual(self.broken(), set())

    def test_success_at_a_call_that_a_rank_never_made(self):
        self.member(1).calls.pop()
        self.assert_breaks("entry")

    def test_a_request_that_was_overtaken(self):
        self.member(1).broken.append({"promise": "order", "text": ""})
        self.assert_breaks("order")

    def test_a_buffer_that_changed(self):
        self.member(1).broken.append({"promise": "buffers", "text": ""})
        self.assert_breaks("buffers")

    def test_a_shutdown_that_fails_on_one_rank(self):
        self.member(1).calls[-1].status = ERR_FAILED
        self.assertEqual(self.broken(), {"agreement", "no_false_alarm"})

    def test_a_hang_or_a_crash(self):
        self.history.processes[2].exited = NEVER
        self.assert_breaks("everyone_ends")

    def test_a_start_up_that_fails_without_cause(self):
        self.history.processes[2].init.status = ERR_STARTUP
        self.assert_breaks("start_up")

    def test_a_restarted_rank_that_gets_in(self):
        self.history.restarted.append(self.history.processes[2])
        self.assert_breaks("no_rejoining")

    def test_a_rank_that_goes_on_after_a_long_pause(self):
        now = self.member(0).calls[0].started
        for rank in range(4):
            self.member(rank).joined -= 10
        pause = {"kind": "pause", "ranks": [3], "start": now - 5, "end": now}
        self.faults = [parse_fault(pause, self.history.node_of)]
        self.assert_breaks("deadline")

    def test_a_job_may_go_on_through_a_wrong_mtu_but_not_stall(self):
        call = self.member(0).calls[-1]
        for rank in range(4):
            self.member(rank).joined -= 10
        cut = {"kind": "cut", "nodes": [1], "start": call.started - 5, "end": call.started + 0.1}
        for mtu, wait_s, is_broken in (None, 1.99, True), (576, 1.99, False), (576, 2.01, True):
            self.faults = [parse_fault(cut | {"mtu": mtu}, self.history.node_of)]
            call.returned = call.started + wait_s
            self.assertEqual("deadline" in self.broken(), is_broken, (mtu, wait_s))

    def test_an_abort_that_is_ignored(self):
        self.member(1).aborted = self.member(1).calls[0].started
        self.member(0).calls[-1].returned += 3
        self.assert_breaks("deadline")

    def test_a_lost_machine_needs_a_fault(self):
        for rank in (2, 3):
            for path in self.folder.glob("*.events"):
                if json.loads(path.read_text().split("\n")[0])["rank"] == rank:
                    self.addCleanup(path.with_suffix(".lost").rename, path)
                    path.rename(path.with_suffix(".lost"))
        self.history = History(self.folder)
        self.assert_breaks("everyone_ends")
        kill = {"kind": "kill", "nodes": [1], "start": 4e9}
        self.faults = [parse_fault(kill, self.history.node_of)]
        self.assertEqual(self.broken(), set())


class WhileTraining(Doctoring):
    plan = Plan("training", 1, [3, 3], False, ["--load", "training", "--cycles", 2, "--wait-us", 100])

    def test_results_that_other_inputs_would_give(self):
        load = self.member(0).load
        right, other = (Reference(seed, "w", self.member(0).size, load, set()) for seed in (1, 2))
        for number in range(1, len(load["calls"]) + 1):
            self.assertNotEqual(right._result(0, number), other._result(0, number))
        self.member(1).calls[-2].digest_so_far ^= 1
        self.assert_breaks("value")


class AfterAKill(Doctoring):
    plan = Plan("kill", 1, [2, 2, 2], False, ["--load", "small", "--order", "blocking", "--shrink"],
                [Kill([3], after_s=0.5)])

    def test_success_after_an_error(self):
        self.member(0).calls[-1].status = OK
        self.assert_breaks("order")

    def test_a_certain_error_beside_a_success(self):
        member = self.member(0)
        member.calls[member.calls.index(member.first_error) - 1].status = ERR_FAILED
        self.assert_breaks("agreement")

    def test_another_status(self):
        self.member(0).first_error.status = ERR_NO_QUORUM
        self.assert_breaks("identity")

    def test_two_verdicts(self):
        self.member(5).failure["blamed"] = [[2, 3]]
        self.assert_breaks("identity")

    def test_blame_for_an_innocent_rank(self):
        self.faults = [replace(self.faults[0], ranks=frozenset([2]))]
        self.assert_breaks("identity")

    def test_a_late_error(self):
        error = self.member(4).first_error
        error.returned = max(error.started, self.faults[0].in_effect) + 1.99
        self.assertEqual(self.broken(), set())
        error.returned += 0.02
        self.assertEqual(self.broken(), {"deadline"})

    def test_a_pause_stops_a_ranks_clock_but_does_not_restart_it(self):
        process = self.member(0).process
        pause = Fault("pause", 11.5, 11.5, 11.75, frozenset([process.rank]))
        self.assertEqual(due_time(process, 10, 2, [pause, pause]), 12.25)
        self.assertEqual(due_time(process, 11.5, 2, [pause]), 13.75)
        self.assertEqual(due_time(process, 12, 2, [pause]), 14)

    def test_only_a_lone_link_may_be_reported_later(self):
        self.limits = replace(self.limits, lone_link_s=15)
        error = self.member(4).first_error
        error.returned = max(error.started, self.faults[0].in_effect) + 16.9
        cut = {"kind": "cut", "nodes": [0], "others": [1], "start": self.faults[0].start}
        self.faults.append(parse_fault(cut, self.history.node_of))
        self.assert_breaks("deadline")
        del self.faults[0]
        self.member(3).calls.clear()  # Without the kill, its last call would be overdue.
        self.assertNotIn("deadline", self.broken())
        error.returned += 0.2
        self.assert_breaks("deadline")

    def test_after_a_lone_link_only_a_rank_that_is_cut_off_counts_from_that(self):
        start = self.cut_off_in_two_steps(0.7)
        for rank, after_s, is_late in (4, 2.69, False), (4, 2.71, True), (4, 1, False), (0, 2.01, True):
            for call in self.member(rank).calls[-2:]:
                call.returned = start + after_s
            self.assertEqual("deadline" in self.broken(), is_late, (rank, after_s))

    def test_a_success_that_is_collected_after_the_error_is_due_with_it(self):
        start = self.cut_off_in_two_steps(0.7)
        success = [call for call in self.member(4).calls if call.succeeded][-1]
        for call in filter(lambda call: call.failed, self.member(4).calls):
            call.returned = start + 2.5
        for after_s, is_late in (2.49, True), (2.51, False), (2.71, True):
            success.returned = start + after_s
            self.assertEqual("deadline" in self.broken(), is_late, after_s)

    def cut_off_in_two_steps(self, second_after_s):
        """Of rank 4. Returns when the first began."""
        self.member(3).calls.clear()  # Without the kill, its last call would be overdue.
        start = max(self.member(rank).first_error.started for rank in (0, 1, 2, 4, 5))
        self.faults = [parse_fault(cut, self.history.node_of) for cut in (
            {"kind": "cut", "nodes": [0], "others": [2], "start": start},
            {"kind": "cut", "nodes": [1], "others": [2], "start": start + second_after_s})]
        for rank in 0, 1, 2, 5:
            self.member(rank).first_error.returned = start + 1.9
        for call in self.member(4).calls[-2:]:  # The first error, and the call after it.
            call.returned = start + second_after_s + 1.9
        self.assertNotIn("deadline", self.broken())
        return start

    def test_a_lone_link_does_not_put_off_the_report_of_a_kill(self):
        kill = {"kind": "kill", "ranks": [3], "start": self.cut_off_in_two_steps(1.8) + 0.1}
        self.faults.append(parse_fault(kill, self.history.node_of))
        self.assert_breaks("deadline")

    def test_a_second_cut_does_not_excuse_missing_an_earlier_verdict(self):
        self.member(0).first_error.returned = self.cut_off_in_two_steps(1.8) + 1.3
        self.assert_breaks("deadline")

    def test_a_call_that_never_returns(self):
        self.member(4).calls[-1] = Call(self.member(4).last_number, self.faults[0].start)
        self.assert_breaks("deadline")

    def test_doubt_with_a_quorum(self):
        self.member(0).failure["in_doubt"] = True
        self.assert_breaks("doubt_is_confined")
        cut = {"kind": "cut", "nodes": [0], "start": self.faults[0].start}
        self.faults.append(parse_fault(cut, self.history.node_of))
        self.assertNotIn("doubt_is_confined", self.broken())

    def test_an_error_after_a_brief_pause(self):
        self.faults = [replace(self.faults[0], kind="pause", end=self.faults[0].start + 0.39)]
        self.assert_breaks("no_false_alarm")

    def test_an_error_after_one_path_stalled(self):
        start = self.faults[0].start
        for lasts_s, is_false_alarm in (1.29, True), (1.31, False):
            stall = {"kind": "cut", "nodes": [0], "others": [1], "start": start,
                     "end": start + lasts_s}
            self.faults = [parse_fault(stall, self.history.node_of)]
            self.assertEqual("no_false_alarm" in self.broken(), is_false_alarm)

    def test_an_error_before_the_fault(self):
        later = self.faults[0].start + 3
        self.faults = [replace(self.faults[0], start=later, in_effect=later)]
        self.assert_breaks("no_false_alarm")

    def test_a_wrong_sequence_number(self):
        self.member(1).failure["sequence"] += 1
        self.assert_breaks("explanation")

    def test_a_text_that_names_nobody(self):
        self.member(1).failure["text"] = "failed"
        self.assert_breaks("explanation")

    def test_a_survivor_that_may_not_go_on(self):
        self.member(1).shrink.status = ERR_NO_QUORUM
        self.assert_breaks("shrink")

    def test_two_sides_that_both_go_on(self):
        self.member(4, "w_s").rank = 0
        self.assert_breaks("membership")

    def test_a_slow_farewell(self):
        self.member(1).leaving.returned += 2
        self.assert_breaks("leaving")


class AfterAPause(Doctoring):
    plan = Plan("pause", 1, [2, 2, 2], False, ["--vector-bytes", 1 << 20],
                [Pause([2, 3], 3.0, after_s=0.3)])

    def test_the_resumed_rank_alone_has_no_verdict(self):
        self.member(2).failure["agreed"] = False
        self.assert_breaks("verdict_arrives")

    def test_resumed_ranks_cannot_excuse_themselves_or_each_other_by_the_allowance(self):
        self.limits = replace(self.limits, allowance_s=0.05)
        for rank in (2, 3):
            self.member(rank).failure["agreed"] = False
            self.assert_breaks("verdict_arrives")

    def test_a_rank_that_failed_in_start_up_is_an_excuse_only_if_it_gave_up_first(self):
        self.member(2).failure["agreed"] = False
        process = self.history.processes[5]
        self.history.communicators["w"].members.remove(process.members.pop("w"))
        process.init.status = ERR_STARTUP
        self.assert_breaks("verdict_arrives")
        process.init_text = "failed; in doubt: this rank reached no quorum"
        self.assertNotIn("verdict_arrives", self.broken())
        process.init.returned = self.member(2).first_error.returned + 0.01
        self.assert_breaks("verdict_arrives")

    def test_a_resumed_rank_is_in_doubt_only_with_one_that_gave_up(self):
        self.member(2).failure["in_doubt"] = True
        self.assert_breaks("doubt_is_confined")

    def test_a_rank_that_gave_up_does_not_excuse_missing_the_survivors_verdict(self):
        cut = {"kind": "cut", "nodes": [2], "start": self.faults[0].start}
        self.faults = [replace(self.faults[0], ranks=frozenset([2])),
                       parse_fault(cut, self.history.node_of)]
        for rank in 2, 4, 5:
            self.member(rank).failure.update(agreed=False, in_doubt=True, blamed=[])
        self.assert_breaks("doubt_is_confined")

    def test_a_resumed_rank_shares_only_the_doubt_that_arose_in_its_pause(self):
        pause = self.faults[0] = replace(self.faults[0], ranks=frozenset(range(4)))
        for rank in range(6):
            self.member(rank).failure.update(agreed=False, in_doubt=True, blamed=[])
            self.member(rank).first_error.returned = pause.end + 1.5
        self.member(4).first_error.returned = pause.end - 1
        with mock.patch.object(Situation, "had_quorum", lambda _, member: member.process.rank < 4):
            self.assertNotIn("doubt_is_confined", self.broken())
            self.member(4).first_error.returned = pause.end + 1
            self.assert_breaks("doubt_is_confined")

    def test_blame_without_a_verdict(self):
        for rank in range(6):
            self.member(rank).failure["agreed"] = False
        self.assert_breaks("suspicion_is_apart")

    def test_a_resumed_rank_with_another_error(self):
        self.member(2).failure.update(agreed=False, blamed=[], suspected=[[2, 3]])
        self.assert_breaks("one_error_after_a_pause")

    def test_an_error_although_the_whole_job_was_paused(self):
        self.faults = [replace(self.faults[0], ranks=frozenset(range(6)))]
        self.assert_breaks("no_false_alarm")

    def test_its_time_counts_from_its_resumption(self):
        self.member(2).first_error.returned = self.faults[0].end + 1.99
        self.assertEqual(self.broken(), set())
        self.member(2).first_error.returned += 3
        self.assert_breaks("deadline")

    def test_a_paused_rank_that_escapes_blame(self):
        for rank in range(6):
            self.member(rank).failure["blamed"] = [[2, 2]]
        self.assertEqual(self.broken(), {"blame_is_exact"})

    def test_blame_for_the_near_side_of_a_split(self):
        cut = {"kind": "cut", "nodes": [1], "start": self.faults[0].start,
               "end": self.faults[0].end}
        self.faults = [parse_fault(cut, self.history.node_of)]
        self.assertNotIn("blame_is_exact", self.broken())
        for rank in range(6):
            self.member(rank).failure["blamed"] = [[2, 4]]
        self.assert_breaks("blame_is_exact")

    def test_blame_for_a_bystander_of_one_cut_among_several(self):
        cut = {"kind": "cut", "nodes": [1], "start": self.faults[0].start, "end": self.faults[0].end}
        later = {"kind": "cut", "nodes": [2], "start": cut["end"] + 100}
        faults = [parse_fault(each, self.history.node_of) for each in (cut, later)]
        self.assertEqual(list(blame(situations_in(self.history, faults, self.limits))), [])
        for rank in range(6):
            self.member(rank).failure["blamed"] = [[2, 4]]
        self.assertIn("blames [4]", "".join(blame(situations_in(self.history, faults, self.limits))))


class AfterAQuorumWasPaused(Doctoring):
    plan = Plan("quorum", 1, [2, 2], False, ["--load", "small", "--order", "blocking"],
                [Pause([0, 1], 2.5, after_s=0.3)])

    def test_a_success_is_excused_only_if_all_had_started_as_the_pause_struck(self):
        number, struck = self.member(2).first_error.number, self.faults[0].in_effect
        calls = [call for rank in range(4) for call in self.member(rank).calls
                 if call.number == number]
        self.member(0).calls.append(Call(number, struck - 1, self.faults[0].end, OK))
        for after_s, is_broken in (0.04, False), (0.06, True):
            for call in calls:
                call.started = struck + after_s
            self.assertEqual("the_resumed_share_the_error" in self.broken(), is_broken)
        cut = {"kind": "cut", "nodes": [0], "start": struck, "end": self.faults[0].end}
        self.faults.append(parse_fault(cut, self.history.node_of))
        self.assert_breaks("the_resumed_share_the_error")


class AfterALateVerdict(Doctoring):
    """As if every error had come without the verdict, and the ranks had awaited it before they shrank."""

    plan = Plan("late", 1, [1, 1, 1, 1], False, ["--load", "small", "--order", "blocking", "--shrink"],
                [Kill([3], after_s=0.3)])

    def setUp(self):
        super().setUp()
        for rank in range(3):
            failure = self.member(rank).failure
            failure.update(agreed=False, blamed=[], suspected=failure["blamed"])

    def test_the_errors_are_not_excused(self):
        self.assertEqual(self.broken(), {"verdict_arrives"})

    def test_survivors_that_differ_on_who_is_left(self):
        self.member(1).left_out = {2, 3}
        self.assert_breaks("survivors_are_alike")

    def test_a_survivor_that_is_one_success_behind(self):
        member = self.member(1)
        member.calls[member.calls.index(member.first_error) - 1].status = ERR_FAILED
        self.assert_breaks("survivors_are_alike")

    def test_a_rank_is_left_out_that_was_not_hit(self):
        self.faults = [replace(self.faults[0], ranks=frozenset([2]))]
        self.assert_breaks("identity")

    def test_nobody_is_left_out(self):
        for rank in range(3):
            self.member(rank).left_out = set()
        self.assert_breaks("identity")

    def test_a_paused_rank_is_not_left_out(self):
        self.faults = [replace(self.faults[0], kind="pause")]
        self.assertNotIn("blame_is_exact", self.broken())
        self.faults = [replace(self.faults[0], ranks=frozenset([2, 3]))]
        self.assert_breaks("blame_is_exact")

    def second_fault(self, kind, nodes, **fields):
        entry = {"kind": kind, "nodes": nodes, "start": self.faults[0].start} | fields
        self.faults[1:] = [parse_fault(entry, self.history.node_of)]

    def test_two_faults_that_leave_no_quorum_between_them(self):
        self.second_fault("cut", [0])
        self.assert_breaks("late_verdicts")
        self.second_fault("cut", [0], end=self.member(0).shrink.started)
        self.assertNotIn("late_verdicts", self.broken())

    def test_only_a_fault_that_kept_the_quorum_away_excuses_a_slow_refusal(self):
        shrink = self.member(1).shrink
        began = max(self.member(rank).shrink.started for rank in range(3))
        shrink.status, shrink.returned = ERR_NO_QUORUM, began + 3
        self.second_fault("cut", [1], end=began + 1.5)
        self.assertNotIn("refusals_are_prompt", self.broken())
        self.second_fault("cut", [1], start=began + 1.4, end=began + 1.5)
        self.assert_breaks("refusals_are_prompt")
        self.second_fault("pause", [2], end=began + 1.5)
        for rank in range(3):
            self.member(rank).leaving = None
        self.assert_breaks("refusals_are_prompt")

    def test_survivors_without_a_quorum(self):
        self.faults = [replace(self.faults[0], ranks=frozenset(range(4)))]
        self.assert_breaks("late_verdicts")

    def test_a_slow_refusal(self):
        shrink = self.member(1).shrink
        began = max(self.member(rank).shrink.started for rank in range(3))
        shrink.status, shrink.returned = ERR_NO_QUORUM, began + 1.99
        self.assertNotIn("refusals_are_prompt", self.broken())
        shrink.returned += 0.02
        self.assert_breaks("refusals_are_prompt")


class AfterALateVerdictWithoutAWitness(Doctoring):
    """Of the witnesses of seven nodes, 0 is killed. It is as if 2 and 4 had been cut off, and the verdict been late."""

    plan = Plan("unwitnessed", 1, [1] * 7, False, ["--load", "small", "--order", "blocking", "--shrink"],
                [Kill([0], after_s=0.3)])

    def setUp(self):
        super().setUp()
        for rank in range(1, 7):
            failure = self.member(rank).failure
            failure.update(agreed=False, blamed=[], suspected=failure["blamed"], in_doubt=rank in (1, 3, 5))

    def cut_off(self, *nodes):
        cut = {"kind": "cut", "nodes": nodes, "start": self.faults[0].start}
        self.faults.append(parse_fault(cut, self.history.node_of))

    def test_a_majority_may_go_on_if_one_of_it_is_not_in_doubt(self):
        self.cut_off(2, 4)
        self.assertNotIn("late_verdicts", self.broken())

    def test_a_majority_that_is_all_in_doubt(self):
        self.cut_off(2, 4)
        self.member(6).failure["in_doubt"] = True
        self.assert_breaks("late_verdicts")

    def test_a_minority_that_is_not_in_doubt(self):
        self.cut_off(1, 2, 4)
        self.assert_breaks("late_verdicts")


class AfterTwoQuit(Doctoring):
    """Ranks 2 and 4 free the world and run on, well before the others shrink it."""

    plan = Plan("quit", 1, [2, 2, 2], False,
                ["--load", "small", "--order", "blocking", "--shrink", "--quit", "2:w,4:w",
                 "--dawdle-ranks", "0,1,5", "--dawdle-us", 1_500_000,
                 "--stay-us", 5_000_000, "--stay-with", "own"], [Kill([3], after_s=0.3)])

    def blame(self, *ranges):
        for member in self.history.communicators["w_s"].members:
            member.failure["blamed"] = list(ranges)

    def test_a_wait_for_their_exit(self):
        shrink = self.member(0).shrink
        shrink.returned = shrink.started + 2.01
        self.assert_breaks("shrink")

    def test_a_shrink_and_a_call_that_are_each_on_time(self):
        shrink, error = self.member(0).shrink, self.member(0, "w_s").first_error
        shrink.returned = error.started = shrink.started + 1
        error.returned = error.started + 0.99
        self.assertEqual(self.broken(), set())
        error.returned += 0.02
        self.assertEqual(self.broken(), {"nobody_waits"})

    def test_one_escapes_blame(self):
        self.blame([2, 2])
        self.assert_breaks("the_withdrawn_are_blamed")

    def test_one_escapes_a_late_verdict(self):
        for member in self.history.communicators["w_s"].members:
            member.failure.update(agreed=False, blamed=[])
            member.left_out = {2}
        self.assert_breaks("the_withdrawn_are_blamed")

    def test_a_harmless_fault_gives_a_shrink_without_a_verdict_no_more_time(self):
        self.member(0).failure.update(agreed=False, blamed=[])
        shrink = self.member(0).shrink
        shrink.returned = self.member(0, "w_s").first_error.started = shrink.started + 2.01
        self.member(0, "w_s").first_error.returned = shrink.returned
        pause = {"kind": "pause", "ranks": [5], "start": shrink.started + 1, "end": shrink.started + 1.1}
        self.faults.append(parse_fault(pause, self.history.node_of))
        self.assertLessEqual({"shrink", "nobody_waits"}, self.broken())

    def test_a_survivor_that_shrank_is_blamed_with_them(self):
        self.blame([1, 3])
        self.assert_breaks("identity")
        over = min(self.member(rank).shrink.started for rank in (0, 1, 5)) - 2.01
        pause = {"kind": "pause", "ranks": [1], "start": over - 0.1, "end": over}
        self.faults.append(parse_fault(pause, self.history.node_of))
        self.assert_breaks("the_withdrawn_are_blamed")

    def test_blame_while_they_were_only_late(self):
        for rank in 2, 4:
            self.member(rank).leaving.started = self.history.processes[rank].exited
        self.assert_breaks("no_false_alarm")

    def test_one_without_a_verdict_need_not_free_anything(self):
        for rank in 2, 4:
            self.member(rank).leaving = None
            self.member(rank).failure.update(agreed=False, blamed=[])
        self.assertEqual(self.broken(), {"verdict_arrives"})
        self.member(0, "w_s").first_error.returned += 2
        self.assert_breaks("nobody_waits")


class BeforeATrapIsDue(Doctoring):
    plan = Plan("trap", 1, [2], False, ["--load", "small", "--cycles", 4],
                trap=Trap("init", [0], delay_us=600_000_000, pause_s=None))

    def test_the_rank_lives(self):
        self.assertNotEqual(self.history.processes[0].exited, NEVER)


class Definitions(unittest.TestCase):
    def test_quorums(self):
        self.assertTrue(is_quorum({0}, 2))
        self.assertFalse(is_quorum({1}, 2))
        self.assertFalse(is_quorum({1, 2, 4, 5, 7, 8}, 9))  # No witness.
        self.assertTrue(is_quorum({445, 446, 555, 556, 557, 666, 667, 668, 777, 778, 779, 888, 889, 890}, 1000))
        self.assertFalse(is_quorum(set(range(1000)) - {0, 1, 2, 111, 112, 113, 222, 223, 224, 333, 334, 335, 444, 445}, 1000))

    def test_the_inputs_expose_plain_addition_and_any_dropped_rank(self):
        reference = Reference(1, "w", 8192, {"prologue": 0, "calls": [], "rounds": 1}, set())
        terms = [reference.weight(rank) * (2**26 - 1) for rank in range(8192)]
        exact = sum(terms)
        plain = 0.0
        for term in terms:
            self.assertEqual(float(term), term)
            self.assertNotEqual(float(exact - term), float(exact))
            plain += term
        self.assertNotEqual(plain, float(exact))

    def test_a_seed_fixes_its_plan(self):
        for name in SCENARIOS:
            self.assertEqual(make_plan(name, 7, True), make_plan(name, 7, True))


if __name__ == "__main__":
    unittest.main()
