# Paths that take seconds to open

**Decision.** On a network that opens paths slowly, every path gets more time, except a line of neighbours that still notices a loss in 2 s.

**Later:** the default of 15 s above 256 nodes has since [been changed](telling-faults-from-congestion.md).

## The problem

Above 256 machines, the virtual network that we can borrow opens a path when it is first used, and forgets it after half a minute. If many open at once,
that takes seconds. We had kept the paths of *recovery* warm, and thought that enough. Reading the code again before the run on 1,000 showed four more ways to a false alarm:

- A vector's first pieces, and every new row that the search for a plan tries, go on new paths. Data that stalls for 1.45 s is a fault.
- So does the first step after any compute phase of over 30 s.
- A shrink renumbers the nodes, and so moves the heartbeats at distances 16 and 256 to new paths. Those get 0.75 s.
- A node with no news of a majority turns to the committee after 100 ms. A thousand of them would open paths to the 27 nodes that hold the ballot.

Network namespaces whose paths drop everything for their first 2.5 s (`rehearse.py --path-setup-ms`) confirmed the first: a job of six nodes failed.

## Options

1. **Raise the timeout.** That gives up promise 3.
2. **Keep every path warm.** A million tunnels, which is what the network avoids, and in effect a connection from each machine to every other.
3. **Route over the warm overlay until a path opens.** It would keep every guarantee, but takes up to five hops, for whole vectors. Not built.
4. **Give every unproven path more time.** But a node lost just after a shrink might then have only patient watchers.
5. **Give time to all but a line** (kept). Neighbours on the ring notice any loss by themselves, and can do without one link. That *seam* is put where the most
   nodes are missing, since a path across a gap of one node was already being kept warm. Everything else may wait `LATECOMER_PATH_SETUP` longer: the other lanes until
   they are first heard, and data (at first only on a path that had been idle for 20 s; see below). Nodes wait 300 ms before they turn to the committee.

The price is that a cut of one link is reported 15 s late. So the allowance is off up to 256 nodes, where that network opens all paths beforehand. We
could think of no way to measure it instead: at start-up a slow path and a slow process look the same.

## What an independent reviewer broke

- We had argued that the ring's paths would open before the first commit, which needs several paths in a row. With one of them slower, 6 jobs of 19 failed as `lc_init`
  returned. It now waits until the neighbours are heard; the same 24 seeds pass.
- A cut of an unused link took 35 s to report, not 17: by then the bypass had forgotten a parcel that it had not kept, and vouched for the peer.
- The seam was wrong in a communicator whose nodes run backwards.

## Idleness was the wrong test

The first version (to 397fc28) gave time only to paths that had been idle. A second reviewer broke it in 6 of 107 jobs: datagrams that nobody answers counted as use, while the
way back stayed closed. Leaving those out would have mended that. But in the same hour, 272 real machines gave three false alarms, two in one job, each "heard nothing for 1450 ms"
on a path that by our rule was open. There, a new path took only 30 ms (at most 105 of 2,176), but **paths in use stopped for seconds**: the machines' own beats showed 2.05 s, and
one communicator made 4 calls in 13 s. We infer from the grid that the bypass often has no relay at that size: with 32 pieces most nodes of a column never talk to each other.

So now every stall of data gets the allowance, and the record of idleness is gone. That is a real loss: in a job of over 256 nodes, one cut link between two healthy nodes takes
17 s to report, and not 2. A rank that is dead, stopped or cut off still takes 2. Not built: relays chosen from the grid, which could give the 2 s back.

On 264 of those machines the plan of faults then passed, and 14 of 15 benchmark runs. The other ended after 18 s and 152 collectives with the same error. We infer a path that was dead from the
start, and bypassed, while the bypass could not vouch for anything in a job's first 17 s: it could not tell whether a parcel that it did not keep went that way. That is now noted for each peer.

## Checks

The six nodes pass with the allowance. On 40 namespaces with paths that take 3 s, the whole plan of faults had no violation, and the slowest error took 1.63 s.
`fault_sim --path-setup` plays the ordinary seeds with the allowance, though on paths that open at once: 20,000 seeds and 20 jobs of 1,000 nodes kept every deadline.
