# Fortran: the check of a span read another thread's memory

**Found by** a reader (a model) of [the walk of malloc's heaps](fortran-number-taken-for-a-size.md), who then showed it.

**Showed.** Under GFortran 16, a rank summed a long result of `cshift` while another thread allocated and freed a long array. It died of SIGSEGV in 2 runs of 10. If that array held a number that looked like a heap's size, the call was refused.

**Cause.** To see whether an array lies in a thread's heap, the check looks at the multiple of 64 MiB below it. That can be anybody's mapping. It asked whether that was readable, and read it afterwards.

**Fix.** The kernel copies those words, through a pipe, or by `process_vm_readv` if no descriptors are left: a tester (a model) of the fix had a right array refused then. They must also hold an arena's address and an earlier heap's, and not only a size. Whatever else the check reads lies in the array's own page, or in its heap below it, and stays mapped.

**The rest of the review.**

| Question | Trial | Outcome |
|---|---|---|
| Does the test still fail by chance? | `spans_test.f90`, 800 jobs beside other load | none failed |
| Can other threads' `malloc`s mislead the walk? | two of them in the caller's arena | 1 refusal in 168,000. The walk now pauses between six tries, for 62 ms in all: none in 250,000. |
| Is a wrong span trusted? | 25 expressions, passed in 9 ways, on a stack filled with 16, at three levels of optimisation | all were right. Without the check, 4 were wrong at `-O2`. |

**What lost.** To delete the walk, and refuse every plausible span on the heap, would be safe and short. But it refuses one ordinary use in ten at `-O0`, by chance.

**Left.** With `glibc.malloc.hugetlb=2` the heaps lie elsewhere, so such an array is refused, as with another `malloc`. An independent tester (a model) of the clients found that.

**Test.** `tests/examples/beside_a_thread.f90`. It failed in 10 runs of 10 before. `no_descriptors.f90` has the other case.

**Cost.** Five system calls instead of two, for an array with a plausible span outside the main heap. A pointer that is refused can take 62 ms longer.
