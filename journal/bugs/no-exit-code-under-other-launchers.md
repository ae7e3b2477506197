# Under other launchers, a recording that is cut short gives no exit code

**Found by** a developer (a model), as what was left of [the launcher's lost output](launcher-loses-output.md).

It is still open, after [an attempt that was undone](launcher-loses-output.md). This is why no better timing of that attempt can work.

`mpirun` and its like take no word from a rank but its exit code, and answer a failure by killing all other ranks. So a rank may fail only once no other has results left to save.

Take a job in which rank 1's recording fills the disk. In one run, rank 0 ends with its program. In another, it is a script that then copies the results off the node.
No code of ours is left in rank 0 by then, and it may be on another machine, so rank 1 sees the same in both runs, however long it waits. If it fails in the first, it destroys the results in the second.

So it says on standard error that the file is cut short, and leaves the code alone. The rows that were written stay usable. `latecomer run` has a channel of its own, and gives 1.

**Test.** `launch.ExitCodeOpenBugs` stays marked.

**Cost.** None, since the product is unchanged.
