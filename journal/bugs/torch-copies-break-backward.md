# A `recv` broke the backward pass

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** Autograd refused a buffer whose other row had been received, or summed through a copy.

**Cause.** Our copies raised the tensor's version, which Gloo's writes do not.

**Fix.** They write through `variable_data()`.

**Test.** `Results` in `torch.Surroundings`.

**Cost.** None is known. Nothing was timed.
