# A callback ran under the program's autocast

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** The callback of `collect_all` over two groups computed in `bfloat16` on some ranks and steps.

**Cause.** It has no turn in either group, so it runs on the thread that ends the last future. A thread in a later blocking call helped to end earlier turns.

**Fix.** A waiting thread ends only collectives whose future nobody has asked for. That keeps every mode of the thread away from callbacks, and from those in C++ too.

**Cost.** None where no future is used. A first fix left every asynchronous call to the group's thread, which took a sum of one number
and its wait from 12-19 us to 87, on two ranks of a busy machine. It is 17 us now.

**Test.** `Callbacks` in `torch.Surroundings`.
