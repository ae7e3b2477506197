# After a spawned rank's loss, probes never heard of a loss in the world

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A loop over `MPI_Iprobe` went on for ever.

**Cause.** The alarm sounds once, and the lookout had sounded it. The world's first loss was then no news.

**Fix.** Any loss after the first is a further one, whoever reports it.

**Test.** `test_a_probe_hears_of_a_loss_in_the_world_after_that_of_a_spawned_rank` in `mpi.RareLosses`.

**Cost.** A loss that both the world and a lookout report can be raised twice.
