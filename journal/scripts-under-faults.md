# Do the promises hold under scripts?

Scripts bring new code that ranks share without locks, and a second way to commit. The tests of the rare paths were all written for the engine.
So they were played with `LATECOMER_SCRIPTS=short,long`, to learn what is missing before the switch can be on.

No run gave a wrong answer or a late error. Reading found two faults that no existing test did. All runs had four cores, which builds shared, and each was played once.

## What was run

The *first* library had only frames. The *second* also had paced pieces, the agreement's datagrams, and both fixes below. Neither had statistics for scripts. The *third* had those, and no datagrams.
None had presums, long sums on a single node, or the slot carrier.

| Tests | Library | Outcome |
|---|---|---|
| `tests/runtime`: callers, families, fork, float traps, buffer order, creates, splits, count lists, small stack, exhaustion, failed allocations, resources of lone ranks | first | Passed. |
| `runtime.exit_after_free`, `runtime.exit_without_free` | first | Failed with "no message went as a datagram". They demand a mechanism that this library lacked. |
| `runtime.deadline_two_nodes` | first, before it had deadlines | Hung, and was stopped. |
| `runtime.resources_two_ranks_a_node`, `runtime.exhaustion_at_every_allocation` | first | Still busy after 90 s, and stopped to free the cores. No verdict. |
| `tests/runtime`: deadlines, callers, families, reused buffers, steady steps, fork, exhaustion, failed allocations | second | All 11 passed. |
| `tests/faults/drive.py`, seeds from 1: kills, pauses, cuts, resets, damage, a missed deadline, faults in the last call | first | 24 jobs, 32 faults, no violation. Errors came within 1.69 s. |
| The same from seed 100, and small MTUs, a failed rail, a rejoin, libfabric, an intruder | second | 31 jobs, 46 faults, no violation. Errors came within 1.72 s. |
| The independent check of the promises: kills, pauses, cuts of TCP, UDP and links, hard data, damage, shrinks, rejoins | second | 22 jobs, 31 faults, 206,014 results checked, no promise broken. Its planted lies were not played. |
| The pause test, seeds 288 to 311 | second, third | All passed on both, with about 45,000 pauses at 890 of 4,300 points. |
| `tests/status/status_test.py` | second | 10 passed. The 5 that name a late rank, host or root failed: scripts kept no statistics. They were not played on the third. |

## The pause test

It now instruments `src/script` too. Under the switch, `pause_test --first 288 --seeds 24` takes 265 s of processor time. Two seeds took 1.2 times as much with scripts as without.

Two bugs are planted in the player: a piece is marked as stored before it is made, and before it has arrived. Each was caught in 2 s, which also shows that the jobs reach the scripts.
A third, a commit that comes just before its result is recorded, was **not** caught in 12 seeds. Its gap is a few accesses on nodes that are no witnesses, so it was left out.

## A process that missed a long sum never played again

A rank posts a call to its process's player, which joins it at its next turn. It needs the sum's slot for that. But the node's other players can play the whole sum meanwhile.
The rank then completes it without a turn, and the slot serves again. The player waited for ever for that slot to show the old number, and all later calls waited behind it.
Once a peer sent that process a piece, the job hung, with no error even at the deadline. With other timing, it could have joined a later sum's board.

Now a call that has committed is joined without its pieces. The test for that is made under the players' mutex, which a rank must take before it frees the slot.
`runtime.missed_script` holds the engine's thread back, and hung before the fix.

The pause test had not found it, probably because it pauses one thread at a time, for 20 ms at most. The test's first version passed too: it made both nodes' second ranks miss the sum, and those send only to each other.

## A process could exit with its last vote unsent

`ProgressEngine::flush` returned at once if the players had handed everything over, though the pacer or the transport might still have it. With scripts it now always waits for a turn.
This was found by reading, and has no test.

## A wrong guess

One rank often took a quarter of the timeout longer to exit than the others. That is the watchdog's lingering, and it happens as often without scripts.

## ThreadSanitizer cannot see through another process

Its first run of `runtime.scripted_api` reported races between a rank and its own engine's thread. In each, one thread wrote, *another process* finished the next row, and the other thread then read.
That is ordered, but the sanitizer sees only its own process. Three such chains now have a step that it can see: a rank takes the players' lock before it reads a result, a staging block serves again only once its own rank has completed,
and a sum loads the entries first. A fourth remains, in one run of three: a presum that another process's row hands back for sending. So the jobs that play scripts are left out of that preset for now, and **no race in them is ruled out.**
`script_test`'s threads pass under it, but CI does not run them so.

## Before `short` could be the default

[It now is.](short-scripts-by-default.md) This was the list.

1. **Statistics.** Scripts have them now. `status.Lateness` and `status.Summary` must pass under the switch.
2. **Play everything again** on the library as it then is, and on idle cores. Not played at all: the other scenarios of `tests/faults`, `tests/faults/detection`, `tests/shortage`, `tests/rdma`,
   the limits on descriptors and memory, and the tests of MPI, Python and PyTorch. The jobs must also come back under ThreadSanitizer.
3. **Exit without datagrams.** Any rank may send a vote, and over its own connection, which it may first have to dial. One turn at exit does not finish that. This needs a test, as does the flush above.
4. **The pause test** plays 24 seeds under the switch in CI. It needs 96 to try every point in every layout. It should also pause a whole process, and catch a planted bug in the agreement: both of today's are in pieces, which `short` alone does not play.
5. **A failed communicator's plays never end,** so its process counts as busy until the communicator is freed, and its engine cannot nap. Drop them at the verdict. This is from reading, and its cost was not measured.
6. **Scenarios that count a mechanism** (`quick_*`, `lent_*`, `striped_*`, `relayed_*`, `claimed_*`) must count the scripts' own, or go with the old path. Otherwise they pass without reaching what they are for.
