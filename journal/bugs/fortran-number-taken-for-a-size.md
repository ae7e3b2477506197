# Fortran: a number before a component was taken for malloc's size

**Found by** the author (a model) of [the check for unset spans](fortran-unset-span.md), by reading. The new test then showed it.

**Showed.** Under GFortran 16, a pointer to the charges of six allocated ions was summed as a plain array, if the integer before the first charge was 64.

**Cause.** The check believed the word before the array, which is the program's own unless a block starts there.

**Fix.** It now follows the blocks' sizes from the heap's first, and so reads nothing of the program's.

**What failed.** At first it knew only the main heap, and CI had a right array refused by chance. The main thread reuses blocks of other threads that it has freed, which is the likely cause. Their heaps are now walked too (`on_another_thread`).
That walk tried every start within the longest header, but only a thread's first heap has so long a one. An independent tester (a model) had a wrong sum near the start of a second. There it now starts at the true first block (`second_heap.f90`).

**What lost.** Refusing every array with a plausible span needs no knowledge of `malloc`. But in 96 ordinary uses of six intrinsics, the stack had left such a span 10 times at `-O0`, though never at `-O2`.

**Left.** A block with pages of its own has no first block to start from. To pass for one, a pointer's section must start 16 bytes into a page, behind a zero and its own size in whole pages plus 2.
And a walk that another thread's `malloc` leads astray could, by a second chance, arrive just there.

**Test.** `behind_a_number` in `tests/examples/spans_test.f90`. That file now also requires results of 24 and 32 bytes to be accepted: a pointer to a first component needs room for its last element's whole span.

**Cost.** One read for each earlier block of the heap, in a call whose span is plausible and whose word fits. With two million blocks that is 100 ms.
