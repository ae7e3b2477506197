# A failed `lc_init` left the other ranks in the caller's allgather

**Showed.** In [the shortage sweep](../../tests/shortage/README.md). With `lc_config.allgather`, as under MPI and PyTorch, one rank's allocation
failed and it returned its error. The others waited in the allgather, which need have no time limit.

**Cause.** Only a launcher's or a rendezvous's connection told the others that a rank had left.

**Fix.** The exchange is made first, with room for a round, and a rank that leaves it early takes part in one more round, to say so. Each slot
says whether its round is the last, so all ranks call the allgather equally often. The library sets its reserve of memory aside when it is loaded.

**Test.** The story `allgather` of `shortage.every_site`.

**Cost.** A slot has two more bytes. A rank whose `lc_init` fails may wait for the others to call theirs. Loading the library takes 2 MiB of address
space, which the first communicator took before. A rank that cannot get 218 bytes for each rank of the job, for a second and with the reserve, still cannot tell the others.
