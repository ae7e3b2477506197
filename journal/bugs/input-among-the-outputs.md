# PyTorch's collectives overwrote inputs that were also outputs

**Showed.** From 64 KiB a block, `all_gather` and `reduce_scatter` were wrong if the input was in the list of outputs, or the reverse.

**Cause.** They are a call for each rank, and one call's output was a later one's input.

**Fix.** Every collective first says what it writes. A tensor that overlaps any of that goes through a copy, unless the library's call is in
place.

**Test.** `Overlaps` in `tests/torch/order_on_every_rank.py`.

**Cost.** That copy.
