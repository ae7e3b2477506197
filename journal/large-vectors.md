# The schedule for large vectors

**Decision.** A long vector is summed in pieces over a grid of nodes of any depth, and a piece is never split. Early ranks send their sum ahead, and neighbours take over a late node's duties.

**Later:** stand-ins and delegates were replaced by [substitutes](shares.md).

All figures are modelled unless they say otherwise: `karsvik.toml`, 8,192 ranks, mean step in us over
3 or 4 steps, before pacing. They rank options; [the final ones](earlier-figures.md) came later.

## A grid of any depth, and no splitting

The design's 32 x 32 grid has 1,024 pieces of 4 KiB, one for each root. At 0.25 us a message that is a
millisecond of one core. Pieces of 16 KiB would have to be split again for the column, which means
slicing encoded partials. Instead a piece is never split and the grid gets more dimensions: with 256
pieces, 32 x 6 x 6 loads a root with 10 pieces where 32 x 32 loads it with 31. The same code is a
plain tree for one piece.

| 16 KiB pieces | one-late | calm | karsvik |
|---|--:|--:|--:|
| 32 x 32 (full mesh in rows and columns) | 1,398 | 1,251 | 1,543 |
| 32 x 6 x 6 | 1,409 | 1,211 | 1,541 |
| 32 x 4 x 3 x 3 | 1,414 | 1,225 | 1,548 |
| 16 x 8 x 8 | 1,399 | 1,203 | 1,507 |

On 32 two-core virtual machines (real; exposed ms, 128 KiB pieces) rows of 8 gave 34 calm and 39 with
one late, and one row of 32 gave 44 to 68 and 24 to 37. No shape wins everywhere, so the row is
chosen online ([online-selection](online-selection.md)).

Piece size matters far more than we guessed. Our first default, 128 KiB, gave 2,224 us: every owner
had one piece, and summed 32 partials on one core while seven stood idle.

## Delegates are chosen by the late node alone

The design chose delegates as the sum went up, which puts a return address in every partial. Here the
owner keeps its address, and a late owner forwards each result once to a neighbour who distributes in
its stead, at every level. That costs 1/32 of a vector and a hop, and needs nobody's agreement. It also
covers a late root, which the design left with its fan-out.

How late the node is comes from counting what its neighbours had sent when it began. Two mistakes
showed up as a test that failed only on a loaded machine: pieces that came through a stand-in were
credited to the stand-in and then capped, and a neighbour that had reported a lead of 0.8 never
reported 1.

Sums sent ahead brought two more, found the same way: a stand-in could mix them with other sums, so that a
finished row looked unfinished; and a slightly slow node could credit the really late one with a lead, and
make it a delegate.

### Not when everybody is late

`diffuse` took 1,631 us against the fixed grid's 1,516, more than a calm step would after the same last
arrival. Switching things off found the cause: without delegates it was 46 us faster (2,048 ranks). A
record showed one node, 190 us ahead of its row, doing the fan-out of 15 other nodes' pieces. The formula
balances links that are busy from the start, but results come no sooner than the last node sends, so
most of a lead is spent idle before there is anything to take over.

| 2,048 ranks | `diffuse` | one rank late by 150 us | by 250 us |
|---|--:|--:|--:|
| no delegates | 1,534 | 1,230 | 1,326 |
| any share, spread over the results | 1,580 | 1,204 | 1,245 |
| any share, the first results | 1,611 | | |
| **a share of a quarter or more, the first results** (bfd08e0) | 1,534 | 1,202 | 1,247 |

Delegating the first results was meant as the cure, and alone it made things worse. It stays because
it needs no state, so that a node can say in advance who its delegate will be:

### Naming the delegate after all

The late node's link carried 16 results to its delegates besides its 256 pieces. It now names the
delegate in the sum that it sends up, and the result goes there directly. That is only a hint: a parent
that has itself delegated sends to the owner, who forwards as before. It may need a new connection, so it
is used only with eight rounds or more. We expected 14 us on one-late and got 7 (1,390 to 1,383).

## Stand-ins, and when to use them

| rule | what happened |
|---|---|
| In a lull, to the best node present | Nodes that came one by one each chose themselves, and the owner later got three partials where one would do. Seen in recorded paths. Stand-ins now merge in the next lull. |
| The same, only in a lull | node-late 1,585 against the fixed grid's 1,564. The cores are busy for 400 us, so no lull comes, and 31 neighbours then flood the late node. |
| Also once a quarter of the row's pieces have come | 1,525 (fixed 1,539, both with a short send queue). But with jitter, data overtakes announcements, and present owners were replaced. |
| ...and four round trips have passed | On 32 virtual machines (real) still 29% more contributions than needed: nodes there enter milliseconds apart. |
| ...and a quarter of the operation's usual time (kept) | 1,522; 1,514 with rows of 16. |

## The early sum ahead, the late vector raw

Built both ways: `9505e4f` always sends one encoded sum for the node, and `d105ae4` sends the early
ranks' sum while the link is idle, and then the late rank's vector raw.

| rows of 16 | one encoded sum | ahead when half behind | ahead when a quarter behind (kept) |
|---|--:|--:|--:|
| one-late, `forces` | 1,394 | 1,390 | 1,389 |
| few-late, `forces` | 1,383 | 1,376 | 1,375 |
| one-late, `wide` | 1,577 | 1,480 | 1,433 |
| few-late, `wide` | 1,559 | 1,471 | 1,428 |
| diffuse | 1,635 | | 1,628 |
| karsvik | 1,508 | | 1,502 |

We expected 13 us on `forces` and got 5, which would not have paid for the code. `wide` decided it: its
partials take 17 bytes an element, and the late path now carries 8 whatever the data. A node of two
ranks gains nothing, since one early input is not folded.

## Several jobs for one piece

With one job at a time for each piece, the last round's sums formed a chain on one core: 135 us of the
calm step's critical path. Jobs of eight addends side by side, with the engine kept off them
([who-drives-the-network](who-drives-the-network.md)), leave 33. Jobs of four were no faster
(1,201 against 1,204) and took a quarter more core time.

## What exactness costs

9fd2b48 ("experiment: round each node's sum to eight bytes...") sends every node's sum as plain doubles, and
is removed by the next commit. `--plain-sums` rounds everywhere. Eight steps, pieces of 16 KiB, rows of 16:

| | karsvik | one-late | node-late | calm | bursts | diffuse | calm, `wide` |
|---|--:|--:|--:|--:|--:|--:|--:|
| exact | 1,489 | 1,384 | 1,477 | 1,171 | 1,331 | 1,530 | 1,341 |
| node sums rounded | 1,490 | 1,383 | 1,474 | 1,160 | 1,319 | 1,519 | 1,231 |
| plain sums throughout | 1,486 | 1,380 | 1,456 | 1,143 | 1,313 | 1,510 | |

With a late rank it would gain nothing, as the late path is raw already. Otherwise it is 1% of the step, and
8% on `wide` data, for results that depend on placement.

## The bottleneck that remains

**With one late rank it is latency, and not the cores.** Of 283 us after the arrival, 9 go on the halo's
copy and the first fold, 173 on the late node's link, 24 on the commit, and 77 on the last piece's way
through three sums and six hops, and through fan-outs on links that are all fully loaded. Plain sums would
save 4. These ten-line trials were not committed:

| one-late, from 1,383 | |
|---|---|
| fan-out in the opposite order, against receivers being hit by all owners at once | 1,384 |
| summing the early addends at the upper levels while results flow | no change |
| the late node keeps a sixteenth, or a quarter, of its fan-out | 1,385, 1,384 |
| rows of 8; of 32; upper levels of 4 | 1,398; 1,385; 1,391 |
| a commit tree of radix 32; of 6 | 1,382; 1,390 |
| a backlog of 64 KiB instead of a round trip's worth | 1,378, and the fixed grid gains 9 |

The last works only because the modelled card reports a payload gone after one latency, where a real one
needs a round trip, so we left it.

**The goal of 80 us ahead rested on a wrong picture of the rival.** The links-only model timed one operation
until its *last* node had the result. But in a fixed grid only the late node's own row waits for its
fan-out. The other 63 rows go on about 100 us sooner, and the next step's late rank is nearly always one
of theirs, so the delayed row catches up unseen if its cores are quick enough. An agreed result makes
everyone wait for the last. So faster kernels help the rival and not us. Library / fixed grid:

| copies to fold eight inputs | karsvik | one-late | node-late | calm |
|---|--:|--:|--:|--:|
| 7.0, the first fit | 1,493 / 1,465 | 1,386 / 1,451 | 1,514 / 1,525 | 1,200 / 1,136 |
| **6.1, recorded** | 1,489 / 1,450 | 1,384 / 1,426 | 1,477 / 1,501 | 1,171 / 1,115 |
| 4.8, another processor | 1,493 / 1,413 | 1,385 / 1,378 | 1,439 / 1,451 | 1,150 / 1,090 |

Our lead on one-late fell from 65 to 42 when we made the kernels faster, and with faster ones still it is gone.

**A node that is late as a whole** is bound by its cores: folding eight cold inputs takes each 230 us, while the
link needs 178, and the engine, the halo and the same tail come on top.

**In bursts,** some receiver always has the burst that ends just as it finishes. It gets 80 us of data in those
200, so `karsvik` ends 200 us after half of the results have arrived, plus the commit: 165 + 200 + 24. That
node's incoming link is the limit, so moving its fan-out to a delegate could gain nothing, and was not built. In
`bursts` a slowed sender and a slowed receiver add up in one step; the fixed grid hides the second in the next step.

On real tunnelled links (32 machines, 128 KiB pieces, medians from the recorded paths) the late node's
pieces had arrived after 8.6 ms, but the last result only after 18.7, and the commit after 21.0. With one
round of pieces, the last owner's fan-out is a whole vector's time. The fixed grid also lets each node go
on as soon as it has its own result (12.5 ms for the median node), which an agreed result cannot.
