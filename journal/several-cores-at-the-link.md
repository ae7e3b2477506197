# Several cores at the link

**Decision.** On a fast TCP link, ranks that wait for a long vector lend their cores to I/O threads in the engine's process. The node keeps one engine and
one set of connections, with up to four to a peer when there are fewer peers than cores. Ranks with connections of their own were built too, and dropped.

**Later:** they [earn their place](what-pays.md#io-threads-stay) on a model of 100 Gb/s TCP too, but not at 25 Gb/s.

All figures are real: 16 ranks on 16 cores as nodes over loopback, private buffers, agreed completion, every answer checked, median us after the last arrival. They
come from quiet 32-core virtual machines whose hosts differ by a third, so only figures within one table compare. "MPI" is Open MPI with the best settings that we had found, in place.

## The problem

A 4 MiB sum took 1.4 to 1.6 times MPI's time on 8 nodes, and 1.1 to 1.3 on 4. In the recorded paths, one core sent or received a piece of 256 KiB every 110 to 200 us, from the end of staging to the commit,
while the node's other ranks spun.

We had suspected our own layers: five wrappings and several hand-offs for each piece. No function of ours outside the copies and sums reached 1% of the profile. It is the kernel.
Bare sockets, eight threads in pairs, us for each piece:

| | 16 KiB | 64 KiB | 256 KiB |
|---|--:|--:|--:|
| `sendmsg` + `recv` | 12 + 5 | 25 + 15 | 91 + 48 |
| `sendfile` from the node's shared file + `recv` | 12 + 7 | 21 + 21 | 83 + 79 |
| the same from huge pages | 11 + 6 | 16 + 18 | 51 + 62 |

So 8 nodes need 3.9 ms of a core each for TCP alone, and MPI splits that over its ranks. We had high hopes for `sendfile`, but counting references to 4 KiB pages costs what the copy did. It was not built in.

## Options

1. **Waiting ranks use the engine's sockets.** A rank paused halfway through a write would block other communicators' streams, and could write after an error. Not built.
2. **Every rank sums a slice over connections of its own** ("experiment: every rank sums a slice over connections of its own", reverted by the next commit).
3. **Threads beside the engine, which the kernel places where a rank has gone to sleep.** Waking an idle virtual core [is slow](who-drives-the-network.md). Not built.
4. **A thread for each waiting rank, on that rank's core** (kept). The two yield to each other after each piece of work. The thread takes whole turns at the engine, under its lock, and makes the
   long system call and the receiver's checksum after it has let go (`net/deferred_io.hpp`). So the protocol stays single-threaded, and resending is as it was.

Option 2 is three calls: a reduce-scatter in the node, an allreduce among the ranks with the same slice, and an allgather. Three alternated runs, pieces of 128 KiB, on a machine whose other cores were busy:

| | 2 nodes, 1 MiB | 4 MiB | 4 nodes, 1 MiB | 4 MiB | 8 nodes, 1 MiB | 4 MiB |
|---|---|---|---|---|---|---|
| I/O threads | 1,106, 1,152, 1,167 | **3,671, 3,635,** 4,550 | **1,350, 1,426, 1,570** | **5,146, 5,419, 5,430** | **2,249, 2,118, 2,077** | **9,080, 8,296, 8,901** |
| connections of their own | **934, 937, 933** | 4,248, 4,128, 4,081 | 1,808, 1,827, 1,804 | 6,234, 6,417, 6,515 | 2,875, 3,013, 2,903 | 9,671, 10,363, 10,510 |

It wins one case of six, by a fifth. But it does so by rounding each node's sum, which we may not, and a late rank would hold up all three calls. It is also handicapped, by three commits where one would do.
We did not think that one case worth a second protocol, so the library does not choose between these two.

## The count of connections

Linux locks a socket for the whole of a copy, so two cores cannot even read and write one connection at once. With one peer, the threads alone gained nothing. 4 MiB, pieces of 128 KiB, two runs each:

| | 2 nodes | 4 nodes | 8 nodes |
|---|---|---|---|
| before | 5,613, 5,314 | 7,335, 7,670 | 11,146, 9,873 |
| one core, with [direct folds](direct-folds.md) and checksums by the writer | 5,098, 5,407 | 7,008, 8,076 | 9,670, 9,208 |
| I/O threads, one connection to each peer | 5,295, 5,283 | 6,050, 6,486 | **10,144, 8,950** |
| two | 4,086, 4,331 | **5,705, 6,192** | 11,250, 9,170 |
| four | **3,770, 4,203** | 6,312, 6,774 | 9,845, 9,109 |
| four, but the engine makes the checksums | 4,233, 4,530 | 6,107, 6,765 | 9,864, 9,950 |
| four, but ranks yield only when idle | 4,727, 4,480 | 6,228, 7,850 | 11,062, 10,827 |
| MPI | 6,142, 6,457 | 6,367, 6,992 | 7,069, 8,236 |

Bold is what a node now chooses: as many connections in all as it has cores at the link. So a job of more than eight nodes opens no more than it did.

## When it is off

A node decides for each wait, from what it has measured (`engine/rules.hpp`). There is no lending in a tunnel, with fewer cores than ranks, or below 256 KiB (512 on two nodes, where 256 KiB took 420 us against 370).
On a slow link there is one connection to each peer, and below 2.4 Gb/s no lending either.

A yield gives a whole time slice to any other program on that core. So a rank whose yield has taken 1.5 ms lends nothing for 100 ms. With a busy loop on every core, 8 ranks, 4 MiB, two runs each: 17.8 and 17.4 ms became 14.0
and 14.4 on two nodes, and 21.8 and 21.7 became 20.4 and 21.8 on four. With two cores for each rank the threads take the free ones, and 4 MiB gained 15% on 4 and 8 nodes, and nothing clear on 2.

**The simulator does not model I/O threads.** On Karsvik's machine the card copies, in tunnels they are off, and at 10 Gb/s the link is the limit. It would be too pessimistic about TCP at 25 Gb/s and more.
We could try only Linux 7.3. Older schedulers may give the thread no more than half of its core.

## Smaller things

- **Whoever writes a payload hashes it,** while it is in that core's cache. The engine needed about five times as long, under its lock.
- **Results for private buffers are not packed.** The rule took a late rank to mean that cores are spare, but they are all copying out. With a rank late, 2,803 and 2,540 became 2,464 and 2,346 on 2 nodes,
  3,636 and 4,030 became 3,512 and 3,340 on 4, and 6,893 and 5,581 became 5,621 and 5,570 on 8. The modelled step did not move.
- **Staging past the cache** also pays for 2 or 4 ranks of a large machine: 4 to 9% at 4 MiB.
- **The plan was wrong for dozens of calls, or for good.** Forced pieces of 128 or 256 KiB were a quarter faster than the library's choice of 32. It starts large only if a send takes a fifth of a round trip, and took the mean
  over all peers for that. While every core is copying, most messages are read late, so the network seemed far away. It now goes by the nearest peers. Small pieces then made the link seem slow enough to pack for.
  We take that for the cause of the slowdown once seen at 1 MiB on 4 nodes, but could not reproduce it: the first version took 1,976 us there and its successor 1,671.
- No gain beyond the noise, on 4 and 8 nodes: taking turns between staged pieces, reading before writing, no stand-ins, no delegates, no pacing, and fixed socket buffers of 2 MiB.

## Where it stands

The median of three alternated runs after 25 to 30 calls of warm-up, on a machine whose other 16 cores were busy ([every run](../benchmarks/results/long-vectors-loopback.txt)). Each cell is before (ea5763c), now, and MPI. Bold meets its goal.
Only Open MPI is here, since MPICH was slower at every size in our first look. [The published sweep](../docs/performance.md) has both, from a quiet machine.

| nodes | 256 KiB | 1 MiB | 4 MiB | 4 MiB, a rank 5 ms late |
|--:|---|---|---|---|
| goal | no slower | no slower | 1.3 times faster; one node 1.8 | 1.8; one node 2.5 |
| 1 | 118, **112**, 374 | 397, **397**, 1,348 | 2,114, **2,088**, 6,782 | 1,899, 2,057, 5,030 |
| 2 | 486, 488, 376 | 1,765, **1,321**, 1,621 | 6,694, **3,908**, 6,642 | 3,981, **2,674**, 6,902 |
| 4 | 802, 751, 405 | 2,621, 1,683, 1,561 | 9,473, 5,597, 7,183 | 5,321, **3,214**, 6,560 |
| 8 | 1,211, 997, 366 | 3,514, 2,536, 1,428 | 10,608, 8,933, 6,771 | 7,503, 5,664, 7,075 |

- **Eight nodes of two ranks miss every goal, and four nodes just miss at 1 and 4 MiB.** On eight the cores are busy four fifths of the time, and no change of schedule moved the figure. Of a core's 12.8 ms for a step, the benchmark's own work took 2.0,
  the kernel's two copies 1.7, exact sums 1.5, the copy out 1.1, staging 1.0 and checksums 0.3. MPI sends as many bytes, but adds in place and receives into the user's buffer. We must land a result in shared
  memory, verify it and copy it out. The other design tried is option 2 above, which was slower still.
- **256 KiB misses on any number of nodes.** It is bound by hops and system calls, and then has the commit to make: see [expensive sends](expensive-sends.md).
- **One node with a late rank** leads by 2.4, where it should by 2.5. Nothing here was aimed at it. Its floor is [writing 64 MiB of results](within-a-node.md#private-buffers-read-directly-dropped).
- **The first 20 calls or so** still use pieces of 32 KiB, often packed, until every node has timed its sends.
- LAMMPS with 1 MB of mostly zeros, on 4 nodes: 7% faster in the median of four pairs of runs, which ranged too widely to tell. The zeros shorten only the way up.

Elsewhere, the median step before and now. On links shaped to 2 Gb/s it is a tie or slightly worse: 36.4 to 37.9 ms against 36.7 to 37.8 on 8 nodes, with one run of 40.9, and 21.4 to 22.0 against 21.8 to 22.0 on 2. At 10 Gb/s, 4 nodes of four
went from 16.0 and 15.7 to 14.7 and 13.7. With 32 ranks on a core, where none of this is on but the checksums, 18 pairs of runs differed by up to 15% either way, and by +4% in the median. We could not tell that from noise.
