# One command for the lab's question

**Decision.** `latecomer hours` plays a program on a model of MPI, under the shim and ported. A recording's few sends count as its halo, with a warning.

## The problem

The shim gained 50%, gained 1% or lost 36%, by the baseline that one picked. All paid our engine's costs, and none was an MPI. The table took eleven runs and two edited machine files, and the manual's own recording got no hours.

## The model of MPI

It is the halving baseline without our costs, checks or pacing. The size of its slices decides most, so `hours` prints two rows: 512 KiB, and 64 KiB for an MPI at its best. On 1,024 ranks of `karsvik` with blocking calls they took 2,684 and 2,048 us.
We chose 512 KiB before we compared. These are exposed ms on 32 machines of two ranks, against runs that we already had:

| | Open MPI | 64 KiB | 128 KiB | **512 KiB** | 2 MiB |
|---|--:|--:|--:|--:|--:|
| `calm`, blocking; nonblocking | 160; 119 | 89; 75 | 91; 78 | 101; 88 | 121; 112 |
| `one-late` | 133; 94 | 78; 47 | 74; 49 | 83; 65 | 108; 81 |
| `calm`, at 400 Mbit/s | 275; 319 | 243; 220 | 251; 225 | 297; 282 | 371; 368 |
| `one-late`, at 400 Mbit/s | 224; 295 | 211; 170 | 213; 178 | 263; 242 | 318; 332 |

No size fits both kinds of link. The real runs send each rank's vector by itself, and the model sums within a node first. **So it misses the aim of 10%,** mostly in MPI's favour.

## Recordings

LAMMPS with Ewald sums makes 98% of its bytes as sends to its neighbours. On four ranks nothing can tell those from a transpose.

| Option | |
|---|---|
| Take all other traffic for a halo | No: an all-to-all scales quite differently. |
| An option by which the user says so | No: the first try would still give nothing. |
| **Count the sends apart, and play them as the halo if a step has at most 52 and less than a tenth is left** | A step that is really many of the program's has more sends than that, unless it is only a few. The tools warn every time. |

The other way round, the library's all-to-all was recorded as a halo. One with over six blocks now counts as other traffic if it could reach every rank. On seven ranks or fewer it still passes.
