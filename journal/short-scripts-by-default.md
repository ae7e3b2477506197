# What did it take to play short calls from scripts by default?

**Decision.** Between nodes, short calls are always played from [the agreement's script](agreement-script.md), over [datagrams](agreement-over-datagrams.md) where there are any.
Only a node's first rank has connections for them. On 32 ranks a scalar takes half of 0.2.0's time and about the best MPI's. **Every required ratio is still missed.**

## What the switch had changed besides

Under the switch every rank ran an engine, since any might have to send a frame. As a default, that would have given each rank a busy thread, connections and libfabric's memory, and taken the I/O threads from long sums.
And a rank could exit while it still dialled to send its vote.

Now a rank that cannot send a datagram sends nothing. The first rank finds the row on the board, as it already did for lost ones (`Losses::offer_new`). A commit needs every row, so one more look after it finds them all.

| Not chosen | Why |
|---|---|
| Letters to the first rank, as for pieces | A row is published before it is sent, so its letter can come after the commit, when nobody looks. |
| Deciding for each operation beforehand | A partial sum's length depends on the data, and its bound fits no datagram. |

## What the tests found

None was a wrong answer.

| Found by | Fault | Now |
|---|---|---|
| `shortage.every_site` | A join that ran out of memory was tried again, and broke an invariant. | It is never tried again. |
| A tester | On 63 nodes of 10, the 16th sum of 2 KiB failed: each report took a block, and a witness ran out. | A block holds a sixteenth of the script's outcomes. |
| Reading | A cut of TCP alone went unseen while datagrams carried everything. | Every 40 ms of progress, the first rank sends frames that nobody wants. |
| `a_shrink_outlasts_thousands_of_queries…` | Those frames, sent at first during any wait, pushed real reports out of a late survivor's store. | They follow commits only. |
| `a_slow_dead_link_that_holds_up_only_an_acknowledgement…` | Connections were dialled after the first barrier, so a link that died just then evicted a node. | A communicator's first operation takes frames. |
| `runtime.straggler` | A straggler that completes locally no longer got the others' small sum ahead. | Such an operation stays on the engine. |
| `report.Records`, `runtime.paths` | Short calls left no messages in a recording. | They do. |
| ThreadSanitizer | The engine read the entries of a slow operation while they could be reused, and checked only afterwards. | It holds the players' mutex, which its rank needs to complete that. |
| Reading | Lone ranks had a binary tree, however many they were. | A tree has radix 6. That was not timed. |
| Reading | A witness that waited for slow nodes sent its report again whenever another came, and looked every 20 ms for ever. | A row goes again once. After 0.2 s of standstill, the looks are 100 ms apart. |

A datagram that may have waited is timed by the kernel (`SIOCGSTAMPNS`), and a communicator's plays are dropped at its verdict. Frames are still timed when they are read.

ThreadSanitizer now plays the scripted jobs too. For the presum that another process hands back, its build loads the presums' board. That report did not come in four runs without the loads, so they are unproven.
The pause test catches a bug in the agreement, a message that counts before its body is in place, in 16 s.

## Times

90f3ae10 and 11519342 ran in turn, three times each, on an idle virtual EPYC of 32 cores, over loopback with Reno and Debian's libsodium. The figure is the microseconds that a blocking sum adds to a step with 200 us of compute:
the median run, and the range. Every result was checked, and none was wrong. "MPI" is the best of [the same four settings as before](agreement-over-datagrams.md#on-an-idle-machine).
11519342 has idle probes, and the three changes that were dropped below. The code as it stands was not timed.

| nodes x ranks | bytes | 90f3ae10 | scripts | MPI | scripts / MPI | required |
|---|--:|--:|--:|--:|--:|--:|
| 4x8 | 8 | 93 (76-97) | 45 (43-46) | 45 (44-49) | 0.98 | 0.75 |
| | 512 | 110 (89-114) | 46 (46-51) | 48 (46-51) | 0.96 | 0.75 |
| | 4,096 | 127 (119-150) | 74 (74-79) | 78 (77-84) | 0.95 | 0.9 |
| 8x4 | 8 | 115 (113-123) | 56 (54-65) | 64 (62-70) | 0.87 | 0.75 |
| | 512 | 136 (132-156) | 63 (62-74) | 65 (63-70) | 0.98 | 0.75 |
| | 4,096 | 173 (156-180) | 112 (111-122) | 95 (89-103) | 1.18 | 0.9 |
| 2x4 | 8 | 37 (29-40) | 23 (21-23) | 17 (16-19) | 1.38 | 1.0 |
| | 512 | 33 (33-54) | 27 (24-28) | 20 (19-21), of two runs | 1.33 | 1.0 |
| | 4,096 | 43 (42-53) | 42 (40-43) | 29 (28-30) | 1.47 | 1.0 |
| 4x2 | 8 | 76 (67-81) | 34 (30-34) | 26 (26-35) | 1.30 | 1.0 |
| | 512 | 69 (65-93) | 39 (34-39) | 28 (28-33) | 1.40 | 1.0 |
| | 4,096 | 105 (85-124) | 61 (56-71) | 37 (32-39) | 1.66 | 1.6 |

Each row here changes one thing, for 8 bytes. All three runs are shown.

| | 4x8 | 8x4 | |
|---|--:|--:|---|
| 11519342 | 49, 46, 45 | 55, 53, 58 | |
| A row's own player sends its first message | 51, 52, 45 | 63, 57, 64 | It may have a pass of its own too, and then sends twice in a row. So all sends are now passes. **Kept.** |
| Waiting ranks watch the common queue | 45, 46, 44 | 54, 53, 57 | The guess was that they took the board's lines from the reader. Dropped. |
| No prefetch of the next rooms while waiting | 43, 40, 40 | 56, 55, 57 | The guess was that cold rooms made the sums slow. It lost, and was dropped. |
| The general loop after 20 us, and not 80 | 48, 48, 44 | 58, 52, 60 | A trace on a busy machine had suggested 4 us. Dropped. |
| No learning on the first rank | 43, 46, 43 | 58, 67, 60 | Only to see what putting it off could gain. |
| A dummy sum and seal while waiting, to warm the code | 42, 44, 44 | 57, 63, 56 | Not kept. |

A try of AEGIS by preloading conda-forge's libsodium took 300 us. Probably that copy was never initialised, and ran without AES instructions. So AEGIS is still untimed in a job.

### As it landed, in a sweep

90f3ae10 and 02445980 ran in turn, three times, on a like machine whose host disturbed some runs. `bench --sweep -b 8 -e 4096 -f 512 -n 3000 --buffers private --order blocking` gave these median times after the last arrival, in us, and no wrong result.

| nodes x ranks | 8 B: 90f3ae10 | scripts | 4 KiB: 90f3ae10 | scripts |
|---|--:|--:|--:|--:|
| 4x8 | 85 (69-104) | 67 (60-86) | 120 (113-123) | 99 (92-116) |
| 2x4 | 26 (26-27) | **35 (30-39)** | 46 (44-63) | 51 (49-63) |
| 8x1 | 89 (86-104) | **126 (123-171)** | 107 (104-109) | **234 (206-261)** |

**So the default is not quicker everywhere,** as it was meant to be. The loss is not traced. Unlike the table above, this loop has no 200 us of compute between calls, and that table has no 8x1.

## Where the time goes

The time stamp counter was read along the path, for 8 bytes on 4x8. These are the first witness's microseconds after the last rank's call, in the median call of the first run. The other two ended at 39.1 and 35.7.

| Until | us | Of that, in the kernel or waiting for it |
|---|--:|--:|
| the node's report is sealed | 4.6 | |
| the first report has been read | 11.8 | 7.2 |
| the third has been taken | 19.9 | 4.9 |
| the vote is sealed | 23.7 | |
| the first vote has been read | 29.6 | 5.9 |
| the commit | 34.4 | 2.6 |
| the last rank returns | 37.6 | |

So about 21 us are two sends of 6 to 7 us, and five reads in a row. Each further datagram costs the one reader 3 to 3.7 us. Our own code takes 17 us in some twenty steps, none over 2 us.
With these system calls, two hops alone take 13 us. **The largest part that can go is the reading in a row: 10 us,** which would bring 4x8 to about 0.75.

## Still to do

1. **Several readers.** A datagram for a rank that computes must still be read, so the first rank's thread needs the others' sockets and keys, or each rank its thread. Two witnesses for four nodes would save one read.
2. **4 KiB** is bound by Debian's cipher, and a body is sealed once for each receiver.
3. **Sums of 1 KiB in flight** still go one by one. One verdict must carry a window's results, so this needs a change to recovery.
4. **A job's first vectors, and ranks that secretly share cores,** are as they were. Both cases use 30 kB, which the engine sums.
5. **Nothing of the old short path could go.** The agreements of halos and long sums use its datagrams and naps. The baselines, a straggler's small sums and the simulator use its values.
6. **The radix ignores the network,** though the plan knows it. By the script, four to nine lone ranks take three hops where the engine took two, so a long link loses. Four of them, 10 ms apart, took 37 ms for each sum of 1 KiB
   in one run on a busy machine, against 20 for two hops. Build the script for the plan's radix. `most_agreement_rows` already sizes the boards for that.
