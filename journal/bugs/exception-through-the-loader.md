# `lc_init` aborted when memory was short

**How it showed.** With every `malloc` failing from the third of `lc_init` on, the rank died of SIGABRT: "libgcc_s.so.1 must be installed for unwinding to work". 9f900ffe brought this, so no release had it. CI had passed.

**Cause.** To know an MPI program, `lc_init` lists the loaded objects. The callback of `dl_iterate_phdr` grew a vector. To pass its exception on, glibc must first open libgcc, which needs memory.

**Fix.** The callback stops at the vector's capacity, and the caller grows it and starts again.

**Test.** `LoadedObjects.AreAllListedOrTheLackOfMemoryIsThrown` aborted with that message before the fix.
