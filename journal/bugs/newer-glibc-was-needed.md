# The build needed glibc 2.34, and containers 2.36

**Showed.** A reader (a model) compared the code with glibc's sources.

**Cause.** We used `gettid`, `getdents64`, `closefrom`, `sigabbrev_np` and `strerrordesc_np`. And a control buffer lacked the padding that the older `CMSG_NXTHDR` asks for, so a descriptor sent between containers was not seen.

**Fix.** The first three are system calls in `base/system_calls.hpp`, and the others are replaced. The buffer is padded, and a second descriptor that then fits is closed. CMake refuses a glibc before 2.28, in words.

**Test.** `packaging.OldGlibc` reads the symbols that we import. A build with conda-forge's sysroot of 2.28 was tried by hand, with ranks in two process namespaces. It ran on this machine's newer glibc.

**Cost.** None.
