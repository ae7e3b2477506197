# A program that writes into its own open input from `lc_alloc` changes the sum (open)

**Found by** a developer (a model), while [ordering the buffers of open requests](buffers-of-open-requests.md).

**Showed.** Every rank succeeds, with one and the same sum, of the new values.

**Cause.** The node reads such an input where it lies, which is all that `lc_alloc` is for. The manual has always said that a buffer belongs to the library until its request ends, as MPI does. No call of ours writes there: those are ordered or refused.

**Tried.** Nonblocking sums staged a library buffer as they do a private one. That is two lines. With 24 ranks on 4 nodes and `one-late`, three runs each in turn on a busy host, the job used 14% more processor time. In the one quiet pair, the mean step went from 5,851 to 6,702 us.

**Not kept.** It takes the documented saving from every right program, and helps none of them. A checksum cannot stand in for the copy: other ranks read at any time before the commit, while the writer need not be in the library.

**Test.** `test_a_write_into_a_library_buffer_in_flight_spoils_no_sum` is expected to fail.

**Cost.** None, since the product is unchanged.
