# A completed work had no value

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** In up to 1.5% of calls, `get_future().value()` failed after `is_completed()`.

**Cause.** The handle is finished just before its future.

**Fix.** `is_completed` asks the future.

**Test.** `Results` in `torch.Surroundings`.

**Cost.** None is known. Nothing was timed.
