# A callback ran under the program's autocast

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** The callback of `collect_all` over two groups computed in `bfloat16` on some ranks and steps.

**Cause.** It has no turn in either group, so it runs on the thread that ends the last future. A thread in a later blocking call helped to end earlier turns.

**Fix.** A waiting thread ends only blocking calls, which have no future yet. That keeps every mode of the thread away from callbacks, and from those in C++ too.

**Cost.** The wait for an asynchronous call always involves the group's thread.

**Test.** `Callbacks` in `torch.Surroundings`.
