# Which mechanisms pay

**Decision.** Every mechanism that only saves time has a name, a switch and a count, and one command measures each off. One stays if it earns 2% of a step or 10% of the exposed time on
some modelled or real network. By that rule we deleted the loopback mode, the plan search, the wide tree of reports, the engine's own sums and packed results; stand-ins gave way to substitutes. Three more are in doubt, and are still there.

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

[The user's page](../docs/algorithms.md#what-each-is-worth) has the figures for what is left.

## In doubt

- **`late-packing` and `straight-reports`** each reach 1.9% of the step and 6% of the exposed time at best, with one seed. By the rule they should go. Both act on the late node's critical path, which the engine's cost
  now hides, so we wait for a cheaper engine before we decide.
- **`io-threads`** have only been measured over loopback, and the model does not play them.

## A wrong guess

We meant to delete direct folds first, for 1.5% on Karsvik's machine. They earn 3.8% on TCP at 100 Gb/s, and 2.3% on a single node. Measuring on one machine only would have lost them.

## Not reached

`src/` was to end the round smaller than it began. It has grown from 35,800 lines to 40,400, most of all by the pushing transport. The fixed baselines are still in the library.
