# A program that writes into its own open input from `lc_alloc` changes the sum

**Found by** a developer (a model), while [ordering the buffers of open requests](buffers-of-open-requests.md).

**Showed.** Every rank succeeds, with one and the same sum, of the new values.

**Cause.** The node reads such an input where it lies, which is all that `lc_alloc` is for. The manual has always said that a buffer belongs to the library until its request ends, as MPI does. No call of ours writes there: those are ordered or refused.

**Tried.** Nonblocking sums staged a library buffer as they do a private one. That is two lines. With 24 ranks on 4 nodes and `one-late`, three runs each in turn on a busy host, the job used 14% more processor time. In the one quiet pair, the mean step went from 5,851 to 6,702 us.

**Not kept.** It takes the documented saving from every right program, and helps none of them. A checksum cannot stand in for the copy: other ranks read at any time before the commit, while the writer need not be in the library.

**A rule of use.** MPI forbids that write too, and plain Open MPI also sums the new value. So it stands at the end of the guide, and its marked test is gone. Detection by `mprotect` of whole pages took 135 us a call for 4 MiB, which would suit only a checking mode.

**Cost.** None, since the product is unchanged.
