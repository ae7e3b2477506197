# Which checkpoint is the newest

## The problem

Every save and restore took a number above any that its ranks knew, and the highest won. Such numbers can be compared only if any two sets of ranks that take one share a rank that remembers. Nothing ensured that.
Lines, branches, forebears, generations and blame [each patched one exception](checkpoints-in-memory.md). After seven patches, independent testers (models) still got an older checkpoint with `LC_OK` in two ways, and none after a confirmed save in three.

Two facts were behind all of them. **A restart destroyed knowledge along with the copies,** so the survivors had to guess what the dead could have done. And **a rank that was left out was never told** what had been saved in its name.

## The rule

[`marks.hpp`](../src/bootstrap/marks.hpp) has it, for ranks and launchers alike.

1. A call passes two barriers. After the first, all hold their copies, and each rank makes a *mark*. After the second it succeeds, and erases.
   So a confirmed save is marked at every member, and a marked one was whole. Nothing needs to be refuted.
2. A mark outlasts the process, in a file that the launcher hands on. It stands for the members, and for a save also for the places that shrinks have left out.
3. Each rejoin pools all marks, and gives each rank those that stand for its place.
4. One mark follows another only if a rank has made both, or they stand for one place and a rejoin lies between them. A restore gives the checkpoint that follows all others which stand for its places.

Only two things can then hide a mark, and each gives an error that changes nothing:

- Replaced machines could have had a communicator to themselves. The rejoin then makes a mark without a checkpoint, which lasts until a save follows it. A shrink needs a majority where machines are replaced, so it takes a split, and every rank notes the 16 smallest, and the size of the next.
- Since the last rejoin, a communicator has failed whose other ranks could have shrunk it and saved ([`strays.hpp`](../src/runtime/checkpoints/strays.hpp)).

## What else was considered

Only the rule above was built. The others fell to a history on paper, or in the model.

| Option | Why not |
|---|---|
| Only a quorum of the job may save | Halves, replicas and workers must go on saving. |
| Order by the launchers' generation, then by number | It mends one find. Two replicas would be ordered by chance, and a restarted rank would still know nothing. |
| One number for each place, merged by the maximum | After the halves of a world have saved, the merge gives one half's checkpoint to both. |
| The launchers pool the marks, since they have them | What a host has heard may be a tenth of a second old, and a rank can shrink and save in that time. A round among the ranks is never stale. |
| Keep one barrier, and refute unsealed attempts | Knowledge is then not monotonic: whoever passes a mark on must also pass on what refutes it. |
| A restore makes no mark of its own | A checkpoint could not be moved to another split, and a failed save could outrank the one that was restored and copied anew. |
| Any follower supersedes a mark, so that order is transitive | A failed save can link a confirmed one to a restore that knew of neither. The model shows an old checkpoint (`BUG_ANY_FOLLOWER_WILL_DO`). |
| A restore stands for the left-out too | It then outranks their own split's save, of which it knew nothing (`BUG_A_RESTORE_STANDS_FOR_THE_LEFT_OUT`). |
| A file of marks for each rank | Built first. One more descriptor a rank failed `Restarts.TethersTakeNoDescriptorsThatTheHostNeeds`, so they are in the file of stages. |

## How it was checked

**[The model](../models/marks.pml)** has four places, calls that are cut short, shrinks, splits, restarts and replacements, and asks every communicator after every step. It holds with four calls and two rejoins on halves (2.4 million states), and with three calls and one rejoin on nine sets (3.4 million), of which CI searches only two calls. All 13 planted bugs show.
It leaves out parts, the launcher's decision, and how a rank learns that it has been left out.

It refuted one guess: that a job without splits which loses no memory always restores. A save is cut short with one mark. One half shrinks and restores the forerunner, and after a rejoin the other half restores that save. Neither then follows the other, and the error lasts until the next save.

**[Histories on real processes](../tests/checkpoints/histories_test.py)** are played one call at a time, so a seed gives the same history on any machine. The test keeps its own books. An *error of caution* is one though the newest confirmed checkpoint was whole among the ranks.
Seeds 100 to 131 had 60 moves each, with up to all ranks lost at once, and half of them a machine for each rank:

| | Restores | Older than owed, with `LC_OK` | Errors of caution |
|---|---|---|---|
| The old rule | 846 | 45 | 47 |
| The new one, as first landed | 846 | 0 | 39 |
| The new one | 846 | 0 | 10 |

Two things made the last difference. A rank that was blamed no longer doubts if a survivor restores with it. And a rejoin asks whether a split lay wholly on the replaced machines, where it had asked only whether one was so small.
With the first version, a second reading found a wrong restore that no seed had: any healthy communicator excused its ranks from being strays, so the rows of a grid hid from a column that the world had gone on. Only a shrink does so now.

The tester's own load, with pauses, cuts and losses of power at random times, passed 12 seeds of 30 s: 10,600 saves and 800 restores.

An independent tester (a model) of the first version found those two as well, and these:

- Survivors that freed the failed world just after others had begun to shrink it forgot those, and restored an older checkpoint. A successor that ends unused now leaves its ranks as strays.
- Replicas that all freed the world after one kill could never restore again. A survivor that has given a communicator up now doubts only once a peer has asked it about the shrunken one.
- Helpers' stale copies on every machine held a spare up. The launcher had asked whether their holders would be parted. It now asks whether the absent could make the checkpoint whole at all.
- A failed world that nobody shrank excused the strays of every other communicator. With the asking, that excuse could be deleted.
- A replica that restored just after a kill raced the verdict on the world, and doubted in one run of twenty. The ranks now ask each other again until that has come.
- A world from the caller's allgather kept no marks through a restart of all ranks.
- A restore on one node struck its places off the save's mark, and went with that machine, so they were told that nothing was saved. Such a restore strikes nothing off, and a rejoin gives a mark to all who made it.

## What cannot be known

- Ranks that are cut off from the rest cannot tell that from silence until their watchdog does. A restore on their split in that time may miss a save of the rest, if that has shrunk sooner. After a pause it cannot, since a resumed rank reads its alarms first.
- Survivors that are cut off after the verdict, before anybody shrinks, are never asked. Their split's restore then misses what the rest save. To doubt unless they hear the rest was the first version, which failed replicas after a single kill. It would take a probe of the other survivors, whom nothing watches by then.
- A split that was blamed, or has no verdict, never learns what the rest do. A save of its own could end its doubt, but would then hide any that the rest make later. A needless error was preferred to that.
- A shrink speaks for the communicators within its own. Its survivors are taken not to shrink one that had failed by then without this rank, and the ranks that it leaves out not to shrink any. They could, but otherwise every row that loses its quorum would fail all restores on the shrunken world, as a tester showed.
- `lc_comm_create` tells no other rank. If all machines of such a communicator are replaced at once, before its ranks have saved or rejoined with others, its checkpoint leaves no trace. To doubt after every loss of two machines would fail all jobs for that one.

## Cost

A save of 1 kB on four emulated nodes under `--max-restarts` took 208, 209 and 214 µs, against 175, 180 and 141 µs: a barrier, and a write to the file. At 1 MB it took 1.74, 1.42 and 1.28 ms, against 1.23, 1.30 and 1.30 ms. Those are medians of 400, taken in turn on a busy machine.
Start-up under `--max-restarts`, and each rejoin, has one more round. None of this has been run on a large job.
