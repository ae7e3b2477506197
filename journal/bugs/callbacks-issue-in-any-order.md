# PowerSGD gave the ranks different gradients

**Showed.** With PyTorch's own hook and several buckets, unrelated tensors of one size were summed, with no error. A callback that waited
for a second future hung. Independent testers then found holes in seven forms of the fix, in the last also refused programs and two deadlocks.

**Cause.** Callbacks issued collectives from the group's thread while the backward pass issued others. That thread was also the only one
that could end a future.

**Fix.** It has two parts.

- *Order* (`torch/_order.py`). A callback takes a turn in the group's queue at the line that adds it, and later collectives are held back until it has
  returned. Inputs are read in their turn. A callback that waits for another group goes on ending the turns that are nested in its own. One that uses
  another group waits for the earlier callbacks of third groups, but for 3 s at most, since those may be waiting for it.
- *Comparison* (`torch/_place.py`). Failures, waits for later collectives and the program's own futures can upset that order. So each collective is preceded by
  a maximum of nine integers. Where a rank cannot vouch for the order, all must issue from the same functions. Where it passes an earlier callback of the
  same function, all must also have added theirs after as many collectives. A pass that this does not tell apart is refused, unless the program itself has chosen it.

**Test.** `Order` and `Hooks` in `tests/torch/order_on_every_rank.py`, `places_on_every_rank.py`, `torch.Exits`, and the random programs of `random_callbacks.py`.
Those show wrong sums and errors on only some ranks. They do not show false refusals of programs with oddities, and their closing rounds keep clear of the open wait below.

**Cost.** With a Python hook, one bucket is in flight at a time, still beside the backward pass. A step of four layers of 1,024 x 1,024 with
the FP16 hook and 4 ranks went from 49-53 to 50-55 ms on one node, and from 54-62 to 60-62 ms on two emulated ones. With 2 ranks on a busy machine, a comparison of
three integers took a sum of one number from 53-61 to 55-87 µs on one node, and from 95-111 to 91-170 µs on two emulated ones. The later forms were not timed.
A sparse sum pays a barrier. A callback cannot wait for the program to pass a later collective of its group, and one behind a logger of a third group may lose 3 s.

**What failed.**

- *Counting a function's callbacks.* A spare one on some ranks, which issues nothing, shifts the count and hides a race or a failure. Leaving out those that
  have returned was not enough: a random program with 2 ranks still gave a wrong sum.
- *Making a future that is ended by hand another kind.* Callbacks of the two kinds then passed each other unseen, and a future that had ended early on one rank was a mismatch.
- *Comparing lines of the program after a failure.* A failed logger then broke ZeRO's checkpoints, `join` and any branch on the rank, and a loop escaped it all the same.
- *Taking a callback to be gone with its future.* PyTorch keeps it alive, so we watch the future itself.
- Rejected by argument: one queue for all groups deadlocks ranks that use two groups in different orders. Failing the group whenever a callback raises on only some ranks
  would close the first and the fourth case below, but a logger's error would end a correct job.

**Still open,** and shown by `torch.OpenBugs`. In the first three, each rank sees just what it would in another program that needs the opposite answer.

- A callback raises on one rank before its collective, and another rank issues that outside any callback: a wrong sum. It looks like a failed logger.
- Ranks add different spare callbacks of one function, and also end their own futures by hand in different orders: a wrong sum. It looks like the same order on all.
  Both of these programs are wrong on any back end and with any timing.
- Threads end the futures of one function out of order, with no collective between the lines that added the callbacks, or one of those that will issue nothing is
  unfinished on some ranks: a mismatch in a correct program. It looks like a race beside a spare callback, and we prefer the error to that wrong sum.
- A rank whose callback left out a collective may wait in another group for those that wait for it, until the timeout.
- A collective that still stands behind a callback at exit is never made, and the others get an error. Waiting for it would also keep a rank that exits with an error.
