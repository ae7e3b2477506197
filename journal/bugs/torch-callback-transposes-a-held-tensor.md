# A callback's `t_()` changed which elements a later call paired

**Found by** a review (by a model) of [what an earlier fix had left](torch-callback-replaces-a-tensors-data.md).

**Showed.** A callback counts as earlier than the next line's collective. If it ran only after that line, the call still took the tensor's old strides, and succeeded.

**Cause.** The looks before and after a callback compared only the storage, offset and length.

**Fix.** They compare the strides too, and the call is refused. Kernels for `t_` and its like could tell the callback's change from the program's, but would miss `x.data = x.t()`.

**Test.** `test_or_other_strides` in `torch.Memory`.

**Cost.** The program's own `t_()` of a held call's tensor is refused if a callback runs at that moment, as its `x.data = y` already was.
