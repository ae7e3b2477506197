# Scattered nodes

**The problem.** Rows are consecutive nodes, and nodes were numbered by their lowest rank. If ranks do not follow the switches, nearly all of a row's traffic crosses the uplinks.
The simulator could not show it, so it first got a placement, a third level and other traffic on the uplinks.

## Options

- **Renumber the ranks.** Not built: they are the program's.
- **Give the schedules a map of nodes.** Not built: every use of a range of nodes would pay for it.
- **Number the nodes by switch.** Taken. `Layout` sorts them once for each communicator, by pod, leaf and lowest rank, and the simulator uses the same code. Rank 0 stays on node 0,
  and a job that was in order keeps its numbers. A rejoin gathers the switches again, so a replacement may be anywhere.

## Modelled figures

`karsvik` at 8,192 ranks, 4 steps after 8, on `karsvik.toml` with `oversubscription = 4`. One seed.

| Placement | Step, us |
|---|--:|
| Ordered | 1,915 |
| Shuffled, with `--ignore-switches` | 2,666 |
| Shuffled | 1,904 |
| Shuffled among twice as many nodes, so that rows straddle leaves | 1,938 |

## What is left

- Halos follow ranks, so a shuffled job's cross the uplinks. That does not show here, but larger halos would pay.
- A piece of an allgather or a reduce-scatter goes to or from the smallest range of nodes that holds its ranks. After a shuffle that range can be wide. This was not measured.
- Rows are not cut at the leaves' edges, and other traffic is a steady share, without bursts or collisions of routes.

**A wrong guess.** The simulator kept its watchdogs in the order of the nodes, and looked them up by rank. The first cut in a shuffled job showed it.

The fault tests' checker took `lc_comm_node` for the launcher's `--node`. With `LATECOMER_SWITCH` set, it misjudged a cut of a node whose number had moved. Kills and rejoins passed
with it set, and so did the replacement of a node that kept its number. [That is mended](all-scenarios-again.md#nodes-ordered-by-switch).
