# An unreadable buffer at a remembered address crashed the rank

**Found by** CI, by chance.

**Showed.** `runtime.one_node` once crashed on its mock of a GPU's memory, which had been mapped where a freed buffer began. c2d6a585 has the same bug.

**Cause.** `require_host_memory` asked the kernel about an address once, and remembered 1,024 that had passed. Nothing told it of `munmap` or `mprotect`.

**Fix.** Nothing is remembered. The kernel is asked in every call, except where no driver maps a device: the calling thread's stack, and the program's variables with malloc's main heap.
An output that starts in its input's page is not asked about again.

**Options.** Real ns for a blocking 8-byte sum on one node, each answer checked: the best, median and worst of runs that were taken in turn. A run is the median of 101 batches of 1,000.
The virtual machine was busy, and runs of one build differ by a factor of two.

| | buffers | 1 rank, 5 runs | 2 ranks, 9 runs | one check alone, 3 runs |
|---|---|---|---|---|
| Remembering, as before | stack | 355, 499, 530 | 470, 595, 936 | 2.8 to 3.3 |
| Always asking | stack | 651, 907, 1,037 | 733, 952, 1,343 | |
| **Asking only outside the stack and heap** | stack | 353, 373, 514 | 548, 776, 913 | 2.6 to 2.7 |
| | heap | 355, 372, 522 | 561, 775, 925 | 3.5 to 4.4 |
| | two pages from `mmap` | 677, 707, 922 | 973, 1,111, 1,334 | 143 to 147 |

Catching the SIGSEGV would cost nothing, but a library must not take a program's signals.

**Cost.** A buffer elsewhere pays 0.15 to 0.2 us in each call. Those are long arrays, library buffers, other threads' heaps, and other allocators'. Library buffers got no exception, since only long ones gain anything.
A program that makes a page of its own stack, variables or main heap unreadable, and passes that, now always crashes, as it would in `memcpy`. Before, it did only at a remembered address.

**Test.** `test_an_unreadable_buffer_at_an_earlier_ones_address_is_refused`. A throwaway did the same from a second thread, at an address of 8 GiB, without PIE, as the loader's argument,
with an unlimited stack, and under `setarch -L` and `-R`. No GPU was tried.
