# Three failures of ordinary collectives

**No decision.** In the model, ordinary collectives wait for a late rank, give different bits, or flood their neighbours. This page shows each, with the costs that the model had before it [charged for our own code](engine-costs.md).

`scripts/three_failures.py` makes these tables: 8,192 ranks on the Karsvik machine, ten steps, modelled, in microseconds. Each baseline has
the best of three piece sizes. The library chooses for itself, and is still trying plans so early in a run.

**A fixed schedule waits for a late rank.** In a step that all ranks start together, a rank 400 us late adds 400 us to blocking allreduces
on a binomial tree. Step after step, with a halo exchange and a different rank each time:

| | calm step | one rank late | added |
|---|---|---|---|
| binomial tree, blocking calls | 3,883 | 4,186 | 303 |
| binomial tree, overlapped | 3,799 | 3,812 | 13 |
| fixed grid, overlapped | 1,119 | 1,431 | 313 |
| Latecomer, blocking calls | 1,265 | 1,636 | 370 |
| Latecomer, overlapped | 1,194 | 1,414 | 220 |

The blocking tree loses less than 400 here, because the others exchange their halos meanwhile, and because a rank that left the last step
early has time in hand. The overlapped tree hides the late rank only behind its root's link, which is busy for 3 ms in any case. With
blocking calls the 8-byte allreduce is a barrier, and the library cannot help either. With nobody late, it is slower than the fixed grid.

**A tree that follows arrivals, with plain additions, gives different bits for the same inputs.** Four runs differ only in when ranks arrive:

| | different results | runs that were exact |
|---|---|---|
| Latecomer's schedule with plain additions (`--plain-sums`) | 4 | 0 |
| Latecomer | 1 | 4 |

**A static window over-injects or over-throttles.** The `karsvik` workload with 32 KiB pieces, beside a second communicator
that does 8-byte allreduces (`--victim-us 100`):

| `--pacing` | step | the victim's p99 |
|---|---|---|
| `off` | 1,577 | 156 |
| `2M` | 1,644 | 117 |
| `256K` | 1,636 | 68 |
| `32K` | 2,638 | 40 |
| `auto` | 1,539 | 92 |

A window that is larger than a switch port's buffer lets a burst stall other nodes, and a small one leaves the link idle. Any static window
also pays for a grant for every payload.

## With stripes

The pacing job was too short to be divided into stripes until 0ac9a4fa. Then its test failed: the victim's p99 was 74 us with `auto`, against 72 with `2M`. 82609cbf kept the job to one engine, and so hid that.

Four steps give the victim so few sums that its p99 is its worst. So we played more, at 256 ranks:

| engines | 4 steps: seeds of 5 on which `auto` gains a tenth | 30 steps, 8 seeds: the victim's gain | the step's loss |
|--:|--:|--:|--:|
| 1 | 5 | 18 to 35% | 0.2 to 2.4% |
| 3 | 3 | 11 to 26% | 0.5 to 3.0% |

Pacing does shield the victim from stripes, but [less](stripes.md#what-is-left), since each engine paces by itself. Lengthening the test would have made it pass. It keeps its four steps, on one engine as it was written, and the same job with stripes is a marked test.

### Trying to close that gap

The same job with 12 steps and seeds 1 to 18, modelled. Means over the seeds, in us. One seed's p99 lies up to 17 us from the mean.

| | step | the victim's p99 |
|---|--:|--:|
| three engines, `2M` | 1,410 | 74.9 |
| three engines, `auto` | 1,433 | 62.2 |
| two | 1,418 | 64.2 |
| one | 1,426 | 59.0 |
| three, and the others' backlog counts towards an engine's limit: up to half its own | 1,434 | 62.2 |
| up to its own | 1,435 | 65.0 |
| up to twice its own | 1,440 | 60.9 |
| all of it, unless it has none | 1,432 | 62.0 |
| three, with gaps twice as long for the same delay | 1,445 | 59.3 |
| that, and the others' backlog up to its own | 1,440 | 60.4 |
| three, with the longest gap doubled | 1,454 | 61.4 |

We had guessed that two stripes keep twice as much in the card, or on the way to a congested receiver. But two engines have only one stripe, and did no better than three. Nor did a shared limit.
Over many seeds pacing gains 17% with stripes and 21% without, which is hardly more apart than the scatter. Only longer gaps closed that, and they lengthen the step.
Counting the others' backlog up to one's own (130c6c4c) makes the marked test pass, with 50 us against 72, but that is its seed's luck. So nothing was kept, and the mark stays.
