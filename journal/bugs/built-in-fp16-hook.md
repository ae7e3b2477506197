# DDP's built-in FP16 hook failed an assertion

**Showed.** `_register_builtin_comm_hook(FP16_COMPRESS)` made `backward()` raise.

**Cause.** The hook demands a future that holds a C++ list of tensors, and one made in Python holds a Python object.

**Fix.** On our groups, `dist._register_builtin_comm_hook`, which DDP's method calls, registers PyTorch's Python form of the same hook.

**Test.** `test_the_built_in_ones` in `tests/torch/order_on_every_rank.py`, and `test_the_cpp_fp16_hook_can_be_given_to_the_reducer_itself`.

**Cost.** The reducer's constructor is wrapped, to learn its group.
