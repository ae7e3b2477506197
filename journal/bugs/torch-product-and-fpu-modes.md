# A product's bits differed between ranks

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** After `torch.set_flush_denormal(True)`, in 774 asynchronous calls of 2,000.

**Cause.** Whichever thread ended the call multiplied, in its own modes. A long tensor was also shared out to OpenMP's threads, which have theirs.

**Fix.** The product is made in the default modes, and in pieces that PyTorch keeps on one thread. A sparse tensor's repeated entries are added in the default modes too.

**It is still rounded at each factor.** No accumulator of fixed width holds an exact product, as one does a sum: that of *n* doubles has up to 53 *n* bits. Long integers after the gather would do,
but would change the bits that the manual promises, those of multiplying in the order of the ranks. That was not built.

**Cost.** A long product uses one core.

**Test.** `Results` in `torch.Surroundings`.
