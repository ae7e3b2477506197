# The independent check, after stripes, relays and one tree

**Outcome.** In 751 jobs with about 1,000 faults there was no wrong result, no success out of order, no certain error beside a success, and no hang.
Every loss was reported in time. **A healthy rank was blamed in two ways, and neither is fixed:** in 4 of 300 striped jobs over `libfabric:net`, by a fault
of that provider, and once over verbs, before the code was final.

A reviewer who had not written the code made this check, with the recorder and checker of [the earlier ones](independent-check-2.md) and new seeds.
It ran on one 32-core virtual machine, which other work kept at a load of 60 to 330.

## What is promised
[The list](../tests/promises.md) still holds the four promises and the eight invariants, which have not changed since b87bcef. These are new:

| Promise | Checked here |
|---|---|
| Stripes change no result, and the loss of any engine's rank is reported in time | yes; findings 1 and 2 |
| Nor do relayed pieces, or halo blocks that share a message | yes |
| One tree carries reports and the commit, and a straight report may be lost or come twice | in every job between nodes, and in simulation |
| Ranks that would run different engines fail at the start | by reading; finding 3 |
| Leaving over verbs takes 0.2 s and does not crash | no crash in 24 jobs; the time was not judged |
| Three engines lock about 220 MiB in all | no |

No fault test used stripes on real processes, and none proved that it had reached the other two paths. `path_scenarios.py` now does both, on request.
The seeded simulation of `tests/recovery` still runs one engine a node.

## What was played
On 8b21fb6f, or on 515997af where marked, with 2.7 million successful calls:

| Series | Jobs | Faults | Slowest error |
|---|--:|--:|--:|
| Every existing scenario once, over TCP | 154 | 251 | 1.98 s |
| The new scenarios: stripes over `libfabric:net`, relays and halos over that and TCP | 158 | 250 | 1.64 s |
| The striped ones again (515997af) | 250 | 290 | 1.68 s |
| Existing scenarios with stripes forced, over `libfabric:net` (37 on 515997af) | 115 | 179 | 1.73 s |
| Verbs on Soft-RoCE, with a timeout of 6 s (6 on 515997af) | 24 | 25 | in time |
| An MD step in plain MPI, under both shims | 50 | 50 | 1.79 s |

`fault_sim` passed 10,000 seeds from 950000 in each of eight modes, and 60 on 128 nodes. `--starved` and `--queued` were not played.

The new paths were in use. Each new scenario strikes only once `latecomer status` shows a count rising on the victim's node:
- **Stripes:** 300 jobs of 300, and 17 of 17 over verbs. The victim ran a stripe's engine or the main one. Of the 115 forced jobs, 94 had a count above zero.
- **Relays:** 54 of 54. The victim was an owner in a late node's row.
- **Merged messages:** 54 of 54. In 23 the completion was agreed and the calls blocked, so that only halo blocks could be merged.
- **Local completion** had about half of these jobs. In all series, 412 calls were ready and then failed, and all had the exact value.

## Findings
1. **Over `libfabric:net`, a shrink can cost a second, healthy rank** (`striped_until_a_shrink` 970045, `striped_loss` 970096, and two of 150 kills that were dealt to find the cause).
   A rank that inherits a stripe needs new connections, which both ends open at once. In both jobs with a log, libfabric 1.17 said
   "old connection exists, replacing" and closed the good one. The send failed with `ENOTCONN`, and a reset is an error there. It was not seen in 17 striped jobs over verbs, which is too few to exclude it.
2. **Over verbs, a cut of one node's RDMA was once blamed on the healthy end** (`verbs_striped_loss` 903002, on f6f9f12b). The error was on time. Eight such cuts on the final code were blamed exactly,
   but nothing had been changed for it. We infer, without a record, that one path had already stood still for 200 ms, so that `PathHealth` took the other for a working one.
3. **Nodes with different numbers of engines hung** at the first long allreduce, as with `LATECOMER_DISABLE=stripes` on one. 05e3ca4d refuses that at the start.
4. **The checker was wrong once** (`bypassed_wide_link` with stripes, 901003). After the cut of a link, a rank was cut off and had its error 1.64 s later. Two successes that it collected
   just after that were timed from the first cut. 44a10735 mends that, and the kept history now passes.

Other failures came from forcing scenarios for TCP onto `libfabric:net`:
- Damaged bytes were errors, as documented, and 0.5 s of them removed four ranks in four shrinks (`training_any_fault`, 930071).
- On f6f9f12b, two `jammed_` jobs did not start within 10 s, at a load of 120 (904022, 904023). The cause was not found.
  A third had its error 2.25 s after the cut of one link, which [the checker does not limit](independent-check-2.md#findings).

## Second reading
Reading stripes, the tree, relays, halo bundles, the codec and the close over verbs found finding 3, and no wrong answer or late write.

| Changed test | As strict? |
|---|---|
| b2046280, a kill just after a world's end | Yes. It covers only a rank that never left, for one timeout. |
| 44a10735, a success collected after an error | Yes. That success is now due with the error, and one that came before is judged as it was. |
| 70072678, `worlds.py`; 3ad58885, `late_write_test` | Yes. Their meaning is the same. |
| e967a598, `reconnect_test` | Yes. The same writes are swallowed, and the same results demanded. |
| `plant_bugs.py` | Yes. Two bugs follow the source, and one is new. |

No fault test was deleted. Three tests of speed or of paths became looser: a bound on messages in `simulation_test` went from 1.5 to 1.6, `paths_test` allows for relays and straight reports,
and all but one of the older tests in `relief_test` force one engine.

## Fixes from the last runs of the tests
- **A failed allocation aborted the process,** if it struck while an operation was being entered. The engine went on polling an operation that the participant had never been given. The fault was older, and
  other allocations had only moved it into the sweep's reach. Failing every allocation in turn showed it in 3 runs of 4, and in none of 4 after ace54253.
- **`Cut.OfSomePacketsCostsOnlyTime` asked for more than the transport promises:** that frames with a body come in order. Over a fabric they had done so by chance. It now compares them in any order there, and in order over TCP.

Another reviewer read both, and repeated the check on ace54253: 79 jobs with 108 faults, over TCP, with stripes and over verbs, had no violation. The slowest error took 1.66 s.
By reading, that reviewer found a second crash after the same failed allocation, when a slow node's lease arrived for the operation. The null check that mends it, with a test, came after those jobs.
