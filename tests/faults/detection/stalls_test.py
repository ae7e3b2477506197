"""Machines that stall, as cheap virtual ones do."""

import unittest
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, sleep

from late_verdicts_test import refusals, shrink_until_it_works
from open_bugs import promise
from wired_job import Job, wait_until

RANKS_PER_NODE = 4
NODES = 12
LOST_NODE = 7
# The start of tests/recovery/sim/stalling.cpp's record: node, start and length. The first lasts.
STALLS = [(LOST_NODE, 0.0, 4.0), (1, 0.08, 0.56), (9, 0.21, 0.69), (3, 0.44, 1.07), (0, 0.74, 0.54),
          (5, 1.12, 0.79), (8, 1.15, 0.76), (10, 1.70, 0.49), (3, 2.15, 1.2), (6, 2.19, 1.07), (0, 2.40, 1.01)]


def ranks_on(node: int) -> range:
    return range(node * RANKS_PER_NODE, (node + 1) * RANKS_PER_NODE)


def stall(job: Job, ranks: range, start_s: float, length_s: float) -> None:
    sleep(start_s)
    job.stop(ranks)
    sleep(length_s)
    job.resume(ranks)


class Stalls(unittest.TestCase):
    def test_a_loss_among_stalling_machines_costs_no_other_rank(self) -> None:
        with Job([RANKS_PER_NODE] * NODES, shrink_until_it_works) as job:
            job.warm_up()
            with ThreadPoolExecutor(len(STALLS)) as pool:
                list(pool.map(lambda each: stall(job, ranks_on(each[0]), *each[1:]), STALLS))
            survivors = job.ranks(but_nodes=[LOST_NODE])
            wait_until(lambda: set(survivors) <= {event.rank for event in job.events("went on") + refusals(job)},
                       monotonic() + 40)
            sizes = {event.rank: event.size for event in job.events("went on") if event.rank in survivors}
            errors = [error for error in job.events("error") if error.rank in survivors]
            promise(sizes == dict.fromkeys(survivors, len(survivors)), f"{sizes} went on: {errors}")
            promise(len(errors) == len(survivors), f"it took more than one shrink: {errors}")

    def test_a_rank_that_stalls_alone_for_over_a_second_is_not_evicted(self) -> None:
        with Job([RANKS_PER_NODE] * 2) as job:
            job.warm_up()
            for rank in (0, 7):
                stall(job, range(rank, rank + 1), 0, 1.2)
                job.promise_progress()


if __name__ == "__main__":
    unittest.main()
