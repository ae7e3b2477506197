# Which mechanisms pay

**Decision.** Every mechanism that only saves time has a name, a switch and a count, and one command measures each off. One stays if it earns 2% of a step or 10% of the exposed time on
some modelled or real network. By that rule we deleted the loopback mode, the plan search, the wide tree of reports, the engine's own sums, packed results and packed late inputs; stand-ins gave way to substitutes.
The fixed baselines moved to the tools, and I/O threads stay.

## The problem

A cold read of 4f2490f found a dozen special paths, of which six together were worth about 1% of the step. Nothing could switch them off, so nobody knew what each was worth, and a test could pass without reaching the path that it was named for.

## The switch

The switches and counts lie in the node's ledger, since the ranks, the engine, the protocol and `latecomer status` can all reach that already. Passing a set with each operation's plan would have made
all nodes agree by construction, but it would have gone on the wire with every message. Each count has a cache line, and is not a locked addition, so ranks that count at once may lose one.
A test plays a job for each mechanism in the simulator, and requires that it is used, that disabling it changes the run, and that no bit changes.

## What went

| | Its best case | Last commit with it |
|---|---|---|
| The mode for [nodes on one machine](expensive-sends.md) | a third of a short sum, only over loopback | 4f2490f |
| [The search for a plan](plan-rule.md) | level with its own start | 0708d55 |
| Stand-ins and named delegates | 3.6% with a whole node late; substitutes took their place | the parent of 11c01d2 |
| Twice the radix for a long vector's reports | a loss of 1.2%, in the one job that used it | 2082bcf |
| The engine making short sums itself | 1.5% of the exposed time | 2082bcf |
| [Packed results on a fast link](fewer-messages.md#packed-results) | a loss, once they were charged properly | the parent of 948c448 |
| [A late input, packed on a fast link](packing.md) | 0.4% of a step, and 6% of the exposed time | 071e67fe |
| A task that sums and packs a result at once | none: on links of 0.4 and 4 Gb/s the engine packs it, within 0.1% of the step | f811a257 |

[The user's page](../docs/algorithms.md#what-each-is-worth) has the figures for what is left.

## One seed is not enough

We had kept `late-packing` for its 1.9%, the best of thirty jobs on one seed. Another seed gave it 12% of the exposed time in a different job, which would have passed the rule. So we played five seeds. This is
how much longer the modelled step was without it, in percent, with library buffers:

| | Seeds 41 to 45 | Mean |
|---|---|--:|
| Karsvik's machine, 1,024 ranks, one rank late | -0.2, 0.5, 0.7, -0.1, 1.0 | 0.4 |
| the same rank always late, local completion | 3.3, -0.9, -3.8, 0.3, 1.0 | 0.0 |
| TCP at 100 Gb/s, 256 ranks, one rank late | -0.2, 0.2, -0.3, 0.5, 0.3 | 0.1 |
| the same rank always late, local completion | -0.1, 0.9, 1.1, -0.1, -0.1 | 0.3 |

Any change moves the later arrivals, and the best of thirty such draws flatters a mechanism that does nothing. The command now takes the mean of three seeds, and gives their range.

`straight-reports` was in the same doubt. It has since been rebuilt without timers, and stays for what it saves a late scalar over TCP. `slow-link-packing` had no job at all. It earns 4.4% on links capped at 400 Mb/s, modelled.

## io-threads stay

They had been measured only over loopback, which does not count, and the model does not play them. What they do is to spread the kernel's copies and the checksums over more cores. So we divided those two costs in
`tcp-100g.toml` by a factor, and left the cost of a message alone. Modelled mean step in us, 64 ranks, private buffers, agreed completion, one seed:

| Link | Late | One core | 1.25 | 2 | 4 |
|---|---|--:|--:|--:|--:|
| 100 Gb/s | nobody | 3,220 | 2,851 | 2,448 | 2,218 |
| | one rank, by 4 ms | 6,227 | 6,019 | 5,728 | 5,549 |
| 25 Gb/s | nobody | 3,791 | 3,818 | 4,076 | 3,783 |
| | one rank, by 4 ms | 6,922 | 6,906 | 7,292 | 7,305 |

At 100 Gb/s a factor of 1.25 is already worth 3 to 11% of the step. [Over loopback](several-cores-at-the-link.md#the-count-of-connections), the threads made the whole call about 1.3 times as fast on two and four nodes, and no faster on eight.
This is an estimate that favours them, since it takes no time from the ranks that lend their cores. At 25 Gb/s the link is the limit and they gain nothing. We did not find out why some of those runs were slower. No real card has been tried.

## The baselines left the library

They enter through `protocol::Algorithm`: a mode, and a `Routing` of four functions that takes the grid's place. The simulator passes it to the protocol, and `bench` to the library, through one function that refuses a caller of another version.
All five gave the same modelled step as before, to the nanosecond. A table of C callbacks would have been a stable interface, but of a dozen internal types that change every week.

Two things stay behind, about 250 lines: plain additions, and ending an operation without the agreement, with [the care for its memory](baselines-and-reconnection.md). They are switches in the engine, and could not leave
without changing what the baselines cost.

## A wrong guess

We meant to delete direct folds first, for 1.5% on Karsvik's machine. They earn 3.8% on TCP at 100 Gb/s, and 2.3% on a single node. Measuring on one machine only would have lost them.

## Not reached

`src/` was to end the round smaller than the 35,800 lines with which it began. It had grown to 40,400. This work took about 700 off, half of them with the baselines, and [stripes](../src/protocol/core/stripe.hpp) have since added about 500.
Nearly half of the growth is in `net/`, for the pushing transport and for telling faults from congestion. The rest is spread over the runtime, the engine, the shim and `base/`.

We read about two thirds of the library for what is written twice, and found little. Three codecs became one, and two wrappers of epoll. Two classes only forwarded calls, and the shim had switches where it now has tables.
A search for similar passages finds 20 pairs within `src/`, nearly all of them lists of constants or declarations of the same shape. What is left is a documented feature, a promise, or a mechanism that passes the rule.

About 680 lines of `bootstrap/` are the launchers' rendezvous for a rejoin, which the library never calls. Moving them to `tools/` would improve only the count, and would part the two ends of one protocol.
