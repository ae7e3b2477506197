# After a rejoin, a rank that lacked a core was taken for dead

**Found by** a developer (a model), after the largest run.

**Showed.** Among 8,192 ranks, a cut just after a rejoin [blamed 47 healthy ones](../the-largest-run.md). This bug fits that, but we did not play that run again.

**Cause.** A rank whose watchdog has no core is vouched for by its neighbours, who ask the kernel. They keep open the status file of the first thread that has the watchdog's name.
After a rejoin a process has two such threads, and the first ends when the old communicator is freed. Its file then cannot be read, which counted as a kill.
So a neighbour that had asked in between gave that rank no more proxy heartbeats, and no excuse in a roll call. That lasted until it had asked about nine ranks, which may be never. c2d6a585 has the same code.

**A wrong guess.** We had suspected that unmapping held up the watchdogs. With 131 ranks on a core, and a cut during a free of 3 to 4.5 s, we sampled them about every 50 ms.
None was blocked in the kernel, also with an allocator that was set to map and unmap all the time, and only the cut node was blamed. Those two jobs had one watchdog a process.

**Fix.** If that thread has ended and its process has not, the neighbour looks for another of the name. Without one, the process still counts as gone.

**Tests.** `faults.a_starved_rank_keeps_its_proxy_after_freeing_an_older_world`, in which the old code evicts the rank, and `ProcessState.AnotherThreadOfTheNameTakesThePlaceOfOneThatEnds`.

**Cost.** None is known. Nothing was timed.
