# A collective that outlived a profile wrote into other tensors

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** Two words of an unrelated tensor changed in about 8 rounds of 10, or the rank crashed. Gloo does the same.

**Cause.** PyTorch's handle opens a record in the profile's memory, and closes it when the collective ends. By then the profile may be freed.

**Fix.** The record is closed as the call returns. The Gloo group behind `send` and `recv` makes none; the dispatcher's own records of those remain.

**Cost.** A profile no longer shows how long an asynchronous collective was in flight.

**Test.** `Profiler` in `torch.Surroundings`.
