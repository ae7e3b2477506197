# The long sum's script over TCP

**Decision.** Rank *i* of a node writes only to rank *i* of another, on its own `net::Transport` and through its own pacer. On a slow link, or on shared cores, the ranks hand
their pieces to the first rank instead, whose pacer is then the node's one limit. The code is [`frame_carrier.hpp`](../src/runtime/scripts/frame_carrier.hpp), behind `LATECOMER_SCRIPTS=long`.
**So far it is no quicker than the old path:** 3 to 5% slower on fast links, mostly within the ranges, and 8% slower on capped ones.

## The problem

The first carrier was right but plain. Whichever process finished a row sent it, to a reader chosen by the piece, so two nodes could have ranks x ranks connections.
Nothing was paced, though pacing [halves the time on capped links](dropping-queues.md). An addend that came before its reader had entered was copied twice.
And only a process with one of the old drivers reported a cut.

A prototype had taken a quarter off 16 nodes of 2, with ranks that take a piece from socket to sum to socket. But there any rank could read any socket, and nothing was paced.

## Who sends, and to whom

These options were weighed by reasoning. Only the third was built.

| Option | For | Against |
|---|---|---|
| The piece names the reader, and whoever plays a row sends it. | Addends always meet at one core. | Every pair of ranks ends up connected. |
| The piece names both ends, and its sending rows are pinned to that rank. | Likewise, with few connections. | A rank that is late, computes or is still staging holds up its share of the pieces, until its engine's thread wins a core. Each rank needs a second queue, since a player looks only at a queue's first free row. |
| **The sender's place in its node names the reader.** | Few connections, whoever plays. No row is pinned, and the player needs no change. | An addend that was played in another's stead lands at another core than its fellows. |

All rows of a piece stand in one rank's queue, the same on all nodes of one size. So unless a row is taken over, the third option does what the second would.

- **A rank that is late or computes** has its rows taken by those that wait, and they send on their own connections. Its engine's thread only reads.
- **An addend that comes before its reader has entered** lands in a spare block, and is summed from there. A result cannot come so early, since it counts that rank.
- **A body is verified once,** by the transport. The head carries the digest, so a result goes on without another pass.

**The bound.** A process exchanges pieces with one process of each neighbour in the grid: at most 31 in its row, and 7 for each further level, so 45 on 1,000 nodes.
Each takes a connection for pieces, and perhaps one for heads. From a larger node at most four ranks write to it, since the rest hand their pieces over.
On shared cores only a node's first rank has connections for pieces. The agreement's heads are never handed over, so on very ragged nodes they are not covered by the four. No job of 1,000 nodes was run.

## One limit for a node

| Option | Why not, or why |
|---|---|
| A pacer in each process, with backlog and rate in shared memory. Not built. | A backlog goes stale while its process is away. Urgency does not hold between processes. And each pacer would need eight times as long to see an epoch's 32 payloads. |
| **Hand the pieces to the first rank whenever a limit matters.** | That is the old path's one pacer, unchanged. It costs a hand-off, on links where cores are to spare. All ranks still fold. |

A job begins with hand-overs. The first rank lets all send once it knows the link's rate, that is above 2.4 Gb/s and no tunnel's, it has no limit on the rate, and ranks have cores of their own.
It measures the rate from what all ranks have read: by its own share alone, a link that eight ranks use would seem slow, and the choice would swing.
With `LATECOMER_PACING=off` all always send. With a fixed window, or `LATECOMER_DISABLE=io-threads`, only the first does.

Above 2.4 Gb/s each process has a backlog limit of its own, as the old stripes had. So there the limit is *not* shared until a hidden queue shows itself.

## Pieces

When this was built no observation rode on a script's commit, so the selector could not size its pieces. Over sockets the rule is fixed: a piece for each node, down to 2 KiB; then one for each rank of each node, down to 32 KiB;
then whole rounds of those, of 128 KiB at most. So a job's first sum is spread like any other.

## Results

Exposed ms of the real step: 32 ranks, 4 MiB, private buffers, nodes as network namespaces on an idle AMD EPYC of 32 cores. Median and range of three runs of 40 steps in turn, every answer checked.
The scripts are a104bf52. MPICH 5 ran nonblocking and in place, and was not tuned again. No other peer ran.

| | 4 x 8, calm | 4 x 8, one late | 16 x 2, calm | 16 x 2, one late |
|---|--:|--:|--:|--:|
| MPICH 5 | 10.3 (10.3 to 10.9) | 7.3 (7.3 to 7.5) | 13.0 (13.0 to 13.1) | 10.1 (9.6 to 10.2) |
| 90f3ae10 | 7.6 (7.5 to 8.1) | 4.3 (4.3 to 4.5) | 13.8 (13.5 to 14.4) | 9.7 (9.4 to 9.8) |
| **scripts** | 7.9 (7.8 to 8.0) | 4.5 (4.3 to 5.1) | 14.5 (14.3 to 14.7) | 10.1 (9.5 to 11.4) |
| but only the first rank sends | 10.8 (10.6 to 11.4) | 6.5 (6.2 to 6.6) | 14.7 (14.4 to 14.8) | 11.0 (10.7 to 11.4) |
| but with pieces of 32 KiB | 8.1 (8.0 to 8.5) | 4.4 (4.4 to 4.6) | 15.8 (15.5 to 17.0) | 12.8 (11.0 to 13.1) |
| but unpaced | 8.0 (8.0 to 8.2) | 4.7 (4.4 to 4.8) | 14.4 (14.1 to 14.6) | 11.0 (10.8 to 11.7) |

- **All ranks sending** takes 27 to 32% off 4 x 8, and nothing that shows off a calm 16 x 2.
- **Longer pieces** take 8% off a calm 16 x 2, and nothing that shows off 4 x 8.
- **The pacer** costs nothing that shows on these links.
- The queues, and summing early addends in place, were not timed by themselves. The scripts had no direct folds, early folds or late root here, which the old path has.

A second set, likewise, at 4c9e91f8. The capped job has 8 nodes of 2 on 16 cores, and links of 400 Mb/s behind hidden queues of 1 MiB (`scripts/shaped_lab.py --hidden`). The job on four cores has 15 steps.

| calm | capped | capped, unpaced | 4 x 8 on four cores | 16 x 2 |
|---|--:|--:|--:|--:|
| 90f3ae10 | 156 (152 to 157) | 178 (175 to 183) | 17.6 (15.1 to 18.9) | 13.1 (12.9 to 13.6) |
| **scripts** | 168 (168 to 180) | 197 (197 to 198) | 19.5 (17.3 to 22.9) | 13.6 (13.5 to 13.9) |
| but with pieces of 64 KiB | | | | 14.4 (14.2 to 15.4) |
| but with pieces of 256 KiB | | | | 14.5 (14.2 to 14.7) |

- **Pacing through the first rank** takes 14% off the capped job, and takes 12% off the old path. This lab does not show the halving that real capped machines did, for either.
- **The scripts lose 8% there,** and 10% unpaced. We suspect that they do not pack payloads, or that their pieces are too long for such a link. Neither was tried.
- In a profile of the whole 16 x 2 program, `copy_lines` and `memmove` have 21%, the sockets' copy 4%, the sums' kernels 4%, and looking for rows 0.6%. The engines' threads have 11 to 12%, on cores that their ranks need.

One rough run on a crowded machine, with only the incoming links capped and a queue of 6 ms, was *quicker* unpaced: 229 ms, against 349 paced and 359 on the old path. That was not followed up.

## Faults

`tests/faults/drive.py` played its 36 usual scenarios once with `LATECOMER_SCRIPTS=long`, and once more with `LATECOMER_PACING=off`, so that all ranks send. No promise was broken.
Its scenarios on request, such as rails and jammed links, were not played. `ScriptedSums` of `tests/runtime/reconnect_test.cpp` resets either kind of sender's connection, and counts the connections.

## Wrong guesses

- **That ranks on their own sockets were the prototype's quarter on 16 nodes.** Its notes inferred that, since no switch explained the gain. Here one sender for a node is as quick as two, so the gain lies elsewhere.
  The prototype also had direct folds, huge pages, warm landings, and no second thread on a rank's core.

## Still to do

[A later page](long-sums-slowest-rank.md) has the breakdown, and the list as it now stands.

- Find that quarter. Land addends in a few warm blocks, and keep the engine's thread off a core whose rank is staging.
- A rank's turn at its transport is still the whole engine's turn, with one `epoll_wait` and the players' mutex.
- Let the selector size the pieces again. Payloads are not packed on slow links, and damage is not counted for the status.
- Share the backlog limit on fast links, and measure two rails and links of 10 Gb/s.
- The butterfly as a builder, for 8 to 256 KiB.
