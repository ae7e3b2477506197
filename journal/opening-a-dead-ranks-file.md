# A healthy rank was blamed for a dead one's file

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
