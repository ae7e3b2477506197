"""Which checkpoint a restore gives after a history of splits, shrinks, restarts and replacements.

LC_TEST_SEEDS=FIRST:LAST plays other random histories than CI's.
"""

from __future__ import annotations

import itertools
import os
import random
import select
import signal
import time
import unittest
from collections import defaultdict

from open_bugs import expected_to_fail, promise
from puppets import LOST, Puppets

ALL, EVEN, ODD = [0, 1, 2, 3], [0, 2], [1, 3]
AWAY_S = 3  # Longer than the shortest vacancy.


class Histories(Puppets):
    """Each rank keeps the copy of the one before it, so EVEN and ODD each have all parts of ALL."""

    def test_a_longer_run_of_older_saves_does_not_outnumber_a_newer(self) -> None:
        self.start(4, machines=False)
        self.leave_out(ALL, *ODD)
        for step in range(1, 10):
            self.do(EVEN, f"save world {step}")
        self.rejoin()
        self.leave_out(ALL, *EVEN)
        self.assertEqual(self.restore(ODD), (LOST, 0))
        self.do(ODD, "save world 10")
        self.rejoin()
        self.assertEqual(self.restore(ALL), ("LC_OK", 10))

    def test_a_split_that_was_left_out_gets_no_older_one_before_or_after_the_rejoin(self) -> None:
        self.start(4, machines=False)
        self.split(ALL, EVEN, ODD)
        self.do(ALL, "save world 1")
        self.do(self.leave_out(ALL, *ODD), "save world 2")
        self.assertEqual(self.restore(ODD, "part"), (LOST, 1))
        self.rejoin()
        self.split(ALL, EVEN, ODD)
        self.assertEqual(self.restore(ODD, "part"), (LOST, 1))
        self.assertEqual(self.restore(ALL), ("LC_OK", 2))

    def test_nor_does_one_whose_ranks_share_other_splits_with_the_rest(self) -> None:
        self.start(4, machines=False)
        self.split(ALL, ALL)
        self.split(ALL, [0, 1], [2, 3])
        self.split(ALL, EVEN, ODD)
        self.do(ALL, "save world 1")
        self.do(self.leave_out(ALL, *ODD), "save world 2")
        self.assertEqual(self.restore(ODD, "part"), (LOST, 1))

    def free_the_world_of_a_pair(self) -> None:
        self.start(6, machines=False)
        self.split(self.everyone, [3, 4])
        self.do([3, 4], "save part 1")
        self.do([5], "abort world", "LC_ERR_FAILED")
        self.do(range(5), "fail world", "LC_ERR_FAILED")

    def shrink_and_save_without_the_pair(self) -> None:
        self.hear([0, 1, 2])
        while self.do([0, 1, 2], "save world 2", None)[0].status != "LC_OK":
            self.do([0, 1, 2], "shrink")

    def test_a_split_that_frees_the_failed_world_doubts_only_once_others_shrink_that(self) -> None:
        self.free_the_world_of_a_pair()
        self.do([3, 4], "free", None)
        self.assertEqual(self.restore([3, 4], "part"), ("LC_OK", 1))
        self.tell([0, 1, 2], "shrink")
        self.shrink_and_save_without_the_pair()
        self.assertEqual(self.restore([3, 4], "part"), (LOST, 1))

    def test_also_if_they_have_begun_before(self) -> None:
        self.free_the_world_of_a_pair()
        self.tell([0, 1, 2], "shrink")
        time.sleep(0.5)
        self.do([3, 4], "free", None)
        self.shrink_and_save_without_the_pair()
        self.assertEqual(self.restore([3, 4], "part"), (LOST, 1))

    def test_a_failed_world_that_nobody_shrinks_hides_no_shrink_of_the_workers(self) -> None:
        self.start(6, machines=False)
        workers = [1, 2, 3, 4, 5]
        self.split(self.everyone, workers)
        self.do(workers, "swap")  # Theirs is now called the world, and the job's the part.
        self.do([0], "abort world", "LC_ERR_FAILED")
        self.do(workers, "fail part", "LC_ERR_FAILED")
        self.split(workers, [2, 4])
        self.do([2, 4], "save part 1")
        self.do(self.leave_out(workers, 2, 4), "save world 2")
        self.assertEqual(self.restore([2, 4], "part"), (LOST, 1))

    def test_nor_does_one_that_was_shrunk_before(self) -> None:
        self.start(6, machines=False)
        workers = [1, 2, 3, 4, 5]
        self.split(self.everyone, workers)
        self.leave_out(self.everyone, 0)
        self.do(workers, "swap")
        self.split(workers, [2, 4])
        self.do([2, 4], "save part 1")
        self.split(workers, [2])
        self.do(self.leave_out(workers, 2), "save world 2")
        self.assertEqual(self.restore([2], "part"), (LOST, 1))

    def test_a_row_without_a_quorum_raises_no_doubt_on_the_shrunken_world(self) -> None:
        self.start(6, machines=False)
        self.split(self.everyone, [3, 4, 5])
        self.do(self.everyone, "save world 1")
        self.signal([3, 5], signal.SIGSTOP)
        self.do([4], "fail part", "LC_ERR_FAILED")
        rest = [0, 1, 2, 4]
        while self.do(rest, "barrier world", None)[0].status != "LC_OK":
            self.do(rest, "shrink")
        self.assertEqual(self.restore(rest), ("LC_OK", 1))

    def test_a_split_with_a_survivor_gets_the_newest(self) -> None:
        self.start(4, machines=False)
        self.split(ALL, [0, 1])
        self.do(self.leave_out(ALL, 1), "barrier world")
        self.do([0, 1], "save part 1")
        self.assertEqual(self.restore([0, 1], "part"), ("LC_OK", 1))

    def test_a_duplicate_that_was_given_up_raises_no_doubt_after_the_shrink(self) -> None:
        self.start(6, machines=False)
        self.split(self.everyone, self.everyone)
        self.do(self.everyone, "abort part", "LC_ERR_FAILED")
        self.split(self.leave_out(self.everyone, 5), [0, 1])
        self.do([0, 1], "save part 1")
        self.leave_out(list(range(5)), 4, 3)
        self.assertEqual(self.restore([0, 1], "part"), ("LC_OK", 1))

    def test_nor_does_one_that_restores_as_soon_as_it_resumes(self) -> None:
        self.start(4, machines=False)
        self.split(ALL, EVEN, ODD)
        self.do(ALL, "save world 1")
        self.signal(ODD, signal.SIGSTOP)
        self.do(EVEN, "fail world", "LC_ERR_FAILED")
        self.do(EVEN, "shrink")
        self.do(EVEN, "save world 2")
        self.tell(ODD, "restore part")
        self.signal(ODD, signal.SIGCONT)
        self.assertNotIn("LC_OK", [answer.status for answer in self.hear(ODD, None).values()])

    def test_a_split_whose_ranks_all_survive_restores_before_and_after_the_shrink(self) -> None:
        self.start(6, machines=False)
        self.split(self.everyone, [0, 1])
        self.do([0, 1], "save part 1")
        self.do([5], "abort world", "LC_ERR_FAILED")
        self.do(range(5), "fail world", "LC_ERR_FAILED")
        self.assertEqual(self.restore([0, 1], "part"), ("LC_OK", 1))
        self.do(range(5), "shrink")
        self.leave_out(list(range(5)), 4, 3)
        self.assertEqual(self.restore([0, 1], "part"), ("LC_OK", 1))

    def test_restarted_ranks_know_whether_their_places_have_saved(self) -> None:
        self.start(4, machines=False)
        self.rejoin(killed=ALL)
        self.assertEqual(self.restore(ALL), ("LC_OK", 0))
        self.do(ALL, "save world 1")
        self.rejoin(killed=EVEN)
        self.split(ALL, EVEN, ODD)
        self.assertEqual(self.restore(EVEN, "part"), (LOST, 0))
        self.assertEqual(self.restore(ALL), ("LC_OK", 1))
        self.rejoin(killed=ALL)
        self.assertEqual([self.restore(ALL), self.restore(ALL)], [(LOST, 0)] * 2)

    def test_so_do_those_of_a_world_from_the_callers_allgather(self) -> None:
        self.start(4, machines=False)
        self.do(ALL, "init")
        self.do(ALL, "save part 1")
        self.rejoin(killed=ALL)
        self.do(ALL, "init")
        self.do(ALL, "restore part", LOST)
        self.do(ALL, "restore world")

    def test_a_split_waits_for_the_verdict_on_the_world_before_it_doubts(self) -> None:
        self.start(8, machines=False)
        self.split(self.everyone, [0, 1])
        self.do([0, 1], "save part 1")
        self.signal(range(2, 7), signal.SIGSTOP)  # There is no quorum meanwhile.
        self.tell([7], "abort world")
        time.sleep(0.05)
        self.tell([0, 1], "restore part")
        time.sleep(0.1)
        self.signal(range(2, 7), signal.SIGCONT)
        self.hear([0, 1])

    def test_restores_in_doubt_change_nothing(self) -> None:
        self.start(4, machines=False)
        self.do(ALL, "save world 1")
        self.do(self.leave_out(ALL, *ODD), "save world 2")
        self.rejoin(killed=[0])
        rest = self.leave_out(ALL, 2)
        self.assertEqual([self.restore(rest) for _ in range(3)], [(LOST, 1)] * 3)
        self.rejoin(killed=[3])
        self.assertEqual(self.restore(ALL), ("LC_OK", 2))

    def test_ranks_that_were_shrunk_away_and_restarted_raise_no_doubt(self) -> None:
        self.start(6, machines=False)
        self.do(self.leave_out(self.everyone, 5, 4), "save world 1")
        self.rejoin(killed=[3, 4, 5])
        self.assertEqual(self.restore(self.everyone), ("LC_OK", 1))

    def test_a_save_on_a_new_split_follows_that_of_a_worker_who_was_left_out(self) -> None:
        self.start(5, machines=False)
        self.split(self.everyone, [1, 2, 3, 4])
        self.do([1, 2, 3, 4], "save part 1")
        self.split(self.leave_out(self.everyone, 3, 4), [1, 2])
        self.do([1, 2], "save part 2")
        self.rejoin()
        self.assertEqual(self.restore(self.everyone), ("LC_OK", 2))


class HistoriesOfMachines(Puppets):
    def test_replacements_of_a_whole_split_raise_a_doubt_until_the_next_save(self) -> None:
        self.start(4, machines=True)
        self.do(ALL, "save world 1")
        self.split(ALL, [0, 1], [2, 3])
        self.rejoin(replaced=ODD)
        self.assertEqual(self.restore(ALL), ("LC_OK", 1))
        self.split(ALL, EVEN, ODD)
        self.do(ODD, "save part 2")
        self.rejoin(replaced=ODD)
        self.assertEqual(self.restore(ALL), (LOST, 1))
        self.do(ALL, "save world 3")
        self.assertEqual(self.restore(ALL), ("LC_OK", 3))

    def test_a_silent_machine_keeps_its_place_while_it_has_a_splits_last_copy(self) -> None:
        self.start(4, machines=True)
        self.split(ALL, [0, 1], [2, 3])
        self.do(ALL, "save part 1")
        self.rejoin(killed=[2])
        cut = self.lose_touch_with(3)
        time.sleep(AWAY_S)
        self.lab.heal(cut)
        self.begin_rejoin([3], "fail")
        self.hear(ALL)
        self.split(ALL, [0, 1], [2, 3])
        self.assertEqual(self.restore([2, 3], "part"), ("LC_OK", 1))

    def test_neither_a_stale_copy_nor_an_open_save_holds_up_a_spare(self) -> None:
        self.start(4, machines=True)
        self.do(ALL, "save world 1")
        self.split(ALL, [1, 2, 3])
        self.do([1, 2, 3], "isave part 2")
        self.do([1, 2, 3], "barrier part")
        self.lose_touch_with(2)
        self.hear([0, 1, 3])  # If the place were held, that would take most of an hour.
        self.greet([2])
        self.assertEqual(self.restore(ALL), ("LC_OK", 2))


class HistoryOpenBugs(Puppets):
    @expected_to_fail
    def test_survivors_that_are_cut_off_before_the_shrink_get_no_older_checkpoint(self) -> None:
        self.start(6, machines=True)
        pair, rest = [3, 4], [0, 1, 2]
        self.split(self.everyone, pair)
        self.do(pair, "save part 1")
        self.do([5], "abort world", "LC_ERR_FAILED")
        self.do(range(5), "fail world", "LC_ERR_FAILED")
        self.lab.cut(pair, [*rest, 5])
        self.do(rest, "shrink")
        while self.do(rest, "save world 2", None)[0].status != "LC_OK":
            self.do(rest, "shrink")
        promise(self.restore(pair, "part")[0] == LOST, "step 1 was restored after step 2 had been confirmed")

    @expected_to_fail
    def test_the_loss_of_a_created_communicator_is_reported(self) -> None:
        self.start(4, machines=True)
        self.do(ALL, "save world 1")
        self.do(ALL, "create")
        self.do(ODD, "save part 2")
        self.rejoin(replaced=ODD)
        promise(self.restore(ALL)[0] == LOST, "step 1 was restored after step 2 had been confirmed")

    @expected_to_fail
    def test_a_restart_with_other_arguments_reports_the_loss(self) -> None:
        self.wrapper = ("sh", "-c", 'exec "$0" "$1" $LATECOMER_RESTART_COUNT')
        self.start(2, machines=False)
        self.do([0, 1], "save world 1")
        self.rejoin(killed=[0, 1])
        promise(self.restore([0, 1])[0] == LOST, "it was told that nothing had been saved")

    @expected_to_fail
    def test_stale_copies_of_many_helpers_hold_up_no_spare(self) -> None:
        self.start(5, machines=True)
        self.do(self.everyone, "save world 1")
        self.split(self.everyone, [0, 1])
        self.do([0, 1], "save part 2")
        self.lose_touch_with(3)
        promise(select.select([self.listener], [], [], 2 * AWAY_S)[0], "the spare is still waiting")

    @expected_to_fail
    def test_many_splits_raise_no_needless_doubt(self) -> None:
        self.start(7, machines=True)
        for pair in list(itertools.combinations(self.everyone, 2))[:17]:
            self.split(self.everyone, list(pair))
        self.do(self.everyone, "save world 1")
        self.rejoin(replaced=[4, 6])
        promise(self.restore(self.everyone)[0] == "LC_OK", "the checkpoint is whole, but was doubted")

    @expected_to_fail
    def test_a_replica_that_was_blamed_restores_what_it_has_saved_since(self) -> None:
        self.start(4, machines=False)
        self.split(ALL, EVEN, ODD)
        self.leave_out(ALL, *ODD)
        self.do(ODD, "save part 1")
        promise(self.restore(ODD, "part")[0] == "LC_OK", "its own newest checkpoint was doubted")


class RandomHistories(Puppets):
    """The test keeps its own books of what each place is owed, and of where the copies should be."""

    MACHINES = False
    SEEDS = range(4)
    MOVES = 60

    def test_no_restore_gives_less_than_is_owed_or_fails_without_need(self) -> None:
        bounds = os.environ.get("LC_TEST_SEEDS")
        for seed in range(*map(int, bounds.split(":"))) if bounds else self.SEEDS:
            with self.subTest(seed=seed):
                self.setUp()
                self.play(seed)
            self.doCleanups()

    def play(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.start(self.random.choice([4, 4, 5, 6]), self.MACHINES)
        self.saves_on_splits = seed % 2 == 1
        self.is_all_known = not self.saves_on_splits
        self.owed = dict.fromkeys(self.everyone, 0)
        self.copies = defaultdict(set)  # By rank, each a step and a part.
        self.splits = []
        self.part_counts = {0: 0}  # By step.
        self.restores = self.errors_of_caution = 0
        self.make_world()
        for _ in range(self.MOVES):
            self.random.choices([self.save_some, self.judge_a_restore, self.shrink, self.lose_some], [3, 6, 3, 2])[0]()
        print(f"seed {seed}: {self.errors_of_caution} errors of caution in {self.restores} restores")

    def make_world(self) -> None:
        self.world = self.everyone
        size = len(self.everyone)
        self.parts = self.random.choice([[self.world[::2], self.world[1::2]], [self.world[1:]],
                                         [self.world[:size // 2], self.world[size // 2:]]])
        self.split(self.world, *self.parts)
        self.splits += self.parts

    def draw_communicator(self, may_be_a_split: bool) -> tuple[list[int], str]:
        if may_be_a_split and self.random.random() < 0.5:
            return self.random.choice(self.parts), "part"
        return self.world, "world"

    def place_copies(self, ranks: list[int], step: int, parts_of: dict[int, list[int]]) -> None:
        for rank, before in zip(ranks, [ranks[-1], *ranks], strict=False):
            self.copies[rank] = {(step, part) for part in parts_of[rank] + parts_of[before]}

    def save_some(self) -> None:
        ranks, where = self.draw_communicator(self.saves_on_splits)
        for _ in range(self.random.choice([1, 1, 8])):
            step = len(self.part_counts)
            self.do(ranks, f"save {where} {step}")
            self.part_counts[step] = len(ranks)
        self.owed |= dict.fromkeys(self.everyone if where == "world" else ranks, step)
        self.place_copies(ranks, step, {rank: [part] for part, rank in enumerate(ranks)})

    def judge_a_restore(self) -> None:
        ranks, where = self.draw_communicator(may_be_a_split=True)
        owed = max(self.owed[rank] for rank in ranks)
        is_whole = all(any((owed, part) in self.copies[rank] for rank in ranks)
                       for part in range(self.part_counts[owed]))
        status, step = self.restore(ranks, where)
        self.restores += 1
        if status == LOST:
            self.errors_of_caution += is_whole
            self.expect(not (is_whole and self.is_all_known and where == "world"), f"step {owed} is whole")
            return
        self.expect(step >= owed, f"step {step} was restored, but step {owed} is confirmed")
        self.owed |= dict.fromkeys(ranks, step)
        if step > 0:
            self.place_copies(ranks, step, {rank: [part[0] for part in self.answers[rank].parts] for rank in ranks})

    def shrink(self) -> None:
        rank = self.random.choice(self.world)
        rest = [other for other in self.world if other != rank]
        has_majority = 2 * len(rest) + (0 in rest) > len(self.everyone)
        if len(rest) >= 2 and (has_majority or not self.MACHINES):
            self.world = self.leave_out(self.world, rank)

    def lose_some(self) -> None:
        killed = self.random.sample(self.everyone, self.random.choice([0, 1, 1, 1, 2, 2, 3, len(self.everyone)]))
        replaced = []
        if self.MACHINES and 0 not in killed and 2 * len(killed) <= len(self.everyone) and self.random.random() < 0.6:
            killed, replaced = [], killed
        self.is_all_known &= not any(set(part) <= set(replaced) for part in self.splits)
        self.rejoin(killed, replaced)
        for rank in killed + replaced:
            self.copies[rank] = set()
        self.make_world()


class RandomHistoriesOfMachines(RandomHistories):
    MACHINES = True
    SEEDS = range(4, 6)
    MOVES = 50


if __name__ == "__main__":
    unittest.main()
