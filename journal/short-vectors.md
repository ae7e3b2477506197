# Short vectors between nodes

## The problem

Real programs sum a few hundred bytes to a few hundred kilobytes. At 264 bytes our time doubled: the value no longer rode on the commit, so it went to a
root and back, and only then did the reports and votes begin. On loopback that was three times Open MPI's time, and modelled at 8,192 ranks 48 us
against 19.

No schedule for the data can mend that. A node may acknowledge only a result that it holds, so the commit always comes after the data, and takes as long
as a whole 8-byte allreduce. An all-to-all exchange would save one hop of four among two or three nodes, and nothing among more. The only way to save
the round is to let more ride on the commit.

## How much can ride

A node that has contributed may miss the commit, so recovery's verdict must bring it the result. The verdict is gossiped in datagrams, and a paused rank
finds it in its socket's buffer. Longer datagrams could weaken promise 4 in three ways: some networks drop fragments, a fragmented datagram is lost more
often, and a buffer holds fewer.

| option | |
|---|---|
| 1 KiB everywhere | Needs no change in recovery, whose window was that large already. Misses LAMMPS's 3.7 KB. |
| 4 KiB everywhere | 20,000 seeded faults with packets of 1,400 bytes break no promise, but 1,772 leave a rank in doubt where 1,498 did. And that model has no firewall. |
| The result in datagrams of its own, after the verdict | Any size. But a second protocol, which must finish before the survivors exit. Not built. |
| **What fits one packet, from 1 to 4 KiB** | Each process reports its MTU and its socket's buffer at start-up, and the least counts. |

We stopped at 4 KiB even where packets are larger. With 60,000-byte packets on links capped at 50 Mbit/s, one round of gossip among 32 nodes would take
160 ms at 32 KiB, by arithmetic, and we could not test that.

A window holds one long result at most, and 64 bytes beside it, so that a scalar and a short vector still overlap. The Spin model has that rule, and fails
without it. **The price** is that many requests of 1 to 4 KiB in flight are now agreed one after another, where as vectors they overlapped.

Only the first witness's vote carries the result. In a broadcast the nodes that have only zeros send nothing.

The simulator had never charged the engine for adding small values. It does now.
