# The straggler as root

**Decision.** With local completion, a node that is nearly always last is sent the others' sum beforehand, and finishes the sum itself. The plan names it, from a forecast that all nodes share.

**Later:** a node can also [claim the part](claiming-the-root.md) within an operation, and the straggler's schedule became a mode of the grid's.

Modelled figures are as in [joining-at-the-root](joining-at-the-root.md). `same-late` has one rank 400 us late in every step.

## The problem

In recorded LAMMPS runs the last rank is the same one in most steps. With local completion that rank sets the length of the step, and it
still waited 250 us for its input to go out and the result to come back. If it had everybody else's sum beforehand, it would need no wire at all.

## Who decides

| option | |
|---|---|
| The late node asks the roots for their sums, as it does when it joins at the root. | Two nodes that both ask would each wait for the other's input. It also stays an owner, so its link takes its row's contributions and the whole partial vector: 420 us by arithmetic, and no gain. |
| **The plan names it** (kept). | Every commit already tells every node who was last, so all can make the same forecast with no message. It takes effect 16 operations later, like a choice of pieces. Nodes cannot guess differently. |

The straggler leaves the grid. Building a grid of one node fewer would shift every connection, so the others of its row take its pieces in turn
instead. Each root sends its exact sum to the straggler and gets the result back, and from there all is as before.

## What it gained

| same-late | agreed | local |
|---|--:|--:|
| 2c9c718, and a trial of local completion | 1,382 | 1,358 |
| joining at the root only | 1,363 | 1,346 (measured on `one-late`) |
| the straggler as root, first version | 1,379 | 1,324 |
| **and its late input is summed where it lies** | 1,365 | **1,260** |

The first version copied the late input before it summed it, as it must when that input goes to the network. The copy took 1.6 us a piece beside 3.3 for the sum,
and those cores are what everybody waits for.

**The bottleneck is now the straggler's cores.** Before it arrives, its node's other ranks need 435 us to fold their own inputs and add the others' sum, and
they have 400. After it arrives, the last pass takes 150.

With agreed completion there is nothing to gain over joining at the root, as the result has the same way to go. At first we nominated there too, trusting the forecast to withdraw. But once late
inputs were [packed](packing.md), its trials made `same-late` slower than `one-late`: 1,369 against 1,348 over 30 steps. On 32 real machines the two were level. So only a node that completes locally is nominated.

**A wrong guess** costs 25 to 30 us a step: 1,391 against 1,361 when another rank is late, and 1,196 against 1,171 when nobody is.

## The forecast

A node is nominated when it was last in four of five allreduces of one size, each time by three quarters of what the allreduce takes. By arithmetic the scheme breaks
even at a lateness of about 230 us, where the allreduce takes 240.

Our first idea for ending a nomination was to watch the straggler's lead. But the scheme itself shortens that lead, since the others now finish later than it does.
So the forecast compares what a step loses with what it lost before. The straggler's own short wait counts only if it is last in two steps running: otherwise
the next step's last rank had to wait for the result like everybody else. Each nomination that ends early doubles the rest before the next.

Vectors over 8 MiB have no straggler, because the early ranks can post only half of one before the late rank comes.

## The small sum was the real delay

Real, 32 two-core virtual machines, private buffers, local completion, fixed work. A trace showed the straggler holding the whole vector after 1 to 4 ms,
and then waiting until 8 ms for the 8-byte allreduce before it. Small values ride on the commit, the commit needs every node to hold the halo, and the
straggler's halo had only just left, with 4 MB of results behind it. The model had not shown this: there the commit takes 37 us and the pass 150.

Holding the results back until that commit would have left 4 to 5 ms, and delayed everybody else. Instead the other nodes also add up their small values as
soon as they arrive, and send those sums to the straggler (`straggler_sum`). That costs each node one message, only while the straggler completes locally.

On those machines a step then loses 14 ms, against 22 for the fixed grid. About half of that is the straggler's compute being slowed: its node receives a vector and sends one meanwhile,
and the tunnel takes either core. The straggler's engine also writes results for 4 ms before it notices that the last sums are done. Holding all results until then gained nothing
(18.3, 14.3, 14.9, 16.0 against 13.9, 13.7, 14.4, 15.5), presumably because the writing then falls into the next compute.
