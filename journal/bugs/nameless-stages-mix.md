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

## One unnamed program for each rank

Two marked tests were left at 90f3ae10: a first program that fails unseen, and a loop whose first turn fails on one rank. A reviewer (a model) asked for one rule, under two conditions.
A wrapper that starts one program must work without `exec` or a name, and so must ranks that run different programs.

**The rule.** A program whose command is not compared may go without a name only as the first program of its rank's script. A script with a second is refused on every run, also a healthy one, so nobody comes to rely on it.
Plain programs have had the same rule for [a repeated command](equal-counts-join-two-stages.md). An earlier program is one that has ended and

- had loaded the library, and had begun a stage or did not exit with 0, or
- was seen by the launcher with the command at which some rank now is. That includes the rank's own, which closes the loop.

Gone are the count of early failures and its place in the name, the flag that kept a lead, the list of commands that had reached a stage, and the exception for a process that had failed to join. All served to keep later unnamed stages in step.

| Option that lost (all by reasoning, but the first) | Why |
|---|---|
| Compare all commands | The reviewer's trial closed only the first test. It refuses ranks with different programs |
| Only the rank's own process may go without a name | It closes both, but every wrapper needs `exec` |
| Commands may differ only if all ranks run their own process, or no script has had a child (`cminflt` in `/proc`) | It closes the first with no sightings. But it refuses `mkdir -p out; python train.py $RANK`, and so would any shell function or `pyenv` shim that forks |
| Refuse if only some ranks' scripts have had a child | It passes both tests as they were written. One `mkdir` on all ranks defeats it, and it refuses `[ $RANK = 0 ] && mkdir out; ./md` |
| The rule, without the launcher's sightings | `python a.py \|\| python b.py` starts one program on a healthy run, so the rule never warns. A failed import in `a.py` would again give a wrong sum, where 90f3ae10 refused |
| Drop the test for an MPI program | Then either all commands are compared, which refuses `mpiexec -n 1 a : -n 1 b`, or none, and plain scripts lose their protection under other launchers |

**Wrong guess.** We expected the rule to make the sightings and the test for MPI needless. Both stay, for the last two rows.

**Too wide at first.** The rule also counted an earlier program with a name, and so refused `./plain && ./mpi_program`. A tester pointed out that names already keep those two apart. Now only an unnamed one counts.

**Tests.** `a_second_program_without_a_name`, `the_next_turn_of_a_loop` and `whose_failure_nobody_sees` in `mpi.NamelessStages` failed before. `a_wrapper_of_one_program` holds both conditions at once.

**Cost.** Right scripts of two MPI or PyTorch programs need a name for the second. So does the second job under the shim that a rank starts with an `mpirun` that passes descriptors on.

### What no rule can tell

Rank 0 runs `./a` in both of these jobs.

| | Rank 1's script | It is |
|---|---|---|
| 1 | `./first; ./b`, where `./first` was to meet `./a`, and is missing | wrong |
| 2 | `./first; ./b`, where `./first` is an optional tool that is missing, and `./b` is to meet `./a` | right, by the two conditions |

They have the same text, processes, exit codes and packets up to the meeting, so even a tracer cannot refuse one and start the other. They differ only later: rank 0 of job 1 goes on to a second program, and the rule then refuses that.
With `||` in the place of `;` it has none. So this is [a rule of use](../../docs/launching.md#unnamed-and-lone-programs), and the marked test `fails_unseen`, which was job 1, is gone. Both plain MPIs mix such stages too.

A first program with the others' very command is no tool, and a tracer could always tell. The launcher tells only if one of its looks falls into that program's life, since [tracing costs too much](tracing-a-ranks-script.md).

## Two other ways to mix jobs

- **Two jobs of one name.** Node 0 of one and node 1 of the other have the same commands, environments and packets as one right job with those two commands. No rule can refuse the first and start the second.
  [Two attempts](next-job-takes-a-place.md) were undone for that reason.
- **A plain MPI program whose environment was cleared.** None of our code runs in it, and it never calls the launcher. From outside it is a script's serial tool, for which clearing the environment is the usual way.
  Both MPIs' own launchers let it run alone too, so it is now [a rule of use](../../docs/launching.md#unnamed-and-lone-programs), and its marked test is gone.
