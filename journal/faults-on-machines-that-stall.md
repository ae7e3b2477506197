# Do 8,192 ranks keep the promises through faults on 256 small machines?

## The question, written before the run

On 256 machines of one core, 90f3ae10 completed no call in a run with faults, and one silent rank cost 387 others. [The rules for stalls](machines-that-stall.md) hold in the simulator and for 1,024 ranks on one machine.
One machine has no tunnels, no unequal processors and no host that takes a core away, so it cannot say whether they hold there.

So: do 8,192 ranks make steps between a kill, a pause and a cut? Does every error come within 2 s? Does one loss cost one shrink, and is nobody lost whose own beats show no long stall?
256 machines of 32 ranks are the fewest that have carried that many ranks.

**We expect** steps of 4 s, a median error after 1.6 s, and late errors on the slowest tenth of the machines, whose cores are saturated. We also expect one or two of those to be evicted with no fault.

## The answer, at b09776ae

**The job makes steps, and one loss costs one shrink. Nobody was lost whose own beats showed no long stall. But after a pause or a cut, up to 4% of the errors are late.** None of 2.1 million results was wrong.

One run of each plan, with the default timeout, on 256 virtual machines of one core ([raw](../benchmarks/results/machines/stalling-faults.jsonl), with neutral names for the machines; [method](../benchmarks/README.md#the-promises)).
The faults were 25 and 35 s apart, where the plans have 15 and 16, since a start takes 10 s there. The machines were held for 9 minutes, or 40 core-hours. The step took about 2 to 4 s, so they were probably quicker than those that 90f3ae10 had.

| Fault | Error after, s: median | 99% | last | Ranks that were late, on how many machines | Blamed | Then |
|---|--:|--:|--:|--:|--:|---|
| A rank is killed | 0.73 | 0.94 | 1.69 | 0 | 1 | 8,191 shrink, within 1.4 s |
| A witness is paused for 4 s | 1.64 | 2.07 | **2.22** | 170, on 8 | 32 | 8,159 shrink, within 1.0 s |
| A machine is cut off for 6 s | 1.69 | 2.18 | 2.29 | 0 | 32 | 8,127 shrink, within 1.0 s |
| A rank is paused for 1 s | no error | | | | 0 | |
| A rank is killed | 0.38 | 0.67 | 1.12 | 0 | 1 | all rejoin, after 12.2 s |
| A witness is paused for 4 s | 1.66 | 2.07 | **3.32** | 94, on 3 | 32 | all rejoin, after 8.0 s |
| A machine is cut off for 6 s | 1.77 | 2.25 | **2.51** | 332, on 15 | 32 | all rejoin, after 9.4 s |

The times count from the fault. A rank is late only if its own call had waited for 2 s too, which in the first cut none had.

### Every broken promise

- **Late errors,** as above. Machine 30 was among the late in all three, and machines 28, 142, 171 and 228 in two. The worst, 1.3 s late, came while the test's own beats were held up for 1.8 s.
- **Late frees,** in the run that rejoins: 15 ranks on 12 machines took over 2 s to free a failed communicator. The two of 4.4 and 4.6 s were on the machine that had been paused.
- **No verdict:** six ranks on two machines, after the cut.
- **One eviction without a planned fault,** of machine 95. All three of its watchers missed its beats for 2.9 s, so that is a stall beyond the allowance. It rejoined.

The runs had 729 other silences of over 0.35 s between two machines. Those of the shrinking job lasted up to 1.2 s, and evicted nobody.

### What stands in the way

The first error comes 1.60 to 1.68 s after the fault: 1.42 s of silence, and the verdict's hops. That leaves a machine 0.3 to 0.4 s to bring the error to its 32 ranks. Nine ranks in ten had it within 0.25 s of the first, and the last took 0.6 to 1.7 s.
We infer that ranks which have their error already take the core from the rest, by shrinking or unmapping. We did not trace that. Giving up sooner would not help, since the verdict is there in time. A shorter silence would, but evicts machines that stall.

**Tried:** mapping fewer inputs, so that a free has less to undo. With a bound of 1 GiB for 4, a sum of 4 MiB among 32 ranks on one core took 84 to 107 ms in place of 62 to 63 (three runs each, side by side on a busy machine). So the bound stays.

### The checker

It took 40 s for each record. Only its check of refused shrinks grew faster than the ranks, with their cube at worst. That now finds the latest news by bisection, and gave the same findings for the shrinking job.

## Again, at ad519714

**With halos from scripts nothing is worse, and errors are still late.** None of 1.2 million results was wrong. One run of each plan on 256 other machines, with faults 20 and 30 s apart ([the question](where-the-time-goes.md#the-fifth-question-written-before-the-run); the last two lines of the same raw file).

| Fault | Error after, s: median | 99% | last | Blamed | Then |
|---|--:|--:|--:|--:|---|
| A rank is killed | 0.59 | 0.96 | 1.18 | 1 | 8,191 shrink, within 0.9 s |
| A witness is paused for 4 s | 1.65 | 2.23 | **2.40** | 32 | 8,159 shrink, within 1.2 s |
| A machine is cut off for 6 s | 1.68 | 2.23 | **2.51** | 32 | 8,127 shrink, within 1.2 s |
| A rank is killed | 0.65 | 1.02 | 1.67 | 1 | all rejoin, after 6.7 s |
| A witness is paused for 4 s | the job was rejoining | | | | |
| A machine is cut off for 6 s | 1.59 | 1.98 | **2.37** | 32 | all rejoin, 3.6 s after the cut's end |

Every broken promise, of which the checker lists three cases of a kind for each communicator:

- **Late errors** after the pause and both cuts. Nine ranks in ten had theirs within 1.81 s. We did not count the late ones.
- **Late frees** in the run that rejoins, of up to 3.9 s among those listed.
- **One eviction without a planned fault,** of 30 ranks of machine 57. All its watchers missed its beats for 2.5 s, so that is a stall beyond the allowance. It came 3.5 s before the planned pause, and the checker judged it as that pause's: the wrong ranks blamed, and a false alarm.
- **No verdict** for at least three ranks after that eviction. All rejoined.

The 2 s do not hold here, so we did not ask for 1,000 machines.
