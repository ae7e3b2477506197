# A long input held up the error, and its rank was called late

**Found by** independent testers (models) of the limits and of plain use.

**Showed.** A kill during `lc_save` was reported after 2.8 s with 32 parts of 64 MiB on a core, and after 12 s with one of 8 GiB. By reading, the same held for `lc_sum_terms` and for a queued halo, and the deadline blamed a rank that was copying.

**Cause.** The whole input was copied or summed before the call was posted.

**Fix.** Every copy, sum and checksum of a whole input goes by pieces of 4 MiB, and ends at a failure. The rank counts as arrived meanwhile. The two cases now take 0.18 s and 0.01 s.

A second tester then found that freeing a copy of 16 GiB held the error up for 1.5 s more. A failed call now leaves that to the next.

**Test.** `runtime.slow_inputs`, which failed before for all three calls, and for the deadline.

**Left.** Copies that a binding makes first, as of an array that is not contiguous, are not cut short. A save that succeeds still frees the last checkpoint before it returns.
