# Recovery when memory is short

**Decision.** Every step of recovery is safe to repeat, so a failed allocation only delays it. File locks tell when the pages of an old communicator can be given back.

## The control thread must not abort
A failed allocation in it ended the program.

- *Let the rank die quietly* (stop the thread, freeze its ledgers). Its neighbours see a running process and stand in for it, so nobody is blamed and the shrink hangs. Not built.
- *Start a new supervisor.* Its first post would overwrite the promises that the old one left on the board. Not built.
- **Make every step safe to repeat** (kept). Only catching would have been dangerous. Half a merge could pair a commit with the wrong results, and a failed post was forgotten, so that a rank could sign a ballot that was not on the
  board. Merges now work on a copy, and flags change after the work that they stand for.

`fault_sim --scarce-memory` fails an allocation in up to half of all calls of the supervisor, under the usual faults and checks: 20,000 seeds passed. `Exhaustion.InTheWatchdog` does it to real jobs.

With no memory left at all, the thread needs the library's reserve. That took three goes, each found by `Exhaustion.NothingIsLeftAtAll` hanging.

1. The reserve was one block, which malloc gave back to the system and could not get again. It is now 32 small ones.
2. A thread that frees it at once may feed it to whoever is using up the memory. The control thread now waits 0.3 s first. We thought this was the cause, but 3 of 16 runs still hung.
3. A thread that has never allocated has no arena, and glibc then does not try another's. It now allocates once as it starts. None of 36 runs hung.

One abort survived all that, and showed only on starved cores: 3 of 32 runs of `Exhaustion.InTheWatchdog`. When a rank of its node is slow, the thread looks through that rank's threads in `/proc`. GCC 12's
`directory_iterator` allocates inside a `noexcept` function, so no handler of ours could help. It now uses `readdir`, and `Exhaustion.WhileLookingAtAProcess` fails each allocation of that look in turn.

From the wire, a ballot with the highest round number would have wrapped round, and aborted the node's other ranks as they read the board. It is refused.

## A shrink kept the old pages
The review suspected it, and 24 shrinks had shown nothing from outside. It is real: with vectors of 16 MiB, one communicator took 12.9 MB a rank, and after two shrinks 22.4 MB were held, with nothing in flight. A shrunk communicator shares its parent's file, so the kernel frees neither alone.

- *Punch the pages out at the shrink.* A paused rank would read zeros for a result that had committed: a wrong answer.
- *Count the users in shared memory.* A killed rank never counts down, and that is the usual reason for a shrink.
- **A file lock for each generation** (kept). The kernel drops a dead process's lock, and keeps a paused one's. The last rank to let go gives the pages back. If that rank is killed instead, [the survivors do](bugs/pages-of-a-killed-last-user.md).
