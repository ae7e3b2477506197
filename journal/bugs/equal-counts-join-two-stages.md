# A script's second program joined the others' first

**Showed.** Two ranks ran `./sum 1; ./sum 10`. Rank 1's first program died before its `lc_init`, and rank 0 got the sum 11, with every call a success. It needed
no option. Under `--max-restarts`, a restart that skipped an unfinished stage to other arguments did the same.

**Cause.** [The earlier fix](a-script-joins-another-stage.md) let ranks meet if they had called `lc_init` equally often, so as to allow `--resume` and different
programs. Those look exactly like the bug. Without `--max-restarts`, nothing was compared at all.

**Fix.** The user says which it is. A card holds a name: a hash of `LATECOMER_STAGE`, or else of the command. All names must be equal. Under our launcher, a
rank's processes list their names in an inherited file, and the second process with a name is refused. That check cannot stop the mix itself, since the process that
died has listed nothing. It makes such a script fail on every run, so that nobody comes to rely on it. A name is listed when `lc_init` begins, not when it succeeds:
else a program that had timed out there would let its twin in. Under `--max-restarts` the list also counts each name's worlds, for a program that calls `lc_init` twice.

Gone are the count across programs, its void state, the jump to 32,768, and the rule about a world of one program.

A caller's allgather, a process that has called `MPI_Init`, and the world in which PyTorch's ranks agree on a store have no name unless one is declared. They have been
paired, or expect to be, whatever their commands are. Under `--max-restarts` their worlds are still counted, across processes, and a process is refused after one that failed to join.

**Options that lost.**

| Option | Why not |
|---|---|
| Keep the set of 65,536 bits and the 32-bit hash | A collision had only cost a shortcut. As a refusal, it would hit half of all scripts of 300 stages. The list has 63 bits of BLAKE2b. |
| Exempt whatever is linked with MPI | Libraries bring MPI into programs that never use it, which would lose the protection unawares. So an `lc_init` before `MPI_Init` follows the plain rule. |
| Exempt whatever meets through PMI or PMIx | A script under `srun` has the same bug. |
| Refuse a repeat in a job of one rank | Nothing can mix there. |

**Wrong guess.** We meant to test a script that runs one MPICH program twice. The second `MPI_Init` fails anyway, under our launcher and under MPICH's.

**Test.** `launch.Stages`, and `test_a_script_may_repeat_a_command_with_each_ranks_own_argument` in `torch.Training`.

**Cost.** Per-rank arguments, different programs, `--resume` and repeated commands need a name. Every rank inherits one more descriptor. The card is one byte shorter.
Under other launchers there is no file, so a repeated command goes unnoticed there.

**Two MPI programs that were refused, found by a second tester.** One called `lc_init` before `MPI_Init`. The other had loaded MPI with `RTLD_LOCAL`, as Python does, where `RTLD_DEFAULT` does not look.
Loaded MPI libraries are asked directly. A program also counts if its own executable refers to `MPI_Init`, which a library's link to MPI does not bring about. That does not apply under
`--max-restarts`, where MPI cannot start. Two tests in `launch.Stages` failed before. The cost: a program that can call `MPI_Init`, but does not, is paired as MPI's are.
