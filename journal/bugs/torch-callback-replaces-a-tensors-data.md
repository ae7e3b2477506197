# A sum missed the data that an earlier callback gave its tensor

**Found by** an independent tester (a model), and [left open at first](torch-callback-moves-a-storage.md).

**Showed.** A callback ran `t.data = ...`, and the next line's `all_reduce` of `t` summed the old memory, with success. Gloo gives the same number.

**Cause.** A collective takes its memory at the call, and the callback, which counts as earlier, runs later.

**Fix.** The gate looks at the held calls' tensors before and after each callback. If one has changed its storage, offset or length in between, its call is refused, and the other ranks get a mismatch.
Reading for the same mistake found that a resized storage was noticed only if the library was given it. One that went through a copy crashed the rank, and is now checked too.

| Option | Outcome |
|---|---|
| Refuse any held call whose tensor has another storage at its turn | Not built. It would refuse the program's own `t.data = ...` after the call, which [must leave the call on the old memory](torch-held-call-reads-a-later-view.md). |
| Refuse only a change during a callback | Chosen. The program's own assignment is refused only if a callback runs at that moment. |
| Compare strides too | Not built. Another thread may be freeing them, and the program's own `t_()` would be refused now and then. |

**Left.** A callback's `t_()`, and any change that it makes before PyTorch has passed the tensor on, race with the call, as on Gloo.

**Test.** `Replacements` in `torch.Memory`. It replaces the marked `test_a_sum_takes_the_data_that_an_earlier_callback_has_given_its_tensor`.

**Cost.** Two looks at each held tensor for each callback, which was not timed. A blocking sum of one number on two ranks of a busy machine took 15.9, 16.7 and 15.8 us before, and 16.3, 16.2 and 16.6 us after, in turn. Each is the median of nine times 5,000 sums.
