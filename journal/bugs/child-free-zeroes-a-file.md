# `lc_free` in a forked child zeroed part of the child's file

**Showed.** A child that had closed its descriptors and opened files of its own found zeros in one after `lc_free`.

**Cause.** Freeing punched a hole through the number that the heap's descriptor had in the parent.

**Fix.** Freeing no longer touches the file: [the pages are kept](mpi-sends-stale-pages.md).

**Test.** `Fork.FreeingABufferInAChildSparesItsFiles`.

**Cost.** None.
