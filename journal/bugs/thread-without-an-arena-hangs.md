# A rank with just room for a new thread's stack hung the job

**Found by** an independent tester (a model) of the promises under faults, by chance in 2 of 571 jobs under `ulimit -d`.

**Showed.** A fresh thread retried an allocation for ever, with a mutex held, while heartbeats went on. 0bf2be43 has it too.

**Cause.** That thread could get no arena from `malloc`, and so asks the kernel for each allocation. Our reserve was freed into the main arena, where it never reached that thread.

**Fix.** A second reserve is mapped, and goes back to the kernel part by part.

**Test.** `MemoryReserve.ReachesAThreadWithoutAnArena`.

**Cost.** 1 MiB of address space, which is never touched.
