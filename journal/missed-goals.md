# The goals that had been missed before the data path was rebuilt

We set ourselves goals before we measured. These are the ones that we missed.

| we wanted | we got | because |
|---|---|---|
| **On real machines** | | |
| 2.3 times quicker than the best other library, or 3.2 with a rank late | 2.1 to 2.2, or 2.3 to 3.0 | the network, and the slowest machine |
| With local completion 2.5 times, 4 with one late, 6 with the same one | 2.2 to 2.3, 2.6 to 2.9, 3.6 to 4.0 | the same |
| With one late, 15% less time than our first version | 11% on 32 machines, 1% on 128 | the same |
| Local within 10% of fixed on 128 machines | 25% slower with nobody late | not traced |
| With the same rank always late, half of fixed's time | 28 ms against 44 | TCP competes for that rank's core |
| A run on 1,000 machines | 270 | we could not get more |
| Back to full size 3 s after a fault | 2.5 to 5.5 s with 8,192 ranks | start-up alone takes about 3 s there |
| A prediction within 25% of the real communication time | 28% off on 128 machines, 43% with 8,192 ranks | [the model is too hopeful](../docs/validation.md) |
| On 2 Gb/s links with one rank late, 20% less time than fixed | 7% less | [the other nodes' links are full](background-work.md) |
| Another communicator's short sums delayed a third as much as without pacing | a third on shaped links, but no gain in the model, nor [on capped machines](dropping-queues.md#what-is-left) | [there it waits for the engine](grants-or-gaps.md) |
| Capped links: 85, 200 and 125 ms, and the last 0.75 of the grid's | 83, 184 and **133**, which is 0.79, and 117, 219 and 164 on crowded machines | [see the runs](capped-links-measured.md) |
| With no cap and a rank late, 3 times quicker than the best other library | 1.7, and 1.6 on 128 crowded machines | Open MPI is quicker if it sleeps |
| With no cap, within 3% of 4f2490f | 1 to 3.3% slower on 32 machines, and 13% on 128 crowded ones | not traced |
| Back at full size within 3 s of a fault's end | longer in 2 of 100 loaded jobs, or after a second fault | [retries wait for timeouts](full-size-again.md) |
| **Over loopback** | | |
| Up to 4 KiB, at most 1.5 times MPI's time | up to 2.2 times, on 8 nodes | [the agreement takes extra hops](expensive-sends.md) |
| From 32 KiB, about MPI's time | up to 1.9 times, on 4 and 8 nodes | those hops, and fewer cores sending |
| 4 MiB in 77% of MPI's time, or 56% with one rank late | up to 100%, or 75 to 94% | the cores are the limit |
| 8 bytes on one node in 1.2 times MPI's time | 1.24 times, with 4 ranks | not looked into |
| No program over 2% slower, and LAMMPS with a 2 MB sum 15% quicker | up to 13% slower, and 3% quicker, on 4 nodes | [short sums](short-sums-in-programs.md) |
| 8 bytes and 256 KiB within 1.2 times MPI's time | 1.3 to 2.0 times on 4 and 8 nodes | [the agreement's sends](short-sums-in-programs.md#what-is-left), and the cost of each byte |
| PyTorch on 4 nodes in 80% of Gloo's time | 91 to 99% | [TCP takes the computing cores](pytorch.md) |
| **Modelled** | | |
| `karsvik` in 1,500 us, with a 99th percentile of 1,600, and `one-late` in 1,400 | over twice that | [the cost of our messages](costs-of-bytes-and-ranks.md) |
| Ahead of fixed with a rank late, and within 8% with none | 43 to 47% behind | the same |
| Blocking calls on private buffers level with fixed | 24% behind | the same |
| **Modelled, before payloads had checksums** | | |
| Communication on 128 machines predicted within 25% | 28% too low | [see the validation](../docs/validation.md) |
| The library's plan within 2% of the best forced one | [within 0.5% on four workloads](plan-rule.md), at 2,048 ranks | the others were [last compared](../benchmarks/results/modelled-plans.csv) with one engine a node |
| Values of very different sizes: 1,240 us | 1,525 us, with one engine a node | [wider sums](plan-rule.md) |
| Mostly zeros: 1,070 us | 1,537 to 1,576 us, at 31f4b2d | [the inputs must still be read](zeros.md) |
| A vector in quarters 100 us quicker than whole | level, with one engine a node | that engine had no time to spare |
| On an imitation of fast cards, a prediction within 15% | up to 29% off | [see the validation](../docs/validation.md#fast-links) |
| 4 to 64 KiB: within 15 us of fixed, or 3 if local | 20 to 25 us behind, or up to 5, before our own costs were charged | the agreement takes a round of its own |
