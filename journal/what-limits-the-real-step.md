# What limits the step on real machines

**Decision.** The schedule for long vectors stays as it is. On two-core virtual machines its step is the time to move the bytes through a tunnel, plus the wait for one slow machine.
We looked at five ways to shorten it, and none would gain more than the runs differ.

All figures are real: two ranks a machine, private buffers, agreed completion, 4 MiB, at ea5763c.

## How we knew

We recorded every packet on 32 and on 128 machines, matched each send with its receipt, and corrected the clocks by the quickest packets in each direction.

On 128 machines, a step with one late rank spends about 40 ms after that rank arrives:

| | ms |
|---|--:|
| the late node sends its vector, and the first results set out | 6 |
| every node receives one vector and passes one on; nine results in ten have arrived | 14 |
| **the last machine catches up** | 12 to 22 |
| reports and the commit | 3 to 7 |

- **The tunnel is the link.** Its thread and the kernel's work for it take 23 ms of a core in a calm step, and our threads 15 (on 32 machines). A node sends and receives 8 MB, in 205 packets each way. `calibrate` moves 4 MiB each way in 16 ms
  on the median machine and 21 on the slowest, with no library at all.
- **The tail is one machine.** In 17 of 26 traced steps the last result was on its way for over 6 ms, where the median packet takes 3. In eight steps the same machine sent or received it. The others changed from step to step.
- It is not TCP's doing: 1 packet in 2,500 was sent twice.

## Options

| | what it could gain | why not |
|---|---|---|
| A machine that is always slow owns no pieces | about 3%, by arithmetic from the traces | It decides a third of the steps, still has to send and receive a vector, and its neighbours take half as much again. |
| Ask another row for a piece that is overdue | little | The commit waits for the slow machine itself, which is behind in receiving too. |
| A sum of two ranks as a double and its remainder: 7.6 bytes for 8.3 | 3.5% of a calm step, by arithmetic | It helps only nodes of two ranks, and still takes three packets a piece. |
| Fewer packets: 57 of the 205 are TCP's bare acknowledgements | up to a quarter of the tunnel's time | Linux sends one whenever a program has read more than a segment. It would take a bulk transport of our own over UDP. |
| Other pieces and rows | nothing, measured below | |

Exposed ms of eight alternated runs on 32 machines, nobody late ([raw](../benchmarks/results/machines/two-core-plans.jsonl)):

| | median | range |
|---|--:|---|
| the library's own choice | 39.4 | 37.3 to 44.0 |
| the same, unpaced | 39.3 | 37.4 to 48.1 |
| 128 KiB pieces in rows of 32 | 39.4 | 35.9 to 47.5 |
| in rows of 16 | 38.9 | 36.3 to 52.5 |
| 64 KiB in rows of 32 | 43.3 | 39.7 to 48.7 |

**A wrong guess.** From four runs we had concluded that the library's own choice was 8% behind the best forced plan, and blamed its search. With eight runs there is no gap.

**Another.** In the first picture of the traces, the row of the late node finished 10 ms after all the others, so we suspected that the late node should never pass results down. The packets showed that two slow machines happened to be in that row.

## Seen and left alone

A fixed schedule failed once with 4,096 ranks, later in 1 run of 18 on 128 machines, and in 2 of 3 with 8,192 ranks: "its node changed a buffer that was still being sent". It commits alone and reuses its memory once the kernel has the bytes, so a connection that is made again
may find nothing to resend. That is our reading of the code; we have no small case of it. The library's own schedule keeps memory until the agreed commit. The fixed schedules exist only to be measured against,
and waiting for acknowledgements would slow them. It [has since been fixed](baselines-and-reconnection.md).
