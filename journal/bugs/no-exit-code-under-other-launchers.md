# Under other launchers, a recording that is cut short gives no exit code

**Found by** a developer (a model), as what was left of [the launcher's lost output](launcher-loses-output.md).

It stayed open for a time, after [an attempt that was undone](launcher-loses-output.md). This is why no better timing of that attempt can work.

`mpirun` and its like take no word from a rank but its exit code, and answer a failure by killing all other ranks. So a rank may fail only once no other has results left to save.

Take a job in which rank 1's recording fills the disk. In one run, rank 0 ends with its program. In another, it is a script that then copies the results off the node.
No code of ours is left in rank 0 by then, and it may be on another machine, so rank 1 sees the same in both runs, however long it waits. If it fails in the first, it destroys the results in the second.

So it says on standard error that the file is cut short, and leaves the code alone. The rows that were written stay usable. `latecomer run` has a channel of its own, and gives 1.

## The fix: an end mark, and an error that the program may act on

**Showed.** A reviewer (a model) found the worse half: `latecomer sim` played such a recording, 43 of 300 steps, without a word and with code 0.

**A wrong guess.** The argument above is about the exit code, and we took it for one about the whole bug. The file itself can say that it is whole, and the program knows when it may fail.

**Fix.** `trace.toml` has `version = 3`, and each file of that version ends with the row `0,end,0`. The spool writes it after the last text, at the last free or in `exit`, and never after a failed write or a refused text.
Without it the recording still opens, and `no_hours` says that it is cut short. That key already reaches every reader, the report page and every workload that is made of the recording, so no other format has changed.
The free that leaves the job returns `LC_ERR_RESOURCE`, after its barrier, so no other rank fails.

**Options that lost** (reasoned).

| Option | Why not |
|---|---|
| Refuse a recording without the mark | One that a crash has cut is often the one that is wanted. |
| Write the mark only at the last free | A program that exits with a communicator open has written all its rows, and would be called cut. |
| Return the error under `latecomer run` too | A program that exits on it would be restarted, or would end the ranks that are saving results. That launcher already exits with 1. |
| Raise it in Python, or fail `MPI_Finalize` | Both end a rank unasked, which is the attempt that was undone. |
| Report it from the free of a failed communicator | That comes in the middle of a run, after a rejoin. The error waits for the world that ends well. |

**Tests.** `report.CutRecordings`, with recordings that c2d6a585 and 90f3ae10 made, and `Spool.EndsWithItsMarkUnlessItHasRefusedAText`.

**Cost.** A cut recording gives no hours. One of an earlier version cannot show that it is cut.
