# The schedule for large vectors

All figures are modelled unless they say otherwise: `karsvik.toml`, 8,192 ranks, mean step in us over
3 or 4 steps, before pacing. They rank options; `docs/performance.md` has the final ones.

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

## The bottleneck that remains

The design assumed that the cores hide behind the link. They do not. Reading a cold input costs 0.75
copies, not 0.53 ([exact-sums](exact-sums.md)), so folding eight takes each of a node's cores 263 us, while
the link needs 178. A node that is late as a whole cannot do that early, and with the engine, the
halo and the tail it cannot finish within about 360 us of its arrival. The fixed grid takes 437, so the
hoped-for 80 us lead on node-late is out of reach by any schedule on these cores.

On real tunnelled links (32 machines, 128 KiB pieces, medians from the recorded paths) the late node's
pieces had arrived after 8.6 ms, but the last result only after 18.7, and the commit after 21.0. With one
round of pieces, the last owner's fan-out is a whole vector's time. The fixed grid also lets each node go
on as soon as it has its own result (12.5 ms for the median node), which an agreed result cannot.
