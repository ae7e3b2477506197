# Different calls of PyTorch's succeeded against each other

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** `all_reduce` against `all_reduce_coalesced`, `broadcast` against a long `all_gather`, and three more pairs.

**Cause.** The library compares only its own calls, and one collective's may be the first of another's.

**Fix.** The words that the ranks compare beside each collective now hold its kind and its number of calls, and a label says which call it is for. Forms that mean the same, such as `all_gather` and `all_gather_single`, are one kind,
since one rank may be compiled and another not. The rank with fewer calls aborts the group, and the other reports that as the mismatch.

[Complex and real tensors](torch-complex-matched-reals.md) were told apart later.

**Cost.** Nine words instead of seven.

**Test.** `Kinds` in `torch.Surroundings`.
