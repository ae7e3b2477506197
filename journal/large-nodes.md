# Folding on nodes of 128 ranks

**Decision.** On a node of more than 64 ranks, a fold does not start while the one 64 pieces before it runs. **This is modelled only:** no machine of ours has such a node.

## The problem

A node of 128 reads 512 MiB to fold, which takes the modelled memory 1,340 us. With 128 pieces, every core took one, and all finished together at the end. Until then the link had nothing to send, and no core was free for a take or a sum.

## Options

`karsvik` with 8,192 ranks, pieces of 32 KiB and rows of 8, four steps, in us. The costs are what-ifs: 15% of the engines' measured ones, and the ranks' at their goals.

| folds at once | 128 nodes of 64 | 64 nodes of 128 |
|---|--:|--:|
| any number | 1,890 | 3,115 |
| **64** | 1,890 | 2,674 |
| 40 | 1,871 | 2,679 |
| 24 | 1,907 | 2,653 |

We took 64, which leaves smaller nodes alone, and is enough for memory twice as quick as the model's. More and shorter pieces would have the same effect, but cost messages. A count of running folds would be one more contended word, where the earlier piece's cell is already there.

## Still to do

Nothing knows of NUMA. One core matches the node's halo blocks, in time that grows with their number. Each rank reads every other's progress when it posts a halo, and the page tables for the inputs still grow with the square of the ranks.
