# A PyTorch collective returned before an earlier one's output was written

**Showed.** After an asynchronous `all_gather` of small tensors and a `barrier`, the outputs could still be old.

**Cause.** Whoever waited for a collective ended it, while the copies of earlier ones were left to the group's thread.

**Fix.** Only that thread ends collectives, in order.

**Test.** `Order` in `tests/torch/order_on_every_rank.py`.

**Cost.** With 4 ranks, a blocking allreduce of one float went from 80-101 to 87-116 us on one node, and from 107-131 to 133-169 us on two
emulated ones.
