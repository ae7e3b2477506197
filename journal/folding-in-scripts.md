# The long sum within a node, under scripts

**Decision.** A fold row reads *presums*. Once for each operation, a node cuts its ranks into early and late ones, and the early ones into groups that share a cache.
A group sums each piece once, by a member that reads its own piece from the program's buffer. Early folds, direct folds and folds by cache are thus one mechanism.
The decisions are in [`presums.hpp`](../src/script/presums.hpp) and [`staging.hpp`](../src/script/staging.hpp), without I/O. `shm/folds` and `runtime/scripts/piece_stager` move the bytes.

## The problem

The first scripts staged every input whole, and one row read them all. So a late rank's input met 31 raw ones, each rank copied its own pieces for nothing, and every
input left its cache. The old path has three mechanisms for this (`FoldBoard`, `StagingOrder`, `DomainBoard`), and none has rings. A throwaway prototype took a quarter off
one node of 32 with rings inside timed groups, but it had only ranks that stay in the call to its end.

## Options

These were weighed by reasoning. Only the table further down was timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Are presums rows of the script? | No. They have a board of their own, and a row only asks whether its inputs are there. | Rows. Groups and the late set change with every step, so no cached script would fit. |
| Who is early? | Those before one cut, made once all have entered, or after 100 us of silence for each that is missing. Until then ranks stage, so nobody waits for the cut. | A set for each piece, as in `FoldBoard`. It follows spread arrivals better, but a fixed folder needs fixed members, and a ring's slot needs a single reader. |
| Who folds a piece? | The member whose turn it is. | The last to reach it. That needs no cut, but the slowest rank would get every fold. |
| What about a rank that posts and computes? | The post must consume a private input anyway, so the rank is there for that long, and folds and plays meanwhile. What it has kept at the end, it stages. It waits for its ring 1 ms in all for 4 MiB, and then does without. | Rings for blocking calls only. The overlapped step, which is the main job, would never have them. |
| How are groups agreed? | Each rank names its neighbours among those before it, and all cluster those names in the order of the tickets. | A round of its own after all have entered, as in the prototype. That is a barrier. |
| When is hwloc believed? | Always, except on AMD's processors under a hypervisor, or for a rank that may run in several caches. | Always. The machine below claims one L3, and the prototype found four, with rings across them slower than staging. |

## Measurements

Exposed ms in the overlapped step with private buffers, on an idle virtual AMD EPYC of 32 cores whose topology shows one L3. `calm` and `one-late` at a time scale of 10, seed 20270108,
50 steps, nodes as network namespaces. Each cell has the median and range of three runs in turn, and no answer was wrong. The variants were temporary switches in one build.

| | 1 x 32, calm | 1 x 32, late | 4 x 8, calm | 4 x 8, late |
|---|--:|--:|--:|--:|
| 90f3ae10 | 4.7 (4.6 to 5.7) | 2.1 (1.9 to 3.0) | 7.8 (7.5 to 8.2) | 4.1 (3.9 to 4.4) |
| The old path, in this build | 4.7 (4.6 to 5.2) | 2.2 (1.9 to 2.3) | 7.5 (7.2 to 7.6) | 4.2 (4.0 to 4.5) |
| **Scripts with one group** | 5.1 (5.1 to 5.7) | 2.3 (2.2 to 2.4) | 7.8 (7.7 to 8.0) | 4.6 (4.4 to 4.7) |
| That without early folds | 5.0 (5.0 to 5.9) | 3.5 (3.3 to 3.8) | 8.2 (7.8 to 8.2) | 4.6 (4.5 to 4.8) |
| That without direct folds or playing in the post | 4.9 (4.7 to 5.1) | 2.3 (2.3 to 2.5) | 7.8 (7.5 to 8.2) | 4.1 (4.0 to 4.4) |
| Timed groups, without rings | 5.4 (5.2 to 5.7) | 2.7 (2.4 to 2.7) | | |
| Timed groups and rings | 5.7 (5.5 to 5.8) | 2.7 (2.4 to 2.8) | | |
| Those, never waiting for a ring | 5.7 (5.4 to 5.9) | 2.7 (2.3 to 2.9) | | |
| Those, waiting without a limit | 5.9 (5.6 to 6.3) | 2.8 (2.4 to 2.8) | | |

A node of 8 ranks does not time its cores.

- **Early folds take a third off one node with a late rank.** On 4 nodes they gain nothing that shows.
- **Direct folds, together with playing in the post, gain nothing,** and cost a tenth on 4 nodes with a late rank.
- **Timed groups and rings lose a tenth,** where the prototype gained a quarter. Why is not known: the run that should have shown the timings and the groups lost that output. Perhaps the probes, which lie closer than the
  prototype's, named wrong neighbours. So the timing was taken out, and is in the commit "scripts: presum a node's inputs, and play long sums on a single node". Groups now come from hwloc alone,
  and **those have not been timed:** that needs a machine whose topology is true.
- No variant beats the old path.

In case S1, 40 freed communicators of four ranks keep 831 MiB with scripts and 900 without.

## Failures and wrong guesses

- **A single node hung from four ranks up.** It was looked for in the cut, which needs three early ranks. But a sum of up to 2 KiB is bulk by its plan and yet goes through
  the `SmallExchange`, so its script was posted and never opened, and held up all later ones.

## Still to do

[A later page](long-sums-slowest-rank.md) tells why timed groups and direct folds lost, and what has been mended.

- Find out why timed groups lost. First print a histogram of the probes' times, and the groups' sizes.
- Time direct folds apart from playing in the post, and drop whichever costs.
- Memory (S1) is not mended. A communicator keeps, for each rank, the touched part of a staged vector, of a ring and of two pools of rooms, and for the node a result and two boards.
  Rings shrink what a calm step touches, but a late rank stages everything, so in time every rank holds a vector. The pools must move from the communicator's file to the node's.
- There is one cut. Ranks that come after it are read raw, however long the last one then takes. Compare `diffuse` and `few-late` with the old path, which folds again and again.
- Sleeping ranks have no timer for the cut. On shared cores an early fold may therefore not happen.
- A node of one rank sums its only input to a partial, where the old path sends it raw.
- Pieces between nodes are too long for rings in most groups. The prototype cut them into units of 16 KiB.
- The old path has the kernel copy inputs where eight ranks share a core, to bound page tables. This one maps them all.
- `LATECOMER_DISABLE` does not reach presums, and they leave no line in `LATECOMER_PATHS`.
- The simulator does not run `Presums` and `Staging` yet, and no planted bug or pause test aims at them.
