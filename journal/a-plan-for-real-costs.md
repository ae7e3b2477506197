# A plan and a schedule for real costs

**Decision.** Stripes get the same pieces as one engine, 64 KiB for a long vector, and need only one round each. A driver whose engine is idle takes bodies, an owner sums each level as soon as it is complete,
and bodies wait in their slots while all of a node's ranks compute. **`karsvik` is still far from 1,500 us.** It is ahead of the fixed grid with the costs that we expected, and [behind it with the one table measured since](#measured-afterwards). A dozen other changes to the schedule gained 2% at most, also together.

Figures are modelled mean steps in us on `karsvik.toml`, with library buffers, one seed, and 2 to 10 steps, so differences under 15 mean little. Only those of one row compare.
*Measured* costs are those of 23a3fc86. *Likely* costs are made up from them, for the cheaper engine that was being written: 0.65 of the engines' and of a claim, 0.75 of a call, and 0.95 of the kernels'.

## Where the time went

`karsvik` took 1,964 with measured costs at 2,048 ranks. This is what halving some of the table's rows gained:

| all the engines' | all the ranks' | sending a contribution | receiving one | a rank's call | a local piece | receiving a control message | a result | any other |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 288 | 93 | 131 | 64 | 62 | 61 | 47 | 42 | 8 to 41 |

Each stripe's engine had about 1,000 us to do, one thing after another. **The fixed grid was ahead because it had been tuned, and we had not:** it played 64 pieces, and our rule gave 94.
That rule came from a made-up table, cheaper than any that was ever measured. It also cut 1 MiB into 64 pieces or more, to give each stripe four rounds.

## What was kept

| Each alone | Costs, ranks | | before | after |
|---|---|---|--:|--:|
| Pieces of 64 KiB, in place of 40 | measured, 1,024 | `karsvik` | 2,005 | 1,791 |
| | engines at 0.6 | | 1,686 | 1,661 |
| One round for a stripe: 1 MiB in pieces of 32 KiB, not 16 | likely, 1,024 | `one-late`; `calm` | 1,476; 1,261 | 1,395; 1,155 |
| 2 MiB in pieces of 64, not 32 | | | 1,484; 1,288 | 1,462; 1,281 |
| An idle driver takes | likely, 1,024 | `karsvik`; `calm` | 1,669; 1,550 | 1,638; 1,523 |
| | at 7 GB/s a core | `karsvik` | 2,128 | 2,041 |
| | about the measured | | 1,739 | 1,737 |
| Each level is summed once it is complete | likely, 2,048 | `one-late`; `calm` | 1,621; 1,616 | 1,619; 1,605 |
| the same, where owners leave out the whole late node | likely, 8,192 | `one-late` | 1,736 | 1,709 |
| the same, over TCP at 100 Gb/s | 512 | `one-late`; `calm` | 4,005; 3,942 | 3,997; 3,966 |
| Bodies wait for late ranks | likely, 1,024 | `node-late` | 2,198 | 1,901 |
| | with private buffers | | 2,208 | 2,224 |

The first two removed the stripes' own rule for pieces. They matter most to small jobs, whose rows were too long to be divided at all. With the first four changes and measured costs, `one-late` on 16 nodes
fell from 1,962 to 1,622, and from 2,004 to 1,460 with 1 MiB. One slow link now costs 5% over `calm` at 1,024 ranks, and 18% without relief.

The model charges all that the engines do on a computing node to one rank, where a kernel would probably use two cores. So expect about half that gain for `node-late`, which we did not time for real.
At first the engine took the waiting bodies while the ranks copied their private inputs, which read 2,296.

A piece's route is also worked out once for the plan. We did not time that alone: in an earlier profile the schedule had only 0.1 to 0.3 us of an end's 4.

## What limits the step now

From records at 8,192 ranks with likely costs, in us after the late rank has come:

- A node has about 3,400 us of work before the results, for eight cores. So the last early fold ends at 50 to 90.
- A level on the way up takes 60 to 70, of which the sum is half. The others' last sums reach their roots at 320, after the late input.
- The way down takes 100 to 150, since every link is sending all the time.
- **A burst slows a node's sending too.** A node with duties above its row sends up to 78 pieces, and cannot begin before about 230. That alone ends at 560.
- The agreement then takes 95: 45 up and 45 down. With control messages at half their cost the step gains 37.

With engines, claims and calls that cost nothing, and the kernels as they are, `karsvik` takes 1,598 in place of 1,737. So 1,500 needs fewer bytes or quicker kernels as well.

## What did not help

Likely costs. Each shortens one of those chains, and the next one then sets the time. The trials are in afc85e4c, 18061244, 14b2a29b and b2a5814d.

| Trial | Ranks | | without | with |
|---|--:|---|--:|--:|
| The last three rounds in half-size pieces | 8,192 | `one-late` | 1,709 | 1,684 |
| the same, with about the measured costs | 1,024 | `karsvik` | 1,739 | 1,767 |
| The late node sends straight to the roots | 8,192 | `karsvik`, two seeds | 1,765; 1,743 | 1,761; 1,826 |
| Owners leave out the whole late node, not one rank | 1,024 | `karsvik` | 1,623 | 1,638 |
| Sums go ahead sooner, and owners go on sooner | 8,192 | `karsvik` | 1,765 | 1,766 |
| The late input is copied before any other work | 8,192 | `one-late` | 1,709 | 1,733 |
| Three addends make a task, once the folds are over | 8,192 | `one-late` | 1,709 | 1,703 |
| The engine itself takes what it must pass on | 8,192 | `one-late` | 1,709 | 1,716 |
| Idle drivers also fold | 1,024 | `karsvik`; about the measured costs | 1,638; 1,737 | 1,619; 1,748 |
| A node whose link is behind hands results to a neighbour, by ten rules | 1,024 | eight times the bursts | 1,717 | 1,705 to 1,737 |
| Rows of 4; of 16; eight rows in a group | 8,192 | `karsvik` | 1,765 | 1,748; 1,794; 1,762 |
| Rows of 4 | 2,048 | `calm`; `slow-link` | 1,575; 1,652 | 1,598; 1,756 |
| A vector's reports climb a tree of radix 8 to 10 | 8,192 | `karsvik`; `one-late` | 1,737; 1,692 | 1,724; 1,702 |
| Three stripes, with pieces of 40 KiB, against two with 64 (engines at 0.6) | 1,024 | `karsvik` | 1,661 | 1,742 |

We had worked out 75 to 110 us for the half-size pieces, and expected 50 of handing on. A driver that folds would also lose its engine's cache, which the model does not charge.

## Should ranks verify, sum and pass on by themselves?

These are bounds: the model was told that the work is gone or moved, and nothing was built.

| `karsvik` | Ranks | without | with |
|---|--:|--:|--:|
| Addends are verified inside their sums, which take a fifth longer | 8,192 | 1,765 | 1,728 |
| Results are passed on before they are taken | 8,192 | 1,765 | 1,740 |
| Both, with half-size last rounds and the straight way to the roots | 8,192 | 1,765 | 1,728 |
| One poster keeps a fifth of the engines' work, and ranks pay the rest with their claims | 1,024 | 1,638 | 1,593 |
| the same, at 7 GB/s a core | 1,024 | 2,041 | 2,071 |

So spreading the engines over all ranks gains under 3% if sharing the protocol's state between processes is free, and loses on slow cores. Stripes stay.

## Measured afterwards

One call on 32 cores of a virtual EPYC (family 25), with all that was kept and the cheaper engine. **The table is of one run, in which the host took cores away and the script warned that its costs were too high.**
An end read 4.8 us and a claim 4.2, against the likely 2.8 and 1.5. The engines had 2,051 us in a step, and the grid's 1,235. With every turn, in another run, an end read 6.0.
Modelled with it at 8,192 ranks, seed 4712, three steps:

| | `karsvik` | with every turn | `one-late` | `calm` | `node-late` | `slow-link` | `karsvik` at 7 GB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| The library's own plan | 2,021 | 2,003 | 2,020 | 1,974 | 2,248 | 2,031 | 2,516 |
| The fixed grid | 1,945 | | 1,948 | 1,744 | 2,343 | | 2,395 |
| An ideal rival: that grid with no checks and none of our costs | 1,508 | | 1,509 | 1,167 | | | |

On [the rig](rig.md) at 50 Gb/s, exposed us of three real runs of 60 steps / the prediction from that table. Nodes of seven ranks have stripes, and their cards were late with 27% of the payloads.

| 3 nodes of | | library | `grid` | `grid-agreed` |
|--:|---|--:|--:|--:|
| 4 | `calm` | 2,060; 2,025; 2,060 / 2,307 | 1,913; 1,965; 1,903 / 2,461 | 2,064; 2,105; 2,066 / 2,348 |
| | `one-late` | 1,325; 1,122; 1,311 / 1,507 | 1,211; 1,142; 1,170 / 1,972 | 1,431; 1,519; 1,465 / 1,922 |
| | `karsvik` | 1,045; 1,331; 1,109 / 1,512 | 1,186; 1,170; 1,221 / 1,974 | 1,448; 1,482; 1,449 / 1,924 |
| 7 | `calm` | 2,379; 2,390; 2,214 / 3,003 | 2,300; 2,393; 2,210 / 2,774 | 2,494; 2,500; 2,429 / 2,837 |
| | `one-late` | 1,330; 1,178; 1,154 / 2,177 | 1,230; 1,270; 1,322 / 2,388 | 1,548; 1,507; 1,566 / 2,471 |
| | `karsvik` | 1,292; 1,327; 1,282 / 2,179 | 1,332; 1,378; 1,293 / 2,393 | 1,634; 1,461; 1,535 / 2,472 |

**Both aims are missed.** With a late rank we are still level with the plain grid, and only four of 18 predictions are within 15%. This time all were too slow.
