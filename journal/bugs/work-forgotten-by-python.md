# A Work that only C++ held never ended

**Showed.** Its wait hung once 64 newer ones were unclaimed, and DDP's `join(divide_by_initial_world_size=False)` raised an error.

**Cause.** PyTorch 1 drops the Python half of such an object. We kept only the latest 64, and only until they were first asked.

**Fix.** When Python lets go of one, it is kept if C++ still refers to it. No function tells that, so under version 1 the count of
references is read from the object.

**Test.** `Hooks` in `tests/torch/order_on_every_rank.py`.

**Cost.** It relies on the layout of version 1's objects.
