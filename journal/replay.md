# The costs of scripts, by replay

The simulator charged a prototype's costs for rows, takes and writes, so none of its figures for scripts could be published. The rig measures the old engine in slow motion, which
makes turns stale ([stale-turns.md](stale-turns.md)). [`benchmarks/rig/replay`](../benchmarks/rig/replay/replay.cpp) runs one real node of 1,024 at full speed against a recording of its peers.

## The rule, fixed before the first run on an idle machine

1. A table comes from `rig_replay` with its defaults, on the first nine cores of an idle machine: eight ranks, 300 steps, of which the first 40 are left out.
2. Each cost is a mean. Only jobs that lost their core for 50 us are left out, and their number is shown.
3. A series is five tables of one commit. **The table whose own time for a step is the median goes into `machines/costs/scripts.toml`, whole.** No key is taken from another.
4. The last series that was run on the code that ships counts, whether or not it is the best. Every series is listed below.
5. The costs of bytes stay as they are in `engine.toml`.

## The series

All ran on a virtual AMD EPYC (family 25, model 1), and every write and result was right. Figures are in us. The median table of each series is bold.

| | own time a step | reduce | of control | forward | take: control | addend | result | post: control | addend | result |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the prototype, on family 26 | | 0.98 | | | 0.6 | 0.93 | 1.25 | 0.27 | 0.67 | 0.27 |
| series 1: a fixed grid, and 9 messages in an agreement | **3,189** | **5.66** | **5.57** | **1.75** | **5.57** | **1.83** | **2.26** | **1.49** | **1.04** | **0.51** |
| | 3,190 | 5.89 | 6.45 | 1.82 | 5.97 | 1.91 | 2.28 | 1.29 | 0.79 | 0.39 |
| | 3,253 | 5.80 | 6.56 | 1.83 | 6.21 | 1.97 | 2.33 | 1.33 | 0.95 | 0.44 |
| | 3,084 | 5.32 | 5.77 | 1.81 | 5.65 | 1.92 | 2.41 | 1.17 | 0.85 | 0.42 |
| | 3,172 | 5.66 | 6.03 | 1.92 | 5.65 | 1.96 | 2.41 | 1.18 | 0.80 | 0.40 |
| series 2: nodes may step out, and 34 messages | **2,691** | **2.84** | **9.67** | **2.26** | **4.21** | **2.26** | **2.20** | **0.79** | **0.87** | **0.41** |
| | 2,773 | 3.07 | 9.48 | 2.33 | 4.43 | 2.38 | 2.18 | 0.66 | 0.84 | 0.39 |
| | 2,649 | 2.72 | 8.82 | 2.16 | 4.13 | 2.17 | 2.34 | 0.78 | 0.86 | 0.39 |
| | 2,512 | 2.52 | 8.02 | 2.05 | 3.76 | 2.08 | 2.24 | 0.81 | 0.84 | 0.38 |
| | 2,723 | 2.63 | 9.08 | 2.29 | 4.13 | 2.17 | 2.39 | 0.94 | 1.03 | 0.49 |
| its code on a fixed grid, one run | 2,443 | 2.71 | 6.30 | 1.42 | 2.93 | 1.86 | 2.31 | 0.74 | 0.84 | 0.39 |
| series 3, of 56cd1f03 | 2,804 | 2.91 | 8.50 | 2.32 | 4.89 | 2.19 | 2.49 | 0.75 | 0.84 | 0.39 |
| | 2,496 | 2.47 | 7.45 | 1.98 | 3.92 | 1.88 | 2.41 | 0.72 | 0.82 | 0.39 |
| | 2,487 | 2.47 | 7.44 | 2.00 | 3.83 | 1.86 | 2.52 | 0.63 | 0.77 | 0.37 |
| | 2,568 | 2.59 | 7.62 | 2.14 | 4.05 | 1.97 | 2.49 | 0.70 | 0.77 | 0.37 |
| | **2,545** | **2.66** | **7.56** | **2.03** | **3.99** | **1.95** | **2.44** | **0.62** | **0.75** | **0.35** |
| its code on a fixed grid | 2,496 | 2.69 | 6.07 | 1.65 | 3.28 | 1.87 | 2.27 | 0.77 | 0.94 | 0.41 |
| | **2,399** | **2.43** | **6.25** | **1.62** | **2.93** | **1.71** | **2.27** | **0.97** | **1.02** | **0.43** |
| | 2,181 | 2.13 | 4.98 | 1.39 | 2.48 | 1.55 | 2.43 | 0.62 | 0.81 | 0.37 |

Series 4 has pieces of 22 KiB, not 16, a poster that folds, and keys of their own for [the agreement that closes a long sum](the-closing-agreement.md). So "control" now means only the scalar's, which is cold.
Series 3's code ran in turn with it, and took 2,351 to 2,531 us a step for a third more pieces: 2.3 to 2.6 to reduce, 1.7 to 2.0 for an addend, and 2.3 to 2.5 for a result.

| own time a step | reduce | of control | forward | take: control | addend | result | post: control | addend | result | end | closing: report | sum | forward | first take | take | post |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,899 | 2.87 | 8.58 | 4.47 | 3.31 | 2.32 | 2.25 | 1.10 | 0.68 | 0.41 | 3.59 | 2.64 | 4.14 | 1.71 | 3.95 | 1.56 | 0.65 |
| 1,870 | 2.74 | 8.97 | 4.56 | 3.70 | 2.18 | 2.26 | 1.42 | 0.70 | 0.42 | 3.70 | 2.66 | 4.50 | 1.91 | 3.34 | 1.57 | 0.87 |
| **1,857** | **2.72** | **8.79** | **4.75** | **3.62** | **2.18** | **2.19** | **1.23** | **0.74** | **0.45** | **3.58** | **2.60** | **4.30** | **1.86** | **3.43** | **1.53** | **0.76** |
| 1,640 | 2.27 | 7.71 | 3.54 | 3.19 | 1.89 | 2.14 | 0.99 | 0.62 | 0.42 | 3.67 | 2.74 | 4.58 | 1.80 | 2.59 | 1.43 | 0.65 |
| 1,715 | 2.42 | 8.12 | 4.94 | 3.51 | 1.96 | 2.20 | 1.01 | 0.62 | 0.41 | 3.83 | 2.91 | 4.64 | 1.94 | 2.72 | 1.50 | 0.65 |

It was run just before posters began to ask their peers for streams, which a steady step does not do. Three short trials of the same code came before it, of 120 steps. To reduce, take an addend and take a result,
they gave 2.2, 2.0 and 2.1 us and 2.1, 2.0 and 2.0 with pieces of 16 KiB, and 3.1, 2.4 and 2.0 with 32. So a row's own time grows with its piece.

**Series 5, of dd2af8ce, has the table in use:** the median one with 32 KiB. Both lengths ran in turn, five times, on one idle machine. The columns are as above.

| KiB | own time a step | reduce | of control | forward | take: control | addend | result | post: control | addend | result | end | closing: report | sum | forward | first take | take | post |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **22** | **1,966** | **2.95** | **10.73** | **6.16** | **3.70** | **2.09** | **2.37** | **1.33** | **0.79** | **0.53** | **4.17** | **2.95** | **4.98** | **2.42** | **3.38** | **1.71** | **1.00** |
| 22 | 2,016 | 3.00 | 10.87 | 6.52 | 4.12 | 2.18 | 2.44 | 1.36 | 0.78 | 0.50 | 4.44 | 3.00 | 5.28 | 2.18 | 3.70 | 1.75 | 0.94 |
| 22 | 1,935 | 2.90 | 10.24 | 5.15 | 3.77 | 2.22 | 2.42 | 1.25 | 0.66 | 0.38 | 4.26 | 3.13 | 5.15 | 2.06 | 3.78 | 1.71 | 0.76 |
| 22 | 2,024 | 3.09 | 11.41 | 7.50 | 3.88 | 2.19 | 2.40 | 1.53 | 0.80 | 0.48 | 4.19 | 2.82 | 5.47 | 2.07 | 3.86 | 1.71 | 0.99 |
| 22 | 1,849 | 2.72 | 9.22 | 4.91 | 3.31 | 2.06 | 2.31 | 1.30 | 0.72 | 0.47 | 3.91 | 2.87 | 5.03 | 2.16 | 3.14 | 1.58 | 0.87 |
| 32 | 1,442 | 3.34 | 9.60 | 5.78 | 3.75 | 2.28 | 2.22 | 2.11 | 0.75 | 0.45 | 4.01 | 3.15 | 5.24 | 1.89 | 2.51 | 1.46 | 0.92 |
| **32** | **1,482** | **3.39** | **10.06** | **6.18** | **3.93** | **2.40** | **2.26** | **2.38** | **0.75** | **0.47** | **4.06** | **3.22** | **5.27** | **2.00** | **2.66** | **1.49** | **0.86** |
| 32 | 1,622 | 3.83 | 10.44 | 7.03 | 3.70 | 2.51 | 2.43 | 2.54 | 0.96 | 0.56 | 4.30 | 3.00 | 5.64 | 2.16 | 2.86 | 1.63 | 1.15 |
| 32 | 1,703 | 4.22 | 10.79 | 7.56 | 3.77 | 2.58 | 2.54 | 2.28 | 0.92 | 0.57 | 4.49 | 2.91 | 5.52 | 2.02 | 3.24 | 1.69 | 1.09 |
| 32 | 1,230 | 2.71 | 7.96 | 4.70 | 2.82 | 2.05 | 1.91 | 2.03 | 0.69 | 0.43 | 3.75 | 2.90 | 4.59 | 1.96 | 2.09 | 1.29 | 0.80 |

With 22 KiB its median is 6% over series 4's, on another machine, and their ranges barely overlap. To post a control message costs nearly twice as much with 32 KiB, in every run. The replay then plays node 96 and not 160, and we have not found out which of the two changes does that.

**The design's 0.3 us for a write is nearly met for results, and its 1 us for a take is missed twice over.** The prototype ran on a newer processor, and the two were not timed side by side.

After series 1, the default became the script that lets nodes step out, since that is what the model plays, and the library had widened the agreement's tree. An earlier series gave no table:
its peers committed before the node had passed its last results on, so the replay waited for ever.

## What it found, and what each change gained

| Finding | Change | Gain |
|---|---|---|
| Each fold took two claims, a presum's and a row's, with a vain look through all queues before the first. | A whole node that has nothing to stage makes no presums. | Reducing fell from 5.7 to 2.7 us, on the fixed grid. |
| All readers raced for every addend. | Each stream has one usual reader. | None that shows: 1.83 to 1.86. It came together with the row above. |
| Each player read the lines of all folds that others had played, and each busy reader watched all spare streams. | It probes past those folds, and the readers share those streams. | 2,691 to 2,545 us a step, between two machines whose ranges overlap. So it is not shown. |
| Every player read the line of each finished row, for the last row's sake, and searched all queues before each result. A label took a binary search. | It looks at the last row only when idle, and at empty queues once in eight takes. Labels are hashed, and a row's links are fetched during its pass. | Together, with 16 KiB: a result 2.38 to 2.03 us, reducing 2.46 to 2.18, and an addend nothing, 1.91 to 1.99. One run against two. **We had hoped for half.** |
| The card would have registered memory 170 times a step. | Whole stretches are registered. | None is left. A card's time for them was never in the table. |
| A label was looked up twice, among the rows themselves. The seal was a whole digest. An order took four cache lines. | One search of a compact list, one SipHash, one line. | Not measured apart: these came before the first series. |

**A wrong guess:** that the count of instructions was the thing to cut. The seals were 28% of that count, and are 3% of the time. The profile is of cache lines that another core holds:
the queues' rows, the streams' trailers and cursors, and the board. The agreement's few rows are dearer still, as their code and data have left the caches since the step before.

## What the table leaves out

- The loop in which a rank waits: locks, clocks and a turn of the engine. A rank passes through it once in 16 rows, and after every vain look. So the real delay before an idle rank finds a message is longer.
- Entering a call, which the simulator charges from `engine.toml`. The provider and the card, for which it charges the machine's 0.25 us.
- Packed results, which came after series 3. Halos, a node that steps out or stands in, and [building the peers' scripts](slot-carrier.md#still-to-do) for a new plan.
- The passes over bytes. Here a fold of eight took 11.9 us, a take 2.4 and a seal 1.8, each of 16 KiB.

## Ideas that are left

- Watch fewer streams. In a profile of one of those trials, polling trailers and claiming cursors are about half of a job's own time.
- Put the receiver's row into the trailer, so that its line can be fetched while the seal is checked. Keep the slots in huge pages.
