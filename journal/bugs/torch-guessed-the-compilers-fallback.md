# A failed compilation took a place when it should not, and none when it should

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** Two faults of [an earlier fix](torch-rejected-function.md). A compiled function that raised after its sum failed the group, though the compiler had run it uncompiled and every rank made the sum.
And with `fullgraph` and `suppress_errors`, a rejected step took no place, so steps of 10 and 100 summed to 110.

**Cause.** We took `suppress_errors` to say whether the function is run uncompiled.

**Fix.** We follow the compiler's own rule: its catching frame is on the stack, breaks of the graph are no errors, and the error is soft or suppressed.

**Test.** Two more of `Rejections` in `torch.Graphs`.

**Cost.** None is known. Nothing was timed.
