# The emulated machine hung, and was waited for

**Showed.** `rdma.Collectives` once never finished, with an empty console. Making the guest's kernel rewrite its own code a hundred times, while its
processors were busy, hung the machine in 2 tries of 2.

**Cause.** With a thread for each processor, QEMU 7.2 can keep a translation of kernel code that holds a passing breakpoint. Every boot patches
such code. That this was also the hung boot is an inference. `scripts/rdma-guest` waited its whole 900 s for any hang.

**Fix.** One thread plays all processors. A machine that has not booted in 150 s is ended with a message, and is not tried again.

**Test.** `rdma.Machine`.

**Cost.** The guest's processors now take turns, so a race that needs two of them at the same instant is rarer there. The 13 machines of
`ctest -L rdma` took 84 s side by side. Their tests, limits and seeds are as before.
