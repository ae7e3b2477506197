# DDP's built-in FP16 hook failed an assertion

**Showed.** `_register_builtin_comm_hook(FP16_COMPRESS)` made `backward()` raise.

**Cause.** The hook demands a future that holds a C++ list of tensors, and one made in Python holds a Python object.

**Fix.** On our groups, that method of DDP registers PyTorch's Python form of the same hook.

**Test.** `test_the_built_in_ones` in `tests/torch/order_on_every_rank.py`.

**Cost.** Calling `dist._register_builtin_comm_hook` on the reducer itself still fails.
