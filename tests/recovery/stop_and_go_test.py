"""A modelled job that is paused again and again, while one node's first rank has no core."""

import unittest

from open_bugs import promise
from programs import BIN, ProgramTest, run

FIRST_RANK = 14


class StarvedFirstRank(ProgramTest):
    def held_up(self, nodes, *starved):
        return int(self.output_of(run(BIN.parent / "tests/starved_first_rank", nodes, *starved)))

    def test_a_large_job_makes_progress_between_long_pauses(self):
        self.assertEqual(self.held_up(200), 0)
        self.assertEqual(self.held_up(80, FIRST_RANK), 0)
        ranks = {nodes: self.held_up(nodes, FIRST_RANK) for nodes in (100, 200)}
        promise(not any(ranks.values()), f"ranks that can complete nothing, by the job's nodes: {ranks}")


if __name__ == "__main__":
    unittest.main()
