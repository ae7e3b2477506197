# `monitored_barrier` gave up after 30 s, or took an `irecv`'s message

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** A rank that was 36 s late failed a barrier of ten minutes. With an open `irecv`, a rank that had come was blamed.

**Cause.** It was Gloo's, which waits for as long as it had to connect, and takes its tags from a count of collectives that never sees ours.

**Fix.** It is made of our own transfers, with the tag 0x7a7ec0de. The other ranks wait for the longer of its timeout and the group's.

**Test.** `MonitoredBarrier` in `torch.Surroundings`.

**Cost.** One tag is no longer free for programs.
