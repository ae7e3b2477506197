# Two more sparse sums did not reach their tensors

**Found by** an independent tester (a model) of the clients.

**Showed.** A complex sparse tensor stayed unsummed, with success, if an earlier callback or an open sum gave it new values. In inference mode, a sum of `s.detach()` left `s` as it was while the program held `s._values()`.

**Cause.** PyTorch makes a real view of a complex argument at the call, and new values part the two. And a tensor was taken to share its parts only if both had equally many holders.

**Fix.** A view that is made within one of PyTorch's collectives stands in for its base. The sum reads that base in its turn, and writes it. Parts count as shared if each has another holder.

**Test.** `test_a_complex_sparse_sum_takes_what_earlier_turns_leave` and `test_a_sparse_sum_reaches_a_tensor_whose_parts_the_program_holds`.

**Cost.** In the second case, the `_values()` that the program holds become the sum's.
