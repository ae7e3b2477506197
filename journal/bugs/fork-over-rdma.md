# A `fork` can harm a job over an RDMA card on an older kernel (open)

**Showed.** Only by reading libfabric's sources, which a model did. Before Linux 5.13 with rdma-core 35, a fork takes pinned private pages from the card, and EFA's provider aborts the parent.

**Not fixed.** The providers' own switches call `ibv_fork_init`. By its manual that must come before any memory is registered, which an MPI beside us may have done, and it keeps registered pages out of the child.
We have no such kernel or card to try it on, and an untried switch could break starts that work. The manual now states what a fork needs.

**Cost.** None, since the product is unchanged.
