# PowerSGD gave the ranks different gradients

**Showed.** With PyTorch's own hook and several buckets, unrelated tensors of one size were summed, with no error. A callback that waited
for a second future hung.

**Cause.** Callbacks issued collectives from the group's thread while the backward pass issued others. That thread was also the only one
that could end a future.

**Fix.** A callback takes a turn in the group's queue at the line that adds it, and later collectives are held back until it has returned
(`torch/_order.py`). PyTorch runs a callback inline if the future has ended, so its `then` had to be wrapped. One queue for all groups would
deadlock ranks that use two groups in different orders. So what a callback issues in another group is labelled, and a race is a mismatch on
every rank. A callback that blocks the queue for the group's timeout fails the group.

**Test.** `Order` and `Hooks` in `tests/torch/order_on_every_rank.py`.

**Cost.** With a Python hook, one bucket is in flight at a time, still beside the backward pass. A step of four layers of 1,024 x 1,024 with
the FP16 hook and 4 ranks went from 49-53 to 50-55 ms on one node, and from 54-62 to 60-62 ms on two emulated ones. A callback can no longer
wait for the program to pass a later collective of its group.
A collective that still stands behind a callback at exit is never made, and
the others get an error: waiting for it would also keep a rank that exits with an error (`torch.OpenBugs`).

**What failed.** A second reading found four holes in the first form of this fix. Each has a test in `Order` or `torch.Exits`.

- A callback passed its label on to those that it added, so their collectives in another group could swap, with no error. Each now has its own.
- Labels counted all the callbacks of a process, so one more on one rank, for logging, made later ones a mismatch. Each function is now
  counted by itself.
- Version 1 does not tell a group that it is destroyed while a model refers to it. A callback then failed on the ranks that had got that
  far, and their next collective was summed with the others' callback's. The queue now asks PyTorch.
- A callback that waited for a later collective let the one chained to it run first. That one now fails.

A third reading found two more silent swaps, each with a test in the same places. A destroyed group was stopped only if the callback
raised, so not if it caught the error or left it to a callback of its own. Now all collectives that still stand behind a callback fail, even
behind a harmless one. And a callback that ran before a stuck one of its group could take that one's place in another group. It now has a label of its own.

A fourth reading found that a callback that waits for a later collective, or fails, on some ranks only, swapped collectives with no error. So now
every collective is preceded by a maximum of three integers, in which ranks compare the callback that it comes from (`torch/_place.py`). A
difference counts once some rank has left the order of the text. Labels could not do it: they must be equal, and a rank may issue itself what others issue from a callback.
With 2 ranks on a busy machine, three medians of a sum of one number went from 53-61 to 55-87 µs on one node, and from 95-111 to 91-170 µs on two emulated
ones. At 4 MiB the noise hid any difference. The DDP steps were not measured again.

`tests/torch/random_callbacks.py` plays random programs of callbacks. The old code gave wrong sums at its second seed. It also found a hang, of a callback
that was brought forward and waited for another group's, and that a failed callback must be remembered for good. In its final form 1,350 seeds passed, with 2 to 4 ranks.

A fifth reading found a false mismatch. If some ranks had used PowerSGD in a subgroup, and any callback then raised, PowerSGD failed in the whole group,
because a function's callbacks were counted over all groups. For what a callback issues in its own group, only those of that group are now counted. The test is in `Order`.

A sixth reading found six silent differences, each with a test in `tests/torch/places_on_every_rank.py`.

- One more callback of a function on some ranks, say for logging, shifted its count. That hid a callback that had failed on the others, and (second) one that had been overtaken.
  A place now also holds the number of earlier callbacks of the function that were skipped, and the collective's number within its callback. So a callback that raises on some
  ranks before it has issued anything makes the next of its function a mismatch, even if it would have issued nothing.
- Every `functools.partial` counted as one function.
- A callback that failed before a group was made could not tell that group. Now a callback that is older than a group insists on its place there.
- A callback of an ended future ran at once, before the other collectives above its line had ended. It now takes a turn unless the group is idle.
- An input that needs a copy (gaps, `int8`, a list, a sparse tensor) was read at its line, before or after an earlier callback had written it. It is now read in its turn.
  A sparse sum pays a barrier for that. Nothing was timed.

**Callbacks are no longer counted.** Two silent cases were left: a race on a rank with one more callback of the function, and a callback that raises on
one rank while another issues its collective itself. Counts caused the first, and three of the earlier ones, so one rule replaced them (`torch/_place.py`).
Collectives that come from the same functions are issued in the order of the text or refused, and where the order of different functions is in doubt, ranks
compare the functions. For the second, the program's next collective after a failure must come from the same lines on all ranks. The tests are in
`places_on_every_rank.py` and `torch.Collectives`. The random programs now have spare callbacks, three groups, and futures that threads end. They give wrong
sums if the refusal is taken out, though the code with counts passed 399 of them.

That costs a walk of the stack and three more integers for each collective, which the noise of a busy machine hid. And it refuses some programs that ran before. In one, another thread
ends the futures of one function out of order. In another, a function goes on to issue after it has raised, on all ranks, before its first collective. On each rank
these look just like a race, or a failure, beside one more callback elsewhere.

**What we rejected,** by argument and without building it. One queue for all groups deadlocks ranks that use two groups in different orders, if one only logs
in a callback. Aborting at every exception would close both open cases below, but a logger that fails on one rank would end the job.

**Still open,** and shown by `torch.OpenBugs`. A callback raises on one rank before its collective, and another rank issues that itself, from the very line of the
first rank's next one, as in a loop. Every rank sees just what it would after a failed logger. Lines are not compared either if a collective has failed since the
callback was added, since it then most likely passes that error on. And a rank whose callback left out a collective may wait in another group for those that wait
for it, until the timeout. Seed 367 of the earlier random programs hung for a like reason: the rank never used that group again.

**What no comparison finds.** One rank's callback waits for the program's A and then issues B, while another rank, with no callback, issues B and then A.
The two are summed with each other. That program is wrong under any timing, since no order suits both ranks, and it is the same mistake as swapping two lines on
one rank. We tried comparing the program's own place like any other. That did not find it, because on both ranks the collective is the program's own next one, and we undid it.

With 2 ranks, the FP16 hook under `join`, post-local SGD, ZeRO and `hook_with_zero_step` gave the same weights as Gloo, bit for bit.
