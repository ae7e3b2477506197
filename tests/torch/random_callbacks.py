"""Random programs of callbacks, one for each seed from argv[1] up to argv[2]. All ranks of a job run it.

Every sum must be right or an error, and if one rank has an error, all must. Programs whose callbacks
keep to their group and to the order of the text must have none. The ranks differ in their delays, and in
whether a callback waits for a later collective, fails, or is there at all.
"""

import itertools
import random
import sys
import time

import torch
import torch.distributed as dist

import latecomer.torch  # noqa: F401

torch.set_num_threads(1)
dist.init_process_group("latecomer")
RANK, SIZE = dist.get_rank(), dist.get_world_size()


class Program:
    def __init__(self, seed):
        self.shared, self.own = random.Random(seed), random.Random(f"{seed} {RANK}")
        self.oddities = [(), ("later",), ("later", "fail"), ("later", "other")][seed % 4]
        self.rate = self.shared.choice((0.05, 0.2, 0.6))  # The first error hides all that follows it.
        self.groups = [dist.new_group(pg_options={"point_to_point": False}) for _ in range(2)]
        self.values = itertools.count(1)
        self.sums, self.callbacks, self.latest = [], [], [None, None]

    def plan(self, depth, home):
        """Steps, each a value to sum, its group, an oddity of this rank, and the steps of its callback."""
        steps = []
        for _ in range(self.shared.randint(1, 2) if depth else 8):
            group = home if depth and "other" not in self.oddities else int(self.shared.random() < 0.25)
            inner = self.plan(depth + 1, group) if self.shared.random() < (0.5, 0.3, 0)[depth] else None
            oddity = self.own.choice(("later", "later", "fail") if self.own.random() < self.rate
                                     else ("wait", "log", "sleep", None, None, None))
            steps.append((next(self.values), group, oddity, inner))
        return steps

    def start(self, value, group):
        work = dist.all_reduce(torch.tensor([value, value * value]), group=self.groups[group], async_op=True)
        self.sums.append((value, work))
        return work

    def play(self, steps, home=None):
        for value, group, oddity, inner in steps:
            if oddity == "sleep":
                time.sleep(0.003)
            if home is not None and oddity in self.oddities:
                if oddity == "fail":
                    raise ValueError("on this rank only")
                if not (later := self.latest[home]).is_completed():
                    succeeds(later)
            work = self.start(value, group)
            if home is None:
                self.latest[group] = work
            if oddity == "log":
                work.get_future().add_done_callback(lambda _: None)
            if oddity == "wait" and "other" not in self.oddities:  # Two groups could wait for each other.
                succeeds(work)
            if inner:
                self.callbacks.append(work.get_future().then(lambda _, args=(inner, group): self.play(*args)))

    def outcome(self):
        """The wrong sums, and whether any sum has failed."""
        self.play(self.plan(0, None))
        # The others would wait for good for a rank whose callback has failed, and that issues nothing more.
        for group in 0, 1:
            self.start(next(self.values), group)
        for future in self.callbacks:  # It grows meanwhile.
            succeeds(future)
        ended = [(value, work.result()[0].tolist()) for value, work in self.sums if succeeds(work)]
        for group in self.groups:
            dist.destroy_process_group(group)
        return [each for each in ended if each[1] != [SIZE * each[0], SIZE * each[0] ** 2]], len(ended) < len(self.sums)


def succeeds(waitable):
    try:
        waitable.wait()
    except RuntimeError:
        return False
    return True


failed = 0
for seed in range(int(sys.argv[1]), int(sys.argv[2])):
    program = Program(seed)
    wrong, has_error = program.outcome()
    dist.all_reduce(errors := torch.tensor(int(has_error)))
    assert not wrong, f"seed {seed}: wrong sums {wrong}"
    assert errors in ((0, SIZE) if program.oddities else (0,)), f"seed {seed}: errors on {errors} ranks"
    failed += has_error
print(f"OK, with errors in {failed}")
