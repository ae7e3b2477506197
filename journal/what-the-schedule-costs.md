# What the schedule costs, once the engines cost nothing

**Decision.** Ranks make final folds before they take results that stay on the node. Nothing else that we tried in the schedule, the plan or the pacer gained 1% of `karsvik`. **With this schedule it cannot be much under 1,490 us, whatever our code costs.**

All figures are modelled mean steps in us on `karsvik.toml`, with library buffers, agreed completion, and 4 to 8 steps. The tables of costs are made up:

| | engines | folds, sums, takes |
|---|---|---|
| *free* | 0.08 of those in 989cd1c2 | 0.7 and 0.8 of the kernels' model; 1.2 copies |
| *cheap* | 0.2 of them | 1.0, 1.2; 1.4 |
| *likely* | about 1.5 us an end | 0.9, 0.9; 1.1 |

## Where the time goes

*Free*, one engine, 2,048 ranks, pieces of 32 KiB in rows of 8. From the record of one step, in us after the late rank's arrival:

| | `one-late` | `karsvik` |
|---|--:|--:|
| its first piece leaves, after the halo has been posted | 17 | 17 |
| the median node has its first result | 60 | 60 |
| its last piece has reached its owner, and has been summed at its root | 197, 229 | 197, 223 |
| the median node has its last result | 285 | 300 |
| the last node has | 304 | 392 |
| the step ends | 339 | 433 |

Every link must receive for 170 us, and a burst takes 120 from one of them in nearly every step. That node cannot begin before results come. So a step is 1,100 + 170 + 120 + the *latency* + 35 for the agreement,
where the latency is from the arrival until a piece is everywhere, less that piece's wait to leave the late node. It is 60 for the first piece, which gives the bound, and about 100 for the last.

The latency grows since every node must also send for 170 us, with no slack at all. The duties above the rows come in lumps, and a queue that they leave never drains.
A hop that takes 4 us on an idle link takes 10 to 12 on average, and the take and the turns at each node add 6.

In `one-late` the late node's own row ends 19 us after the median. Its owners send a quarter more than others: the relays, and the late node's results.

## What we tried

*Free*, as above:

| | `calm` | `one-late` | `karsvik` |
|---|--:|--:|--:|
| as it is | 1,255 | 1,434 | 1,512 |
| roots pack their results, in 7 bytes an element | 1,282 | 1,422 | 1,507 |
| rows of 4; of 16 | 1,268; 1,264 | 1,475; 1,440 | 1,514; 1,517 |
| upper levels of 4; of 32 | 1,279; 1,369 | 1,439; 1,475 | 1,513; 1,523 |
| pieces of 24 KiB; of 48 | 1,249; 1,303 | 1,429; 1,462 | 1,512; 1,543 |
| *over more steps:* as it is | 1,260 | 1,436 | 1,518 |
| no pacing | 1,264 | 1,441 | 1,519 |
| a fixed window of 256 KiB, so that less waits in the card | 1,249 | 1,434 | 1,522 |
| *over fewer:* the fixed grid, with plain sums and no agreement | 1,188 | 1,490 | 1,511 |

- **Packing** is the only one that attacks the bytes. With *cheap* costs it loses 4 to 50 us, since each result then needs a task on every node.
- **A wrong guess:** in one record a node in a burst got its last 13 pieces slowly, from a sender that still left gaps. Without any pacing the mean is the same.
- **Worked out, not built:** the others' sum predicts the top 18 bits of a result. If nodes were sent those while they wait, 6 bytes an element would do afterwards, and save 42 us.
  That is the only way that we see to get clearly under 1,500. It needs a codec, and cores to run it.

`slow-link` is 11% over `calm` with *free* costs and 15% with *cheap* ones, at 1,024 ranks. The substitutes' extra sums are what is added.

## Where the cores are the limit

With real costs the early ranks have not finished their folds when the late one comes. Results then compete with folds, and used to come first. But other nodes wait for a fold, and only this one for a result that it need not pass on.
1,024 ranks, the library's own plan, on a seed and workloads that the trial had not used:

| | `calm` | `one-late` | `karsvik` | `diffuse` | `few-late` |
|---|--:|--:|--:|--:|--:|
| *likely*: takes first | 1,460 | 1,545 | 1,579 | 1,828 | 1,543 |
| **folds first** | 1,413 | 1,538 | 1,575 | 1,782 | 1,521 |
| and the ranks that drive stripes fold too | 1,410 | 1,539 | 1,571 | 1,773 | 1,516 |
| the costs of 989cd1c2: takes first | 2,181 | 2,262 | 2,258 | 2,522 | 2,284 |
| **folds first** | 2,154 | 2,262 | 2,248 | 2,503 | 2,251 |
| and the ranks that drive stripes fold too | 2,186 | 2,347 | 2,357 | 2,547 | 2,314 |

With private buffers the order makes no difference. Folds before the sums, or before everything, lost 8 to 81 us against folds first.

The late node is the last to finish its folds, by about 130 us with *cheap* costs. It has had one core fewer, and must copy each library piece that follows a sum ahead.
We let it decline its share beforehand, as an oracle would. That lost 9 to 13 us, probably since it then hears from nobody and sends no sums ahead. So [claims](claiming-the-root.md) were not extended to several rows.

## Seen and left alone

`node-late` takes 2,137 with *likely* costs, 600 more than `one-late`. While all the node's ranks compute, its engines take the row's contributions themselves, on those ranks' cores. The model charges all of that to one rank, which so comes 590 us late.
A kernel would spread it over three. Leaving such bodies in their slots for a while, for the ranks to take, should save most of it.
