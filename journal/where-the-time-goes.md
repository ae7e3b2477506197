# Where does the real step's time go on 8,192 ranks?

## The question, written before the run

On 256 machines of one core, 90f3ae10's step once took 2.7 s with the median core idle for three quarters of the time, and many machines stalled in the first step. Nobody saw why.
Before more speed work we want to know: how far is the step from what such machines allow, are they busy or waiting, and who is last? And are the stalls ours?

One machine cannot answer. It has no tunnels, no unequal processors and no host that takes a core away, and 32 cores would carry 256 ranks each.
256 machines with 32 ranks each are the fewest cores on which 8,192 ranks have ever kept the promises.

**We expect** a limit of about 100 ms for the exchange and a step of 400 to 600 ms, with the slowest tenth of the machines setting the pace, and the scripts no quicker than the engine.

## The answer, at a46cf568

**The step took 7.7 s, six times its limit, and the machines mostly waited for a slow tenth of them.** The guess was wrong by a factor of 13, and the scripts were much slower than the engine.

256 virtual machines of one EPYC core, joined by tunnels that use that core. 8,192 ranks, private buffers, 60 ms of compute, one rank 96 ms late, and a timeout of 30 s so that nobody is evicted.
The modelled cluster's 1,024 nodes of 8 cores are four times as many cores as we can borrow. One run of 8 steps after 3 of warm-up, with no wrong result ([raw](../benchmarks/results/machines/watched.jsonl), [method](../benchmarks/README.md#where-the-time-goes)).

| | ms | How it was counted |
|---|--:|---|
| The step: mean; median; slowest | 7,658; 7,391; 13,494 | From one last rank's end to the next |
| **The limit** | **1,233** | Compute, and the slowest machine's least exchange. That is the longer of two things: swapping 8 MiB with its neighbours in a ring of all machines, or the processor time for that plus reading 32 inputs and writing 32 outputs. |
| The limit if all were like the median machine | 289 | Likewise. By processor time alone it would be about 160. |

| Phase, ms after the step's start | Half of the machines | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| have computed | 70 | 174 | 1,126 | 951 |
| have posted their calls | 75 | 203 | 1,202 | 999 |
| have the halo and the scalar | 3,989 | 4,004 | 4,597 | 593 |
| have the vector | 7,808 | 7,857 | 8,614 | 757 |

| % of all cores' time, up to the 90% | Computing (user) | Sending (kernel) | Disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|
| before the exchange, and posting | 0.5 | 0.5 | 0 | 0.2 | 0.2 |
| awaiting the halo's agreement | 3.2 | 6.2 | 0 | 3.5 | 36.4 |
| awaiting the vector | 2.9 | 5.0 | 0 | 3.3 | 37.5 |
| finished | 0.2 | 0.1 | 0 | 0 | 0.2 |

| Who was last | Busy in a step, ms | Taken by the host | MiB sent |
|---|--:|--:|--:|
| the median machine, for comparison | 1,422 | about 220 | 10.3 |
| the three that were last with the halo | 2,802 to 3,851 | 2,708 to 3,643 | 6.4 to 8.5 |
| the six that were last with the vector | 1,319 to 3,723 | 1,910 to 2,974 | 6.4 to 10.7 |

**The last were slower machines.** They had no more work and no fault. The tail looks short only because every call ends in an agreement, so nobody passes a phase before the slowest has done its part.
The user and kernel columns are only roughly computing and sending: the tunnels run in user space, and both include what a waiting machine does. The sampler itself took 4% of the median core and 10% of a slow one, so it now looks every 50 ms and not every 20.

### Why a slow machine costs six times its own limit

From each thread's processor time over 15 s, and from `ss` every 2 s on all machines:

1. **It is saturated while it waits.** A wake-up costs about 150 us there, four times the usual. Our lifter threads woke 640 times a second on each machine, and took 10% of a slow core. Sleeping ranks woke 450 to 490 times, and took 6%. The tunnels took 18%, and the host 35 to 45%.
2. **Its one reader starves.** Data lay unread in its sockets for up to 3.3 s. Half of all samples in which it had lain for 0.3 s were from eight machines.
3. **Its senders then back off.** With the default receive buffer of 128 KiB and segments of up to 60 KB, 363 of 1,948 samples of a sending connection were in a retransmission timeout, some the seventh in a row. The stuck ones nearly all led to those same machines.
4. **All wait for it several times:** for its halo, its addends, its sums and its report.

| Other runs, one each | Mean step |
|---|---|
| Without the right to raise priorities, and so without lifters; sampled every 50 ms | 5.9 s, for a limit of 0.9 |
| `LATECOMER_PACING=off` | No end in 110 s; by its traffic about 6 s |
| Only the 192 machines that had lost least to their hosts | No end in 70 s; about 5 s. Others had become slow meanwhile. |
| `LATECOMER_SCRIPTS=short,long` | **Five steps did not end in 170 s,** nor did any of four other runs; by their traffic 10 to 15 s |

**Are the stalls ours?** The sampler has the highest priority. It was never held up for 0.5 s, and in the two whole runs not for 0.2 s in the first step. So no machine stopped. What looked like stalls was probably ordinary threads waiting for a saturated core, as in 2.

### Wrong guesses

- **That pacing throttled the slow machines.** The end of each step showed a trickle of 37 KB every half second to a few of them. But it was the same unpaced. Those were 19 connections of a job that we had killed 18 minutes before, whose kernels still sent the same segments again each second.
- **That slow machines can be left out beforehand.** Their hosts' load wanders within minutes.
- **That 20 steps would fit into two minutes.** Nine of eleven runs reached their time limit, and `--phases` writes only at the end. The machines were held for 31 minutes, or 131 core-hours.

## The second question, written before the run

Short calls now run from scripts by default, the lifter sleeps, and late nodes step out. On the same kind of machines, and beside a46cf568 on the very same ones:
is the default no slower? Does a receive buffer of 4 MiB end the back-off? Are the long scripts still slower? And does the job hold together at the default timeout, now that a stall of 1.3 s should evict nobody?
We expect a fifth off for the default, a third off with the buffer, and an eviction at the default timeout, since threads there wait longer than that.

## The second answer

**The job held together at the default timeout, and the step is still seven times its limit.** These were 256 other machines, whose slowest could swap in 477 ms, so the limit is 537 ms.
"Now" is 015b1cc4 with one fix, which the records call d9e62f1c. One run each of 6 steps after 2 of warm-up, in this order, with no wrong result. Steps within a run differ by a factor of two, so **only large differences mean anything.**

| ms | Mean step | Slowest | Computed: half, 90%, last | Halo | Vector | Idle | The ranks' processor time, median machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| now | 3,801 | 7,300 | 67, 148, 709 | 1,641, 1,656, 1,921 | 3,895, 3,923, 4,347 | 77% | 170 |
| a46cf568 | 3,858 | 6,096 | 67, 125, 1,119 | 1,821, 1,846, 2,327 | 3,987, 4,011, 4,634 | 76% | 245 |
| now, default timeout | 4,500 | 7,186 | 67, 115, 1,228 | 2,049, 2,078, 3,188 | 4,611, 4,633, 5,538 | 75% | 262 |
| now, `tcp_rmem` of 4 MiB | 2,891 | 3,701 | 67, 128, 861 | 2,053, 2,067, 2,368 | 3,025, 3,064, 3,562 | 75% | 154 |
| that, with long scripts | 4,540 | 6,419 | 73, 143, 899 | 1,732, 1,746, 2,048 | 4,489, 4,528, 5,186 | 72% | 313 |

- The lifter no longer shows among the threads, and the ranks use a third less time. **The step gained nothing from that,** so the guess of a fifth was wrong. So was the guess of an eviction. No fault was dealt.
- The larger receive buffer took a quarter off, and half off the slowest step. The library does not ask for it yet.
- The long scripts take half as long again as the engine, and twice its processor time. Over TCP they step out only under `LATECOMER_SCRIPTS=late`, which was not run.
- The last were again machines that were busy or robbed of their core for most of the step. These were held for 10 minutes, or 45 core-hours.

## What stands in the way

Three quarters of the time is waiting, so the machines must coordinate differently. In the order of what the measurements promise:

1. **A slow machine is waited for at every hop,** and sends 6.5 to 9 MiB where its own input is 4. A node that was last in the step before should step out from the start, on TCP too.
2. **Its reader has no more claim to the core than a rank that copies.** The halo's agreement ends a second after the last rank has posted.
3. **Receive buffers** should hold what the script expects from that peer.
4. **Sleeping ranks wake every 100 ms** to look for a failure, 470 times a second in all. A waiting machine should do nothing.
5. Starting takes 12 to 19 s, in which the first machines each send 41 MB, and the median one is three quarters idle.

## The third question, written before the run

Halos now go from rank to rank, so every process has an engine's thread and connections of its own. Several ranks read a short call's datagrams, and a start sends a quarter of the bytes. None of that has run on 8,192 ranks.
Does the job still start and hold together, and how long does the start take? Is the step slower than with b09776ae, on the same machines? We expect a start of 6 s, and a step that is a tenth slower, for the threads that wake.

## The third answer

**The job holds together, but the step took twice as long: 2.6 s against 1.4, for a limit of 0.5.** We took that for a regression of ours. [It was the order of the runs](#the-fourth-answer).
The limit is 60 ms of compute and the slowest machine's swap of 439 ms. One run each of 6 steps after 2 of warm-up, in this order, on the same 256 machines, with the default timeout and no wrong result. "Now" is 53826e07 with three mends, which the records call 2fe40095.

| ms | Mean step | Slowest | Computed: half, 90%, last | Halo | Vector | Cores, %: user, kernel, host, idle | The ranks' processor time, median machine | Start, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| now | 2,622 | 3,750 | 103, 178, 767 | 1,061, 1,074, 1,472 | 2,733, 2,758, 3,144 | 11, 19, 8, 63 | 299 | 8.4 |
| b09776ae | 1,356 | 2,018 | 70, 123, 361 | 684, 699, 865 | 1,380, 1,407, 1,623 | 12, 20, 7, 60 | 143 | 8.0 |
| now, with long scripts | 2,094 | 3,467 | 101, 155, 830 | 1,343, 1,402, 1,654 | 2,235, 2,255, 2,651 | 14, 22, 8, 56 | 347 | 4.4 |

No time went to disks. The idle time was spent awaiting the halo (19 of the 63 points) and the vector (43). The last were again the same few machines, which were busy for 0.8 to 1.3 s of a step and lost as much to their hosts. They sent no more than the others.

**The ranks use twice the processor time,** and the slow machines set the pace. We did not trace it. The first suspect is the halo of c00de6df: each process now has a thread and connections of its own, and the threads wake 336 times a second on an idle node.
The second is the several readers of d18d0bb9. The first run of a set may also be slower, as its start was. The machines were held for 7 minutes, or 30 core-hours.

**One machine does not show it.** 90f3ae10 and a200d160 ran in turn, three times, on an idle machine of 32 cores, with one rank late, private buffers, emulated nodes and no wrong result. Mean exposed ms, as the median run and the range:

| | 90f3ae10 | a200d160 |
|---|--:|--:|
| 32 ranks on 1 node | 6.1 (6.0 to 6.1) | 6.1 (6.1 to 6.5) |
| on 4 | 9.6 (9.4 to 9.8) | 9.6 (9.0 to 10.2) |
| on 16 | 14.8 (14.7 to 15.5) | 15.0 (14.7 to 15.7) |
| 512 ranks on 16 nodes and 16 cores | 71 (62 to 74) | 70 (67 to 79) |

So the default step is no quicker than the release's, and the loss on many machines needs their costly wake-ups, or their number.

## The fourth question, written before the run

Was the doubling ours, or the order of three single runs? One machine cannot say, as it does not show the loss. So dd2af8ce, b09776ae, 90f3ae10 and a tuned Open MPI run in turn, three times, on 256 such machines, the fewest that carry 8,192 ranks.
We expect dd2af8ce to be a third slower than b09776ae and level with 90f3ae10, and Open MPI to take twice our time, since all 32 ranks of a machine poll its one core and send through its tunnel.

## The fourth answer

**It was the order. The first run on fresh machines takes twice as long, whichever build it is.** The three builds are level, and Open MPI is much nearer than we guessed.

256 other machines, whose slowest swapped in 628 ms and whose median one in 171. So the limit is 688 ms, or 231 if all were like the median. Runs of 6 steps after 2 of warm-up, without the sampler, row after row and from left to right, with no wrong result ([raw](../benchmarks/results/machines/in-turn-256.jsonl)).

| Mean step, ms (slowest step) | b09776ae | dd2af8ce | 90f3ae10 |
|---|--:|--:|--:|
| first round | 1,837 (2,502) | 1,450 (2,815) | 898 (1,012) |
| second | 961 (1,169) | 931 (1,506) | 1,168 (1,718) |
| third | 794 (1,038) | 895 (1,298) | 870 (1,112) |
| The ranks' processor time on a node, s | 1.32 to 1.60 | 1.82 to 2.36 | 1.39 to 1.49 |
| TCP sockets of the median machine | 107 | 205 | 110 |
| Start, s | 6.8 to 7.9 | 3.3 to 3.8 | 7.1 to 8.0 |

Why the first runs are slow we did not trace. Memory that the host has yet to give the machine would fit, as would paths that have yet to open.
What is ours is a third more processor time, twice the sockets, and probably a longer slowest step. The start is twice as quick, and within its aim of 5 s.

Open MPI 4.1 then ran once in each of three settings, for 4 steps, all with large eager messages and a `malloc` that keeps its memory:

| | Mean step, ms | Start, s |
|---|--:|--:|
| nonblocking, yielding | 1,079 | 36 |
| nonblocking, made to sleep | 1,418 | 40 |
| blocking `han`, unsegmented, made to sleep | 2,288 | 44 |

We had expected twice our time. Where a few slow machines set the pace, both libraries wait for those. The machines were held for 11 minutes, or 49 core-hours.

## The fifth question, written before the run

Ranks that share a core no longer open connections of their own for halos, and their threads sleep. On one machine that brought the counts of switches and system calls back to b09776ae's. Does it show on 256, and where does the finished code stand beside 90f3ae10 and Open MPI's best setting, in turn?
And does it keep [the promises through faults](faults-on-machines-that-stall.md)? That has not been asked since halos run from scripts. Only such machines have the costly wake-ups and the slow tenth.
We expect, after a first run that is set aside, steps of 0.9 s for both builds and 1.1 for Open MPI, the release's processor time, and again a few percent of late errors.

## The fifth answer

**The processor time and the sockets are back where they were. The step is no quicker than the release's, and on these machines Open MPI was quicker than both.** We had guessed the opposite order.

256 other machines, whose slowest swapped in 284 ms, so the limit is 344 ms. ad519714, 90f3ae10 and Open MPI's best setting ran in turn, three times, after a first run of ours that was set aside beforehand (it took 1,431).
Ours had 6 steps and Open MPI 4, after 2 of warm-up. No result was wrong ([raw](../benchmarks/results/machines/in-turn-256.jsonl)).

| | ad519714 | 90f3ae10 | Open MPI 4.1 |
|---|--:|--:|--:|
| Mean step, ms, in each round | 2,247, 1,403, 1,575 | 2,547, 1,865, 847 | 1,231, 1,122, 1,317 |
| Slowest step | 4,973, 2,164, 2,366 | 6,306, 3,869, 1,161 | 1,471, 1,452, 2,072 |
| The ranks' processor time on a node, s | 1.54 to 1.65 | 1.29 to 2.52 | 3.27 to 4.02 |
| TCP sockets of the median machine | 105 | 110 | 575 |
| Start, s | 4.2 to 5.3 | 8.2 to 10.3 | 35 to 37 |

Here the first run was not the slowest, so the fourth answer's "first run" may only have been the hosts' load, which changes the step threefold within minutes. Either way the build was not the cause.
**Open MPI's step varies much less than ours.** We did not trace that. One guess is that its ranks never sleep, so that a busy host does not take their core away and hand it back late.

One more run with the sampler took 1,606 ms, or 4.7 times the limit. One with long scripts took 2,355.

| Phase, ms after the step's start | Half of the machines | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| have computed | 70 | 110 | 459 | 349 |
| have the halo and the scalar | 755 | 778 | 912 | 134 |
| have the vector | 1,663 | 1,681 | 1,956 | 275 |

Up to the 90%, the cores spent 9% of their time in programs, 15% in the kernel and none on disks. The hosts took 7%, and they were idle for 69%: 28 points awaiting the halo, and 40 the vector.
The last machines had no more work than the rest, and no fault. Most had lost 600 to 760 ms of the step to their hosts.

So [what stands in the way](#what-stands-in-the-way) is still its first point: a machine that is held up is waited for at every hop. The cure is to let it step out over TCP, which the long scripts can do only behind their switch.
With [the faults](faults-on-machines-that-stall.md#again-at-ad519714), the machines were held for 16 minutes, or 70 core-hours.
