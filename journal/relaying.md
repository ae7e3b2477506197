# A row's owners relay for a late node

**Decision.** A late node sends only to its row. Each owner decides by itself to go on without it, and relays what comes later straight to the root, unsummed.
This replaces [the direct way](joining-at-the-root.md), last in ecf0046b's parent. It is 60 to 95 us better where the engine is the limit, and up to 25 us worse where it is not.

All figures are modelled mean steps in us: `karsvik.toml`, library buffers, agreed completion, one engine a node, pieces of 64 KiB in rows of 8, one seed and 2 to 8 steps,
unless they say otherwise. "x0.4" is the measured engine costs times 0.4. Only figures of one table compare.

## The floor, and where the time went

After the late rank comes, every link must receive one vector, which takes 170 us. The first piece needs about 25 us to be summed at its root and 45 to reach 1,024 nodes, and the commit about 50.
So `one-late` cannot be much under 1,390. A burst takes 120 us from some link in nearly every step, so with this pipeline `karsvik` cannot be much under 1,500.

`one-late` took 1,708, and its cost rose by a cliff: 1,461 at x0.4, 1,576 at x0.6 and 1,658 at x0.8. The record of a step showed why. The late node asked each of 64 roots for a slot, at 3.6 us apiece,
on top of the 445 us that every engine has to do in those 400. Only half its sums went ahead in time. The other pieces then climbed four levels, with a sum of 30 us at each, and the last reached its root 407 us after the arrival.

## Options

| `one-late`, 8,192 ranks | x0.3, 32 KiB | x0.3 | x0.4 | x0.6 | x1 |
|---|--:|--:|--:|--:|--:|
| through every level's sum | | | 1,552 | 1,578 | 1,680 |
| direct, as it was | | | 1,461 | 1,576 | 1,708 |
| direct, also for pieces that did not go ahead | 1,470 | 1,453 | 1,463 | 1,542 | 1,812 |
| the same, if asking cost nothing | | | 1,462 | 1,486 | 1,596 |
| **relayed by the owner to the root** | 1,417 | 1,457 | 1,471 | 1,497 | 1,612 |
| relayed up every level, which needs no new peer | 1,434 | 1,484 | | | 1,622 |

The relay spreads the 64 requests over eight nodes, and is within 16 us of a direct way that costs nothing. The other rows were throwaway trials.

It also made the protocol smaller. Since the late pieces always pass the owner, nobody has to tell anybody: the `Direct` message and the late node's lists are gone. An owner goes on once one node
alone is missing and all others have sent half their rounds, and at least two. It leaves out one rank if that node sends sums ahead, and otherwise all. Only the count of ranks matters, so a wrong guess costs a relay.
And a node now talks to the roots of its own pieces, not to all of them, so the limits on the job's size went too.

| 2,048 ranks unless stated | x1: direct | relayed | x0.4: direct | relayed |
|---|--:|--:|--:|--:|
| `one-late` | 1,650 | 1,586 | 1,431 | 1,456 |
| `karsvik` | 1,671 | 1,649 | 1,529 | 1,535 |
| `few-late` | 1,572 | 1,529 | 1,386 | 1,357 |
| `node-late` | 1,865 | 1,796 | 1,665 | 1,625 |
| `diffuse` | 1,786 | 1,781 | 1,677 | 1,677 |
| one rank 250 us late | 1,558 | 1,519 | 1,373 | 1,346 |
| 2% of the ranks late | 1,850 | 1,754 | 1,621 | 1,618 |
| `one-late`, 256 nodes of one rank | 1,815 | 1,637 | 1,589 | 1,527 |
| `one-late`, 1 MiB | 1,426 | 1,384 | 1,327 | 1,294 |
| `one-late`, 32 nodes | 1,545 | 1,471 | 1,388 | 1,405 |

**Over TCP it loses.** There a connection needs no request, and up to 64 nodes have only two levels, so a relay skips little. One late rank cost 0.7% more of the step at 100 Gb/s, and 1.4% at 10 Gb/s, which is
9% of the exposed time. That is under what a second mechanism must earn. Real, 24 nodes of one rank over loopback on a quiet machine, exposed us: 10,874, 10,468 and 9,051 before, and 10,658, 8,659 and 8,989 after, with a new piece rule as well.

## What did not help

| Trial | |
|---|---|
| Levels of 8, 4 and 4 above the rows, not 6, 5 and 5, so that the busiest node sends 69 results and not 78 | 1,463 against 1,461 at x0.4. The last piece's latency decides, not the load. Levels of 8 and 16 gave 1,476. |
| The late node distributes its last results itself | From 6 us less to 15 more. We kept only that a result for its row alone waits behind its input, which saves about 5. |
| An owner at several levels sums each as soon as it is complete | From 11 us less to 17 more: each task costs the engine 2.5 us. |
| A slow node's warnings go behind its report, as payloads do | Up to 4 us, but they then come too late when the link is full, and a harmful lease was renewed. |

We worked out, and did not build, pieces that shrink towards the end. On the way down every stage has the same rate, so the longest piece sets the delay wherever it is. On the way up they would gain
about 25 us on `calm` over as many equal ones.

## What is left

With stripes and the new agreement, at 8,192 ranks by the library's own plan, 8 steps of a new seed after 12: `karsvik` takes 1,605, or 1,651 without joining at the root, `one-late` 1,525 and `calm` 1,427.

With [three engines](stripes.md) a node has five cores for 2,200 us of folds and sums, so its early sums end 65 us after the late rank has come, and the last reach their roots at 260, when the late input has been
there for 50. Sharing one sum among idle cores would shorten that tail. After the last result, the agreement takes 90 us.
