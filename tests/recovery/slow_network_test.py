"""The fault simulation, where datagrams take hundreds of milliseconds, or ranks are slow to wake."""

import re
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, run

SEEDS = 1000


class SlowNetwork(unittest.TestCase):
    @expected_to_fail
    def test_a_resumed_rank_gets_the_error_of_the_others(self):
        self.play(SEEDS, "--first", 7000000)
        self.play(20, "--like", 88000254)

    @expected_to_fail
    def test_a_verdict_is_in_time_after_a_long_roll_call_with_slow_wake_ups(self):
        output = "".join(run(BIN.parent / "tests/fault_sim", "--path-setup", "--like", 6100005368, "--first", seed).stdout
                         for seed in (6100020292, 6100020595, 24413395, 24413503))
        self.assertEqual(len(re.findall(r"^1 runs", output, re.M)), 4, output)
        self.assertNotRegex(output, r"FAILED seed \d+: (value|order|entry|agreement):")
        broken = re.search(r"seed \d+: doubt: .*", output)
        promise(not broken, broken and broken[0])

    def test_errors_are_on_time_if_a_node_turns_deaf_in_a_stall(self):
        output = run(BIN.parent / "tests/fault_sim", "--first", 139228, "--like", 139228, "--seeds", 200).stdout
        self.assertIn("200 runs", output)
        self.assertNotIn("FAILED", output)

    @expected_to_fail
    def test_no_stall_of_exactly_the_limit_evicts_a_node(self) -> None:
        output = "".join(run(BIN.parent / "tests/fault_sim", "--stalling", "--first", seed, "--seeds", 1).stdout
                         for seed in (6617, 10170))
        self.assertEqual(output.count("1 runs"), 2, output)
        self.assertNotRegex(output, r"FAILED seed \d+: (?!stalls:)")
        promise("FAILED" not in output, output)

    def test_some_rank_may_shrink_at_400_ms_one_way(self):
        self.shrink(100, "--queued", 400)

    @expected_to_fail
    def test_all_of_32_nodes_may_shrink_at_200_ms_one_way(self) -> None:
        self.shrink(8, "--queued", 200, "--like", 13440028, "--first", 13440028)

    def shrink(self, seeds: int, *which: object) -> None:
        output = run(BIN.parent / "tests/fault_sim", "--shrink", *which, "--seeds", seeds,
                     "--most-failures", seeds, "--threads", 4).stdout
        self.assertIn(f"{seeds} runs", output)
        broken = re.findall(r"FAILED seed \d+: shrink: a survivor cannot go on", output)
        self.assertEqual(output.count("FAILED"), len(broken), output)
        promise(not broken, broken)

    def test_errors_are_on_time_at_400_ms_one_way(self):
        self.play_seeds((35, 176, 279), "deadline: too late")

    @expected_to_fail
    def test_errors_are_on_time_behind_uneven_queues_of_700_ms(self) -> None:
        self.play_seeds((24400001, 24400008, 24400027), "deadline: too late", (700, "--uneven"))

    @expected_to_fail
    def test_nobody_is_evicted_behind_uneven_queues_of_700_ms(self) -> None:
        self.play_seeds((24400043, 24400093), "false alarm", (700, "--uneven"))
        self.play_seeds((24400108, 24400238), "identity: a healthy rank is blamed", (700, "--uneven"))

    @expected_to_fail
    def test_a_verdict_names_the_lost_rank_at_400_ms_one_way(self):
        self.play_seeds((50,), "identity: a lost rank is not blamed")

    @expected_to_fail
    def test_errors_have_a_verdict_at_400_ms_one_way(self) -> None:
        self.play_seeds((1, 2, 3), "with a quorum in reach")

    def play_seeds(self, seeds, bug, queues=(400,)):
        output = "".join(run(BIN.parent / "tests/fault_sim", "--queued", *queues, "--first", seed, "--seeds", 1).stdout
                         for seed in seeds)
        self.assertEqual(len(re.findall(r"^1 runs", output, re.M)), len(seeds), output)
        # That nearly all lack a verdict is another bug, which a run reports only if it has no other.
        self.assertNotRegex(output, f"FAILED(?!.*({bug}|with a quorum in reach))")
        promise(bug not in output, bug)

    def play(self, seeds, *which):
        output = run(BIN.parent / "tests/fault_sim", "--queued", 200, *which, "--seeds", seeds,
                     "--most-failures", seeds, "--threads", 4).stdout
        self.assertIn(f"{seeds} runs", output)
        self.assertNotRegex(output, r"FAILED seed \d+: (value|order|entry|agreement):")
        broken = re.search(r"seed \d+: pause: .*", output)
        promise(not broken, broken and broken[0])


class Isolated(unittest.TestCase):
    def test_a_node_whose_links_have_all_died_is_not_blamed(self):
        output = run(BIN.parent / "tests/fault_sim", "--like", 9200900825, "--seeds", 100,
                     "--most-failures", 100).stdout
        self.assertIn("100 runs", output)
        self.assertNotRegex(output, r"FAILED seed \d+: (value|order|entry|agreement):")
        broken = re.search(r"seed \d+: identity: a healthy rank is blamed.*", output)
        promise(not broken, broken and broken[0])


if __name__ == "__main__":
    unittest.main()
