# Do 8,192 ranks keep the promises through faults on 256 small machines?

## The question, written before the run

On 256 machines of one core, 90f3ae10 completed no call in a run with faults, and one silent rank cost 387 others. [The rules for stalls](machines-that-stall.md) hold in the simulator and for 1,024 ranks on one machine.
One machine has no tunnels, no unequal processors and no host that takes a core away, so it cannot say whether they hold there.

So: do 8,192 ranks make steps between a kill, a pause and a cut? Does every error come within 2 s? Does one loss cost one shrink, and is nobody lost whose own beats show no long stall?
256 machines of 32 ranks are the fewest that have carried that many ranks.

**We expect** steps of 4 s, a median error after 1.6 s, and late errors on the slowest tenth of the machines, whose cores are saturated. We also expect one or two of those to be evicted with no fault.
