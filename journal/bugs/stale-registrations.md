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

**Cost.** 1.7 MB of memory and a descriptor in each process that uses libfabric on a machine with cards. A libfabric whose providers are
separate files, such as Intel MPI's, no longer offers us any there. What our own registry forgets is now really registered again; that was not
timed, since we have only an emulated card.
