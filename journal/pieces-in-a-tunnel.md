# Pieces in a tunnel: middling vectors, and crowded nodes

**Decision.** Where packets pass through a tunnel, a piece is at most about a node's share of the vector, and at least 4 KiB for each rank of a node.
The first bound made sums of 20 KiB to 1 MiB two to three times quicker on capped links. The second halved the step of 8,192 real ranks. Both amend [the rule](plan-rule.md).

All figures are real, with private buffers and agreed completion ([raw](../benchmarks/results/machines/capped-trials.jsonl)). We had only ever timed 4 MiB under a cap, and only with two ranks a machine.

## Middling vectors

On 32 two-core machines at 400 Mbit/s, LAMMPS spent 57 ms of a step on its 300 KiB sum with the shim, and 36 on Open MPI. The rule kept pieces of 32 KiB or more, since messages are dear in a tunnel.
So ten nodes owned a piece each, and took in 31 copies of it and sent out 31, while the links of the other 22 were idle. The first calls of a size had pieces of over 100 KiB, which overflowed the queue as well.

Blocking sums, in ms after the last arrival, as the median call of a single run:

| pieces, and rows | 5 KiB | 19 | 75 | 300 | 1,200 |
|---|--:|--:|--:|--:|--:|
| the old rule | 19 | 31 | 44 | 62 | 179 |
| 32 KiB, 8 | 21 | 24 | 32 | 33 | 74 |
| 8 KiB, 8 | 14 | 16 | 22 | 36 | 71 |
| 8 KiB, 32 | 17 | 18 | 20 | 31 | 64 |
| 4 KiB, 32 | 14 | 17 | 21 | 30 | 75 |
| Open MPI, the better of two algorithms | 9 | 13 | 24 | 36 | 82 |
| **the new rule,** on other machines | 14 | 13 | 18 | 23 | 60 |
| 4f2490f on those | 13 | 29 | 40 | 86 | 396 |
| with no cap, the new rule, two runs | 11, 8 | 10, 10 | 14, 15 | 16, 16 | 23, 23 |
| with no cap, 4f2490f | 11, 10 | 10, 11 | 11, 12 | 16, 18 | 33, 29 |

Short rows would do nearly as well, but add two hops to every call. The link's rate would be the right thing to go by, but a short vector does not show it. So the bound holds with no cap too, and there **75 KiB takes 3 ms longer.**
At 5 KiB Open MPI still leads. On 128 machines the hops decide, and the plans that we tried were within a fifth of each other.

## Crowded nodes

With 8,192 ranks on 270 one-core machines at 400 Mbit/s, and one rank late, the step was exposed for 600 to 680 ms. Single runs:

| pieces, and rows | the old rule | 16 KiB, 16 | 64 KiB, 8 | 64 KiB, 16 | 128 KiB, 16 |
|---|--:|--:|--:|--:|--:|
| exposed ms | 664, 600 | 813 | 278 | 317, 226 | 267 |

The rule takes a slow call for a slow link, and shortens the pieces. Here 30 ranks share a core and each handles every piece, so shorter pieces made the call slower still. We first blamed the connections that a late node's pieces open, 450 to 570 sockets a machine,
but without joining at the root the step took 683.

What matters is the ranks for each core, but nodes must agree on the plan and know only each other's ranks. A node with many ranks and as many cores therefore gets longer pieces than it needs. We have not measured what that costs.
