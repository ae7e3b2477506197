# A healthy rank was blamed for a dead one's file

**Decision.** A rank that cannot open another's shared file blames that rank, not itself. It also checks that the file it has opened is the one that was meant.

## What we saw
One fault job in CI, `restarted_rank` with seed 86, ended in a verdict that blamed rank 0, with the cause "aborted". Only rank 2 had been killed. The load
made and freed communicators all the time, the machine's load average was 46, and the histories were gone.

## The cause
A new communicator's memory on a node is an anonymous file of the node's lowest rank. In a split every rank tells the others its file's descriptor, and
they open it as `/proc/PID/fd/N`. That load reverses the order of the ranks, so rank 0 opens rank 2's file. If rank 2 dies between the exchange and the
`open`, that fails. Any exception in a split was taken for this rank's own lack of a resource, so rank 0 aborted the parent and named itself. An abort
ranks above a loss, because losses often follow from aborts, and needs no roll call. So the survivors threw out a healthy rank and kept the dead one.

The gap is a few microseconds, unless the opener loses its core there. A sleep of 20 ms before the `open` gave the same four violations with the same seed
at the first try. We had first suspected the order in which a rank frees a failed child and its parent. Listing every place that can raise "aborted" was quicker.

## Two more in the same gap
- **The number may have been used again.** If the opener is paused there, the others get their error and go on, and the owner closes the file. The resumed rank then
  opened whatever had that number now, mapped it, and wrote to it. That could be another communicator's memory, or the program's checkpoint: our test's file
  had 44 KiB written to it. No fault test had shown this.
- **At start-up** the same loss gave `LC_ERR_RESOURCE` where `LC_ERR_STARTUP` is promised, and `lc_comm_create` could fail beside a parent that still looked healthy.

## Options
- *Ignore the failure, and let the heartbeats find the loss.* The dead rank may already have entered the split's closing barrier. That would then succeed, on
  a rank that has no communicator.
- *Pass the descriptor over a Unix socket.* The file could not vanish or be mistaken. But it needs a socket and a reader between every two ranks of a node, and a
  paused reader would hold the sender up.
- **Say which file is meant, and blame its owner if that is gone** (kept; `base/exported_fd`). An offer carries a hash of the device and inode, which is checked
  after opening. If the `open` fails, the rank looks at the owner's heap file, which lasts as long as the owner does. If that is gone too, it reports the owner lost,
  and the usual roll call follows. That look needs no free descriptor, so a rank that has run out of them still blames itself.

## Evidence
The three tests in `tests/runtime/lost_owner_test.cpp` order the events themselves, and each failed before. With the sleep still in place, seed 86 then passed 6 times of 6, as did
80 jobs of `during_split` and `during_create`.

## Looking for more
We then played CI's lists of fault scenarios about 3,700 times on main as it changed, up to d509a5e, with CI's seeds and with fresh ones. They shared 16 cores with other work, at load averages of 45 to 230. No job had a wrong value, order or
verdict. Five failed:

| Scenario and seed | Load average | What | Our reading |
|---|--:|---|---|
| `single_link` 300227 | 117 | An 80 MiB sum went round the cut and succeeded, 1.4 s past the deadline | Starved: such sums took 1 to 2 s without a fault |
| `resumed_after_the_rest_left` 300247 | 132 | Freeing the failed communicator took 3.2 s | Starved, with 80 MiB vectors: [a known limit](failure-detector.md#starved-cores) |
| `rank_zero` 74 | 230 | The same, 4.5 s | The same |
| `all_witnesses` 600240 | 63 | One rank's error came after 2.11 s, and the other running ranks' after 1.58 s | See below |
| `local_loss_when_just_ready` 8 | 95 | Two paused ranks never finished | They got SIGHUP as the shell that had started the test ended. A stopped `sleep` dies in the same way |

**The late error is open.** The machine stalled for at least 0.19 s in that job. A gap of over 0.2 s in a watchdog thread counts as a pause, and starts its 0.9 s of waiting for a verdict afresh, which fits the time. The
guarantees excuse only gaps of over 0.4 s. Not restarting the wait after a shorter gap would close that; we have neither tried it nor confirmed the cause.

One ordinary test failed as well, because it relied on a sleep of 0.2 s to order two ranks (`Exhaustion.TheStreamerCannotStart`). They now wait for each other.
