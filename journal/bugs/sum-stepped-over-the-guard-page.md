# A sum stepped over the guard page of a small stack

**Found by** a cold review (by a model), and shown by an independent tester (a model) of the core.

**Showed.** On a stack of 16 to 40 KiB, a sum overwrote the vector below that stack, with `LC_OK`.

**Cause.** One frame held 32 KiB, and the build did not probe the stack.

**Fix.** That memory is one of eight static rooms, or else from the heap. The build has `-fstack-clash-protection`, and the manual asks for 64 KiB.

**Test.** `runtime.small_stack` measures that sums use less than 32 KiB.

**Cost,** not timed. One atomic exchange for each sum of more than seven elements.
