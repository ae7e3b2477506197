# A collective on an open one's output read the old values

**Found by** an independent tester (a model) of the clients.

**Showed.** `broadcast(t, 1, async_op=True)` and then `all_reduce(t)` gave 4 for a contiguous tensor, and 3 for one in `channels_last`. So it was for `int16`, products and short lists. Gloo races for every tensor.

**Cause.** The library keeps the order of issue among its buffers. But the back end copied the second input at the issue, and wrote the first output at its end.

**Fix.** Each collective notes the memory that its copies and the library use (`torch/native/footprint.hpp`). The gate holds one that conflicts with an open one until that has ended, as it does behind a callback.
Slices of one tensor are told apart by the common divisor of their strides, so they are not held.

**What lost.** To make the caller wait is shorter, but an asynchronous call would block, and could deadlock. Only a `reduce_scatter` of an open call's output does so, since its input is the program's again when it returns.

**What failed.** At first any `reduce_scatter` that was held blocked, and only the outermost stride told slices apart. A tester (a model) of the fix deadlocked a right program with the two halves of a last axis. One that is held now copies its input at once, if nothing earlier writes that.
The same tester found that calls which are brought forward for another group's callback were still issued all at once. They now stop at a conflict too.

**Left.** Slices with gaps on two levels can still be taken for overlapping. Two groups have no order between them, and neither has a message with a collective. PyTorch itself copies the input of a functional collective at its line. The manual says to wait.

**Test.** `Chains` in `torch.Surroundings` plays every pair of six calls in three layouts, also behind a callback.

**Cost.** While a collective with copies is open, each new one is compared with all that are open. One that is held is not made if the program exits without a wait. With two ranks beside other load, a sum of 4 bytes took 17 to 19 us before and 20 to 42 after, and each of 10,000 open sums of `int16` 37 to 42 us and 41 to 66.
