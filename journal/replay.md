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
| series 3, of 56cd1f03: the table in use | 2,804 | 2.91 | 8.50 | 2.32 | 4.89 | 2.19 | 2.49 | 0.75 | 0.84 | 0.39 |
| | 2,496 | 2.47 | 7.45 | 1.98 | 3.92 | 1.88 | 2.41 | 0.72 | 0.82 | 0.39 |
| | 2,487 | 2.47 | 7.44 | 2.00 | 3.83 | 1.86 | 2.52 | 0.63 | 0.77 | 0.37 |
| | 2,568 | 2.59 | 7.62 | 2.14 | 4.05 | 1.97 | 2.49 | 0.70 | 0.77 | 0.37 |
| | **2,545** | **2.66** | **7.56** | **2.03** | **3.99** | **1.95** | **2.44** | **0.62** | **0.75** | **0.35** |
| its code on a fixed grid | 2,496 | 2.69 | 6.07 | 1.65 | 3.28 | 1.87 | 2.27 | 0.77 | 0.94 | 0.41 |
| | **2,399** | **2.43** | **6.25** | **1.62** | **2.93** | **1.71** | **2.27** | **0.97** | **1.02** | **0.43** |
| | 2,181 | 2.13 | 4.98 | 1.39 | 2.48 | 1.55 | 2.43 | 0.62 | 0.81 | 0.37 |

**The design's 0.3 us for a write is nearly met for results, and its 1 us for a take is missed twice over.** The prototype ran on a newer processor, and the two were not timed side by side.

After series 1, the default became the script that lets nodes step out, since that is what the model plays, and the library had widened the agreement's tree. An earlier series gave no table:
its peers committed before the node had passed its last results on, so the replay waited for ever.

## What it found, and what each change gained

| Finding | Change | Gain |
|---|---|---|
| Each fold took two claims, a presum's and a row's, with a vain look through all queues before the first. | A whole node that has nothing to stage makes no presums. | Reducing fell from 5.7 to 2.7 us, on the fixed grid. |
| All readers raced for every addend. | Each stream has one usual reader. | None that shows: 1.83 to 1.86. It came together with the row above. |
| Each player read the lines of all folds that others had played, and each busy reader watched all spare streams. | It probes past those folds, and the readers share those streams. | 2,691 to 2,545 us a step, between two machines whose ranges overlap. So it is not shown. |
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

- Count a node's results in one word, so that no player reads the line of every one.
- Put the receiver's row into the trailer, so that its line can be fetched while the seal is checked. Keep the slots in huge pages.
- Let an idle rank warm the agreement's code and rooms. Give the scalar's agreement keys of its own: it runs on cold caches, off the critical path, and is in the same means.
