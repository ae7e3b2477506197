# All-to-alls, gathers and scatters

## The problem

An MD code needs an all-to-all for its FFT and a gather for its trajectory, and users built both from `lc_halo`. The goal on 32 ranks as 4 nodes, with blocks of up to 4 KiB, was half the best MPI's time
for uneven blocks, and at most its time for even ones. A prototype had reached that by gathering the parcels of a node's ranks into one message for each other node.

## What was built

[The six calls](../src/runtime/block_calls.cpp) only make the lists of a halo exchange, in which the type and the root are compared too. No engine knows of them. So they take [the halo's script](halo-script.md) where that is on, and otherwise the halo's old path.
Empty blocks are left out, so a sparse all-to-all costs what a halo does.

**Gathering by node was not built, and the goal is missed.** It belongs inside the exchange, whose script is one rank's, and which was being written at the same time. Two halos in a row, one within the node and one between nodes,
would pay two agreements, and the middle rank would not know the sizes of uneven blocks.

## Figures

[`all_to_alls.c`](../benchmarks/interfaces/all_to_alls.c), beside Open MPI 4.1 at its defaults, in us. Three ranks on three nodes of a busy machine, one run, so these are rough:

| even blocks of | Open MPI | by default | with the halo's script |
|--:|--:|--:|--:|
| 512 B | 29 | 121 | 69 |
| 4 KiB | 36 | 152 | 86 |
| 32 KiB | 85 | 200 | 254 |

## What is left

- Parcels by node. Until then the script gives each rank a connection to every other, which does not suit thousands of ranks.
- The shim and PyTorch do not use these calls, since they are slower than MPI's. `bench --sweep` does not time them.
- The pause test and the client of `tests/faults` do not draw them, nor sums of terms. `checkpoints.InOtherCalls` kills a node within them.
