# Thread-local data that was aligned to megabytes crashed our threads

**Showed.** A variation of the case of large thread-local data had 100 bytes, aligned to 4 MiB. A rank died of SIGSEGV in three jobs of six. 400 MiB without alignment was fine.

**Cause.** The stack had room for two alignments beside the data. The C library can spend more, as it aligns each offset, the total, its own part and their place in the stack.
That was inferred, not traced: how much is lost depends on the stack's address, which fits a crash that comes only sometimes.

**Fix.** Room for four. It is address space that is never touched.

**Test.** `Threads.RunHoweverThatDataIsAligned`, with 8 MiB.
