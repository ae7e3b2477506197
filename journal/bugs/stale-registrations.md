# libfabric's cache sent old pages, and blinded UCX

**Showed.** Over verbs with tcmalloc, a second communicator returned `LC_OK` with wrong sums. With any allocator, UCX was no longer told of
`munmap` after `lc_init`, and all that we registered was open to remote reads and writes.

**Cause.** The verbs provider keeps registrations after they are closed, with every right. It hears of unmapped memory by patching the C
library, over UCX's patch, and tcmalloc does not go through that code. Apart from the cache, rxm opens whatever may be sent to remote reads.

**Fix.** The cache is off. It can be turned off only for a whole libfabric, before its first use, so on a machine with cards we load a copy of
our own ([`private_copy.hpp`](../../src/net/fabric/private_copy.hpp)). Our settings for rxm then no longer reach the program's MPI either, and
hold even if that starts first. Memory is registered with only the rights that it needs.

We read the source of libfabric for other ways, and tried none of them. Its private flag for bypassing the cache still patches `munmap` and
grants every right. Importing a monitor that refuses to start turns the cache off for the program's later domains too.

**Test.** `rdma.Registrations`, with the program starting libfabric before and after us. Without the fix, both orders gave wrong sums.

**What failed.** A second reading found three faults in the first form of this fix.

- rxm reads its limit for packets as each endpoint opens, not at its start. A low `FI_OFI_RXM_SAR_LIMIT` or `FI_OFI_RXM_BUFFER_SIZE`, set for the
  program's MPI, made it fetch packets by the remote reads that we no longer allow, and a healthy rank was blamed. `rdma.Registrations` tries that now.
- The copy was loaded as `/proc/self/fd/N`. gdb then hung as it attached, and `lc_init` failed in a program that had once loaded a library by the
  same path (`net.PrivateCopy.*`).
- `setenv` frees the list of variables. Beside two threads that only called `getenv`, 8 jobs of 12 crashed in `lc_init`, and 1 of 12 before the fix.
  We now leave the old list alone, and none of 30 did (`net.TemporaryVariable.*`). Another thread can still see our settings while they last.

Open MPI over libfabric's verbs gave right sums beside ours, in both orders of starting.

**Cost.** 1.7 MB of memory and a descriptor in each process that uses libfabric on a machine with cards. A libfabric whose providers are
separate files, such as Intel MPI's, offered us none there, [until those were copied too](providers-in-files-not-found.md). What our own registry forgets is now really registered again; that was not
timed, since we have only an emulated card.
