# The independent check, after pushing, pacing and relief

**Outcome.** In 732 jobs with about 1,100 faults there was no wrong result, no success out of order, and no certain error beside a success.
Every killed, paused or wholly cut-off rank was reported within 2 s. Four lesser promises were broken. One of them is fixed.
**The other three are now [documented limits](../docs/guarantees.md#limits), and the code is unchanged.**

A reviewer who had not written the code made this check, with the recorder and checker of [the earlier ones](independent-check.md), new seeds, and
scenarios that were not kept. It ran on one 32-core virtual machine, which other work kept at a load of 30 to 240.

## What is promised
[The list](../tests/promises.md) still holds the four promises and the eight invariants. These are new since 4f2490f:

| Promise | Checked here |
|---|---|
| A slow node hands over its share, and neither that nor the new pacer changes a result or delays an error | yes |
| A node behind a queue is not blamed for another's loss, and hears of it in time | yes |
| Too small an MTU, or a cut of TCP among lost datagrams, is reported within 2 s | yes; findings 1 and 2 |
| All promises hold with remote writes, and a dead RDMA path is reported within the timeout | on the `net` provider and Soft-RoCE |
| A loss reaches ranks that are blocked in MPI within 2 s, and is named | yes; finding 3 |
| Halo tags, `auto`, the error for a GPU's buffer, PyTorch's groups | no |
| `lc_comm_on_failure` | only through the shim |

## What was played
On 31f4b2d, with 2.4 million successful calls:

| Series | Jobs | Faults | Slowest error |
|---|--:|--:|--:|
| Every existing scenario once, over TCP | 153 | 247 | 2.10 s (below) |
| Small MTUs, lossy cuts, and losses behind full queues | 34 | 51 | 1.66 s |
| New scenarios: slow nodes, capped links, sums in place, late reduces | 184 | 324 | 1.65 s |
| Old and new ones over `libfabric:net` | 176 | 299 | 1.90 s, apart from finding 1 |
| Verbs on Soft-RoCE, with a timeout of 6 s | 7 | 8 | in time |
| An MD step in plain MPI, under both shims | 120 | 120 | 1.77 s |

`src/` then changed, so 58 jobs were played on 6462631, over TCP, `libfabric:net` and the shims. They had no violation, and the slowest error took 1.74 s.
They left out the cases of findings 1 and 2.

The new paths were in use:
- **Relief.** One or two links were capped at 60 to 200 Mbit/s. Then that node, a substitute or another was killed, paused or cut off, also while the cap
  moved between neighbours. In 132 jobs, `latecomer status` showed `slow-relief` and a rising count of relieved operations just before the faults.
- **Early copies.** The recorder's sums in place never use a library buffer, so **the fault tests miss that case.** A changed copy of it did, in 57 jobs.
  Of 121 such calls that failed, 56 had a partly overwritten input.
- **Local completion.** 225 calls were ready and then failed. All had the exact value.
- **Blocked in MPI.** 124 survivors were in a halo or a broadcast of MPI's own. Without the shim, that check fails on both the sums and the deadline.

## Findings
1. **Over `libfabric:net`, too small an MTU gave no error,** in 6 jobs of 6 (`link_with_small_mtu`, seeds 860001, 860003 and so on; load 30). Calls stood still for
   6.4 to 13.8 s, because of a fault of 4 s. Software providers are given 20 s on purpose, but the documents said 2 s. Verbs was not tried.
2. **There, a cut of TCP alone was blamed wrongly,** in 5 jobs of 6 (`tcp_node_cut_off`). Seeds 860002, 860008 and 860012 blamed a healthy rank, and 860004 and 860006 only
   half of the node. In trials on b09f205, each shrink then removed another healthy rank, and 0.1 s of resets did the same (`training_any_fault`, 704038).
3. **Once, an MPICH job ended in time but did not say whom it had lost** (load 157). ec8a327 addresses that. It was too rare here for this check to confirm the fix.
4. **A starved rank can hold back a success for minutes.** `fault_sim --starved --first 100000 --seeds 50000` fails on 107623, 109463, 110836, 118691 and 118935.
   None is a wrong answer or a late error: a call has not returned when the simulation stops at 300 s. With a later stop, in a copy, all 50,000 pass, and those five
   ended at 304 to 391 s on b09f205. By the code, each stall of over 1.45 s starts the quarantine of 0.95 s again. 4f2490f has five such failures too, and one late error.

Two more results need a word:
- **An error after 2.10 s** (`jammed_loss_of_an_end`, 810083; load 132, full links of 20 Mbit/s). By its times and a replay, it followed the cut of one link, before any rank was lost.
  The clock then starts only when data is held up, and the record does not show that instant. So the checker sets no limit there, and this one is **not proved to be on time.**
- **The checker was wrong once** (`rejoin_under_many_kills`, 810128: "took inf s to free it"). The rank was killed 19 ms into `lc_comm_free`, after all others had left that world.
  `own_faults` in `worlds.py` ignores so late a kill. It has not been changed.

## Fixes from the last runs of the tests
- **A failed allocation aborted the process.** To save time we had moved the learning from a commit to after it. If that threw, a committed operation stayed active, and the next entry broke an invariant.
  Failing every allocation in turn showed it in 3 runs of 3, and in none of 3 after 9c967a7. CI now plays that sweep. This fix came after the check above.
- **MPICH's launcher dropped the lost rank's name** in 7 jobs of 120. The shim now waits until its message has been read before it aborts, and none of 240 lost it.
- **I/O threads stayed idle on a busy machine,** once. We infer that a few slow round trips made the link pass for a tunnel. That now counts only once vectors have passed, as in 4f2490f.
- **Keeping late pieces on the usual way** broke a test of paths on 16 nodes, as we read it. It now applies only among more than 64 nodes.
