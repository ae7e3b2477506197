# `lc_free` in a forked child zeroed part of the child's file

**Showed.** A child that had closed its descriptors and opened files of its own found zeros in one after `lc_free`.

**Cause.** Freeing punched a hole through the number that the heap's descriptor had in the parent.

**Fix.** Pages are given back by address. A child's buffers are private memory, on which that call does nothing.

**Test.** `Fork.FreeingABufferInAChildSparesItsFiles`.

**Cost.** None.
