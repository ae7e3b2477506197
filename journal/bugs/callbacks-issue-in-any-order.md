# PowerSGD gave the ranks different gradients

**Showed.** With PyTorch's own hook and several buckets, unrelated tensors of one size were summed, with no error. A callback that waited
for a second future hung. Independent testers then found holes in each form of the fix.

**Cause.** Callbacks issued collectives from the group's thread while the backward pass issued others. That thread was also the only one
that could end a future.

**Fix.**

- *Order* (`torch/_order.py`). A callback takes a turn in the group's queue at the line that adds it, and later collectives are held back until it has
  returned. Inputs are read in their turn. One that uses another group waits for the earlier callbacks of other groups.
- *Comparison* (`torch/_place.py`). Failures, waits for later collectives and the program's own futures can upset that order. So each collective is preceded by
  a maximum of seven integers. Where a rank cannot vouch for the order, all must issue from the same callback, known by its function and that function's count.
- *Two refusals,* for wrong sums that an independent tester showed. After a callback has raised, the ranks must have added the same callbacks in its group, or one could
  issue itself what another has left out. And no collective may pass an unstarted callback of its function on a future of the program's own, since a spare one shifts the counts.

- *After a tester of those two* (`torch.MendedCallbacks`). A loop of a thousand callbacks overflowed the stack, decorated functions counted as one, and Gloo's futures counted as the program's own, so that
  lateness was a mismatch. The second refusal now leaves Gloo's out. Two more wrong sums are errors: of a callback that fails after a wait, and of one that passes a slow one on another thread, for which it now waits up to 1 s.
- *After a failure that follows a wait,* the rank at first compared an older digest in place of the present one. An independent tester of the bindings got a wrong sum and a false mismatch from that.
  Now it compares the present one, and forces a mismatch only if the digests differed at a collective that the callback had waited past, which that collective's own comparison has shown.

**Test.** `order_on_every_rank.py`, `places_on_every_rank.py`, the testers' programs in `callbacks_on_every_rank.py`, `torch.Exits`, and the random programs of
`random_callbacks.py`. Those show wrong sums and errors on only some ranks, but not false refusals of programs with oddities.

**Cost.** With a Python hook, one bucket is in flight at a time, still beside the backward pass. A step of four layers of 1,024 x 1,024 with
the FP16 hook and 4 ranks went from 49-53 to 50-55 ms on one node, and from 54-62 to 60-62 ms on two emulated ones. With 2 ranks on a busy machine, a comparison of
three integers took a sum of one number from 53-61 to 55-87 µs on one node, and from 95-111 to 91-170 µs on two emulated ones. Seven were not timed.
A sparse sum pays a barrier. A callback cannot wait for the program to pass a later collective of its group. The two refusals also stop the correct programs below.

**What failed.** Two redesigns that did without the counts were undone. An independent tester of each found new wrong sums and refused programs.

- *Callbacks of one function keep their order, and futures that are ended by hand are another kind* (02997a51). The two kinds passed each other unseen.
  Comparing the program's lines after a failure broke ZeRO's checkpoints and `join`, and a hook could no longer raise on all ranks to skip a step.
- *A callback is known by the collectives before its line, and waits 3 s at most for other groups* (up to 83deb6cf). Those counts differ between the subgroups
  of a grid, so one late or killed rank gave a wrong sum, and lateness alone a mismatch. Its cure for the nested deadlock below rests on the same bookkeeping, and went with it.
- Rejected by argument: one queue for all groups deadlocks ranks that use two groups in different orders.

**Still open,** and shown by `torch.OpenCallbacks` and `torch.OpenBugs`.

- Two wrong sums, in programs that are wrong on any back end. Every rank sees just what it would in a correct program that `places_on_every_rank.py` requires to succeed,
  so [only refusing that program too would close them](callbacks-that-look-correct.md).
  - A callback fails before its collective, while on another rank it leaves that to the program. It looks like a logger that fails on one rank.
  - A callback passes one of its function that runs on another thread for over 1 s, or waits for a future of Gloo's, and other ranks have a spare one. It looks like a slow callback that will issue nothing.
    The same holds for nested callbacks of different groups that race in a third.
- Correct programs that get a mismatch: own futures that are dropped or ended out of order, a spare callback of a function that issues in another group,
  and a logger that raises and that only some ranks have added.
- Deadlocks until the timeout: a callback waits for one of another group that uses its own; a callback that uses another group waits for an unrelated one of a third,
  as when two threads train a model each with such a hook; a rank whose callback left out a collective waits in another group for those that wait for it.
- [A collective behind a callback](work-left-at-exit.md) is not made after an exit or a destroy, and an older `atexit` handler finds its groups stopped.
