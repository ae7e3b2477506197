# A rule in place of the search for a plan

**Decision.** The library no longer tries plans. It takes rows of 8, and pieces of about what a node gets through in a few times the cost of a message,
judged from the round trip and from how long its own calls take. One late node halves that. This overturns [the search](online-selection.md), whose last commit is 0708d55.

Real runs later changed the rule for tunnels: see [dropping queues](dropping-queues.md#the-late-rank-and-the-plan) and [pieces in a tunnel](pieces-in-a-tunnel.md).

A card now gets [pieces of 64 KiB in rows of 8](fewer-messages.md), or 32 KiB with stripes, and sockets got [shorter pieces](#later-shorter-pieces-on-slow-sockets-and-with-stripes).

## The problem

The search was 500 lines, and a cold read found that switching it off cost nothing. On real machines it was level with its own starting plan, and its trials cost
1 to 5% of a short run. But its start knew only the round trip, and was a poor plan on some networks, so we could not simply keep that.

## What forced plans show

All figures are modelled exposed times, with one seed and 5 to 20 steps. "Fabric" is `karsvik.toml` with 0.5 us for a message at each end, which is what the cheaper engine aimed at.
"100 Gb/s" is `tcp-10g.toml` with faster links, large packets and eight ranks a node. "Tunnel" is the calibration of 32 two-core virtual machines, with private buffers.

**Short rows are best or level for every long vector.** The old rule took 16, or 32 in a tunnel.

| 4 MiB, at the best piece size | rows of 8 | 16 | 32 |
|---|--:|--:|--:|
| fabric, 1,024 nodes, `calm`, us | 552 | 563 | 585 |
| `one-late` | 283 | 291 | 351 |
| `karsvik` | 378 | 400 | 445 |
| fabric, 256 nodes, `bursts` | 633 | 689 | 716 |
| 10 Gb/s, 64 nodes, one late | 4,879 | 4,952 | 5,419 |
| tunnel, 128 nodes, nobody late, ms | 60.7 | 63.4 | 65.2 |
| tunnel, one late | 38.0 | 39.0 | 41.9 |

Rows of 4 tie with 8. We had expected the row to be what follows the queue delay, long when calm and short under bursts, but there was no case left for long rows except a vector of a few pieces.

**The piece depends on the network, and on lateness.** Rows of 8, 4 MiB:

| | 16 KiB | 32 | 64 | 128 | 256 | the rule's choice, and its time |
|---|--:|--:|--:|--:|--:|--:|
| fabric, 256 nodes, `calm`, us | 634 | **517** | 611 | | | 32 |
| `one-late` | 338 | **255** | 297 | | | 32 |
| 10 Gb/s, nobody late | 8,648 | **8,431** | 8,663 | 9,851 | | 32: 8,893 |
| one late | **4,879** | 5,034 | 5,457 | 6,458 | | 32: 5,019 |
| 100 Gb/s, nobody late | | 4,856 | 3,843 | **3,497** | 3,492 | 64: 3,838 |
| one late | | 2,310 | 1,814 | **1,674** | 1,810 | 64: 1,802 |
| tunnel, 128 nodes, nobody late, ms | | 71.2 | 61.1 | **60.7** | 69.3 | 128: 61.1 |
| one late | | 45.7 | **38.0** | 44.0 | 53.9 | 64: 38.0 |

The last column includes the steps in which the rule was still moving.

## Options

- **The round trip alone,** as the search's start had it. It gives 10 and 100 Gb/s the same pieces, and the second then loses 39%. It also cannot see lateness, which is worth 14% on 128 tunnelled nodes.
- **As many pieces as the square root of the time over the round trip,** which is the textbook optimum of a pipeline. On paper it fits the fabric and 10 Gb/s, and gives a tunnel 32 KiB. With a late rank the time halves, so it moves
  the wrong way. Not built.
- **A search over the piece alone,** started again when the skew changes. It would find 128 KiB at 100 Gb/s. But where calls vary by 15% and plans by 4, a few trials only draw lots, as the old page shows. Not built.
- **Throughput times a time that goes with a message's cost** (kept). The time is 2 us on a card, and half a round trip but at least 40 us on a socket. Queues lower the throughput, and so shorten the pieces. The loop settles, because pieces that
  are too short still give a throughput that asks for longer ones.

A size stays until the ideal is 1.6 times off, and the throughput is that of the lower quartile of eight calls, so noise and stalls change nothing. All nodes must come to the same answer, so the rule uses no function of `libm` that rounds.

## A wrong guess: 40 us on a socket

We wrote above that pieces which are too short ask for longer ones. That holds only if the time is well above what a piece costs the cores, and 40 us was about equal to it. On four real nodes over loopback the rule
stayed at 32 KiB and left 4,300 to 4,950 us exposed with a rank late, where 4f2490f left 3,100. With 120 us it left 2,960 to 3,440, against 2,980 to 3,250 (library buffers, agreed, three alternated runs).
The price is larger pieces than the modelled 10 Gb/s likes: 128 KiB costs it up to 17% of the exposed time with nobody late. And on a card the commit's round trip, which includes our own costs,
passed for a socket's, and the pieces ran away to 256 KiB. The transport now says which it is.

### Before that change

At 100 Gb/s over TCP the rule stops one doubling short, and leaves 8 to 10% more exposed than the best plan. A longer time for sockets would mend that and cost 10 Gb/s as much: the two differ in what limits them, the cores or the link, and a call's time does not say which.

## Later: shorter pieces on slow sockets, and with stripes

**Sockets.** Pieces are now 24 KiB more than a node gets through in 70 us. Modelled exposed us, library buffers, nobody late:

| | 120 us | the square root (df4d1ce2) | **24 KiB and 70 us** | the best forced piece |
|---|--:|--:|--:|--:|
| 10 Gb/s, 64 nodes | 8,642 | 8,141 | 8,134 | 7,833 |
| 25 Gb/s, 32 nodes | 3,891 | 3,436 | 3,540 | 3,396 |
| 100 Gb/s, 32 nodes | 3,044 | 3,131 | 2,950 | 2,938 |

The first two columns are from before the halo's blocks were bundled, which saved up to 110. With a late rank the rule is within 4% of the best, but 10% at 25 Gb/s.

We first wanted to tell a slow link from slow cores by the queue delay. In the model it does so perfectly: none where the cores are the limit, and 890 us at 10 Gb/s. But real nodes on a busy machine's loopback
reported up to 21 ms, and the more the shorter the pieces were, so they would have been driven to the worst size. Queues therefore still count through the time of a call, and `sim.OwnPlan` tests that.
The square root of the throughput cost four real nodes of two ranks a tenth: 5,148, 4,638 and 4,677 us exposed against 4,294, 4,217 and 4,165. The final rule gives them 172 KiB at that throughput, and was not timed there again.

**A card, with two stripes.** Modelled mean steps in us at 2,048 ranks, rows of 8:

| pieces, KiB | 64 | 44 | **32** | 22 | 32, rows of 16 | 32, rows of 4 |
|---|--:|--:|--:|--:|--:|--:|
| `karsvik` | 1,594 | 1,582 | 1,556 | 1,613 | 1,618 | 1,552 |
| `one-late` | 1,522 | 1,491 | 1,497 | 1,593 | 1,503 | 1,511 |
| `calm` | 1,438 | 1,389 | 1,355 | 1,399 | 1,386 | 1,383 |
| `diffuse` | 1,805 | 1,739 | 1,725 | 1,778 | 1,775 | 1,751 |

One size is within 0.5% of the best for all, so on a card it no longer moves. Only a vector of eight rounds is striped, so shorter ones get 64 pieces: `calm` with 1 MiB went from 1,189 to 1,038, and with 512 KiB from 1,119 to 1,034.

**Wide data.** The sum of a 64 KiB piece takes 88 KiB, and fitted no slot of 80. Slots now have 96 KiB, and there are fewer. With one engine, `calm` went from 1,866 to 1,525; pieces of 44 KiB gave 1,554.
