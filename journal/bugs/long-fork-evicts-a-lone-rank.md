# A long `fork` evicted a rank that is alone on its node

**Showed.** An independent tester of the core had one of three single-rank nodes fork between two sums. With the page tables of 56 GiB, all ranks had an error. With two ranks a node, the neighbour is its proxy, and forks of 2.7 s did no harm.

**Cause.** `fork` takes about 25 ms for each GiB of small pages, and write-protects the process's memory as it goes. The watchdog's next write faults, and waits for the lock that `fork` holds.

**Fix.** Before a fork whose page tables will take over 0.1 s, the watchdog seals 300 rounds of heartbeats. It sends them itself, by bare system calls, and writes only to three pages of its stack that `MADV_WIPEONFORK` keeps out of the fork.
Those lie well below the C library's list of threads, which the child needs. It also gives up restartable sequences, for which the kernel would write to its thread's variables.

Proxy heartbeats were not enough: with vectors of 8 MiB, data stalled at the forking rank, and its unanswered probes evicted it. So the heartbeats are replies, and go to other nodes' first ranks too, as from behind a queue.
With a timeout of 0.5 s, a stop, a kill and a cut during the fork were each reported after 0.32 s.

An independent tester (a model) of the fix found that the watchdog began this before the library's buffers were copied for the child. It was then deaf for seconds in which it used to work, so another rank's crash or pause got it blamed.
It now begins after those copies.

**Tests.** `Watchdog.WorksOnWhileALargeProcessCopiesItsBuffersForAFork`, `faults.a_long_fork_*` and `faults.the_child_of_a_long_fork_may_start_threads_and_fork_again`.

**Cost.** Every fork reads a file of `/proc`. One of over about 4 GiB waits for the watchdog, for 0.5 s at most, so no lock can deadlock them. A cut that only keeps the forking rank from receiving is reported after the fork.
With `LATECOMER_PATH_SETUP`, only its partners get replies, so stalled data from other nodes can still evict it.

**What failed earlier.** Before each fork, we held the watchdog off its socket, sealed 200 rounds of `ProxyHeartbeat`s, and started a thread to send them from memory that `fork` does not copy.
With a timeout of 0.5 s, all three versions kept the rank in the job. None was plainly safe:

| The thread | What went wrong |
|---|---|
| A pthread on a `MADV_DONTFORK` stack | 200 children of 200 crashed. The C library links its threads through their stacks, and edits that list in the child. |
| A pthread on a shared stack | So the child edits its parent's list. After 2,000 small forks, a second thread's `setgid` missed the main thread, in 3 runs of 3. |
| A bare `clone` | It passed what we ran. But it shares the forking thread's `errno` and other thread-local memory, so any call into the C library may fault, and sanitizers do not know of it. It would need system calls in assembly for each processor. |

A `SIGSTOP` goes to the forking thread, which takes it only afterwards, so the heartbeats hid a stop for 0.9 to 1.35 s. Changing the signal mask in each round cured that (0.33 s).
In every version, each small fork must also wait for the watchdog, which may be waiting for a lock that the forking thread holds, if that forks in a signal handler. We did not provoke that deadlock.

Announcing the fork to the peers instead was not tried: they could not tell a stop or a cut during it within 2 s.
