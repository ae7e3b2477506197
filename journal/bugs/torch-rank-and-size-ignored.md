# `rank` and `world_size` were ignored

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** Under `latecomer run` without `MASTER_ADDR`, two forked workers that asked for a world of two were each a job of one, and summed alone.

**Cause.** Our handler of `env://` never read the numbers in its URL.

**Fix.** Numbers that are not the launcher's are refused, before any wait. PyTorch itself refuses such a program too, for want of a store.

**Test.** `torch.Store`.

**Cost.** None is known. Nothing was timed.
