# After an early crash, a script's next MPI or PyTorch program joined the others' earlier one

**Found by** a reader (a model) of the manual, where it stood as a rule of use.

**Showed.** In `./first; ./second`, rank 1's first program died before it had met anybody. Its second then summed with rank 0's first.

**Cause.** Ranks may run different MPI or PyTorch programs, so [their commands are not compared](equal-counts-join-two-stages.md).

**Fix.** Under `latecomer run`, a program notes itself in the rank's file as it loads the library. If it is later found dead, and has neither begun a stage nor exited with 0, it counts as an early failure.
That count stands in for the name of a nameless stage, so ranks meet only if they have had equally many. Workers of a running program do not count, and nor do shell tools under a preloaded shim.

**Test.** `mpi.NamelessStages`.

**Cost.** If a tool that loads the library fails on some ranks only, or leaves by `_exit`, their later nameless stages need a name.

## Before the library is loaded

A Python program may import for seconds before it loads ours, and fail there. The launcher writes the commands that it sees below a rank into that file. Each rank tells the others of its own command, and of its latest three that ended without a stage.
If one rank has run in vain the very command at which another now is, all are refused. To count every failed child lost: a script may run `test` or `grep` on some ranks only.
It costs 16 bytes for each rank at start-up. The test is `nor_if_the_launcher_has_seen_one`.

An independent tester (a model) of the operator's tools then pushed the failed command out of those three by other commands. The file now keeps 64, and those of the rank's present program go first.
A rank that is found ahead also counts an early failure, or the next stages would have mixed. The test is `that_holds_after_other_commands`.

A second such tester found two more ways.

| Showed | Cause | Fix |
|---|---|---|
| The failed program's own workers, or tools before a stage with another interpreter, still pushed it out | Only three commands fitted into a card | Ranks tell their commands in the first round. Each compares all its 64 with those, and its card says only whether it is ahead |
| A later failure on all ranks cancelled a rank's lead | The lead was counted only while the ranks' counts were equal | It is always counted, but each failed process once |

The tests are `however_many_runs` and `cancels_no_lead`. A rank now sends 11 bytes fewer at start-up.

A tester of that fix levelled the counts again, by a command at which all ranks fail, but only some after they have loaded the library. So a lead is no longer counted: it is a flag that nothing cancels, also where the counts show it already (`only_the_other_rank_could_count`).
After such a refusal, all later stages of that script need a name.

## What is left

Each has a marked test in `mpi.NamelessOpenBugs`.

- **A failure that none of our code sees:** before the library is loaded, if it is over between two of the launcher's looks or the ranks' arguments differ, or under another launcher, which gives a rank no file. Only the script learns how its child has ended.
  [Tracing the script](tracing-a-ranks-script.md) was tried. The launcher could also see in `/proc` that the script has had a child, but so has any that calls `mkdir`, and those must start without a name.
- **A loop over one command,** by the same tester. A rank that fails before loading the library and goes on to the next turn runs the same commands, with the same ends, as one that tries the same turn again. The second is right, and must meet the others.
- **Two jobs of one name.** Node 0 of one and node 1 of the other have the same commands, environments and packets as one right job with those two commands. No rule can refuse the first and start the second.
  [Two attempts](next-job-takes-a-place.md) were undone for that reason.
- **A plain MPI program whose environment was cleared.** None of our code runs in it, and it never calls the launcher. From outside it is a script's serial tool, for which clearing the environment is the usual way.
