# A sparse tensor was seen with new indices and old values

**Found by** a whole `make test`, in which `torch.Surroundings` failed with "nnz from indices: 2, nnz from values: 1".

**Cause.** The end of an asynchronous sparse sum replaced its tensor's indices and values, one after the other, on the group's thread. The program's next `all_reduce` of that complex tensor was just making its real view.
An earlier callback that writes the tensor could do the same. The sum also wrote its tensor as that was at the end, so a `t_()` after the call transposed the result.

**Fix.** A sparse sum ends within its call. It already waited there for all ranks and all earlier turns, so only the values' way is added, and nothing new can deadlock.
`all_reduce` waits for the group's earlier turns before PyTorch looks at a sparse tensor. The code that traced a stale view back to its tensor is gone.

**Tests.** The two sparse ones of `Views` in `torch.Memory`. A loop of the two calls, up to 0.6 ms apart, gave the very error in its 351st round before the fix, and none in 1,500 after it.
The test that had failed then passed 100 times in a row, on three cores of a machine with a load of over 100.

**Cost.** The values of a sparse gradient no longer travel during the backward pass. Not timed.
