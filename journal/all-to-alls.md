# All-to-alls, gathers and scatters

## The problem

An MD code needs an all-to-all for its FFT and a gather for its trajectory, and users built both from `lc_halo`. The goal on 32 ranks as 4 nodes, with blocks of up to 4 KiB, was half the best MPI's time
for uneven blocks, and at most its time for even ones. A prototype had reached that by gathering the parcels of a node's ranks into one message for each other node.

## What was built

[The six calls](../src/runtime/block_calls.cpp) only make the lists of a halo exchange, in which the type and the root are compared too. No engine knows of them. So they take [the halo's script](halo-script.md).
Empty blocks are left out, so a sparse all-to-all costs what a halo does.

## Crates

A rank's parcels for two or more ranks of one node leave as one [crate](../src/script/crate.hpp), if they average at most 64 KiB or it has over 64 peers. One of those ranks reads it, or [on shared cores](halo-script.md#ranks-that-share-cores) the node's first, and shows it to the others in its [dock](../src/shm/dock.hpp).
To their scripts a dock is one more carrier, so early, double and foreign parcels needed no new code. On 4 nodes of 8, a rank sends and reads 3 messages in place of 24.

| Not chosen | Why, by reasoning alone |
|---|---|
| One message for several senders, as in the prototype | It would save two of a rank's three datagrams for the shortest blocks. But it waits for the node's other ranks, and a halo's senders are not known until all have come. |
| Two halos in a row, within the node and between nodes | They pay two agreements, and the middle rank does not know the sizes of uneven blocks. |
| Crates only in all-to-alls | Programs also build those from `lc_halo`, and would need a connection to every rank. |
| A reader that is always rank *i* | It may be no peer, and then neither polls nor expects anything. |

**The price.** The reader's process lands a crate before its rank has entered, but reads no datagram until then. So if that rank is late, a short crate reaches the others only when it is sent again, after up to about 0.1 s.
Only local completion can notice that, and `LATECOMER_DISABLE=merged-messages` avoids it. The limit of 64 KiB was not tuned.

## Figures

**Before crates.** [`all_to_alls.c`](../benchmarks/interfaces/all_to_alls.c), beside Open MPI 4.1 at its defaults, in us. Three ranks on three nodes of a busy machine, one run, so these are rough:

| even blocks of | Open MPI | by default | with the halo's script |
|--:|--:|--:|--:|
| 512 B | 29 | 121 | 69 |
| 4 KiB | 36 | 152 | 86 |
| 32 KiB | 85 | 200 | 254 |

**With crates,** at d55c7c3d on an idle virtual EPYC, as 4 nodes of 8 over loopback: the median of three runs, and their range. Every word was checked. Crates were not timed by themselves.

| blocks of | even: Open MPI | ours | / MPI | uneven: Open MPI | ours | / MPI |
|--:|--:|--:|--:|--:|--:|--:|
| 64 B | 84 (82-86) | 135 (130-140) | 1.6 | 370 (349-405) | 139 (136-149) | 0.38 |
| 512 B | 381 (369-417) | 184 (175-193) | 0.48 | 366 (363-418) | 160 (160-167) | 0.44 |
| 4 KiB | 536 (478-547) | 405 (385-1,437) | 0.76 | 471 (417-517) | 357 (295-892) | 0.76 |

That is against Open MPI's defaults only. **The goal names the best tuned MPI, and is not met:** beside the prototype, in another series, that took 48 to 134 us for even blocks and 243 to 290 for uneven ones. The slow run of 4 KiB was not traced.

## What is left

- At 8,192 ranks on 1,024 nodes, a rank has 1,023 crates each way, and by arithmetic about 3 MB of tables for each call in flight. No job of that size has made an all-to-all.
- The shim and PyTorch do not use these calls, since they have not been shown to be as quick as MPI's.
  PyTorch's own versions are already one halo exchange of the same blocks, and so get crates too. These calls want one buffer without gaps, so a list of tensors would cost a copy.
- The pause test and the client of `tests/faults` do not draw them, nor sums of terms. `checkpoints.InOtherCalls` kills a node within them.
