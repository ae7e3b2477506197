# Checkpoints in other nodes' memory

## The problem

After a rejoin the program had to supply its state. In a user's trial that took 35 of 208 lines, and its buddy, the next rank, would have died with the same node.

## The decision

`lc_save` and `lc_restore` are made of the public collectives, as [stages](../src/runtime/stages.hpp) of one request. So they have the four promises for nothing, and move to scripts with those.
Both gather what the ranks have, move parts by halo exchanges of 4 MiB, *seal*, and pass a barrier. [`plan.hpp`](../src/runtime/checkpoints/plan.hpp) has the terms.

| Question | Answer | Why not the simpler way |
|---|---|---|
| When has a save succeeded? | After a barrier that each rank enters once its copies are in its own memory. | The halo's agreement says only that every *node* has the bytes. A rank with an error in doubt never copies them out. |
| Which checkpoint is restored? | The newest that no rank has left unsealed. | "The newest that a survivor was told of" passes over one that was confirmed only to the dead rank. "The newest that is whole" would silently give an older one after two losses. |
| What does a restore leave? | Two copies of every part, sealed under a new number. | Without new copies, a second loss before the next save is fatal. Without a new number, a rank that was away could bring back a failed save, or refute the restored one. |
| What if all ranks that knew a number are gone, and one comes back later? | Numbers belong to a *line*. Two lines are an error. | Numbers from two starts cannot be compared, and a clock would be a guess. |
| Where is the second copy? | Ranks are sorted by switch and node, and shifted by the largest group. | The next rank is mostly on the same node. Switches are ignored if one has over three quarters of the ranks, whose copies would swamp the rest. |
| May two be open at once? | No, it is refused. | Across communicators they have no order. |

The price of the second rule is that a save which failed on every survivor may still be the one restored. So a part should say which step it is.

## How it was checked

[A client](../tests/checkpoints/client.cpp) on the unchanged library kills its rank or its node, or stops itself for 3 s, at the n-th allocation or release of memory within a call. Every stage has some.
A judge in Python reads only the ranks' log. It was written by the author of the code.

Every point of seven scenes passed, in 216 s: a node that is restarted or left out, one rank of a lone node, a long pause, and in a restore the restarted rank, another one, and the only keeper. CI plays every 13th point.
Four bugs were planted by hand, and played at every 13th:

| Planted | Caught |
|---|---|
| The seal comes before the last round, with no barrier | yes: a damaged part |
| A save drops the last checkpoint as it begins | yes: a confirmed one was passed over |
| A restore keeps no second copies | yes: lost though a copy lived |
| An unsealed attempt refutes nothing | **only by the unit test.** It takes one survivor that has sealed beside another that lacks its copy, which no trial hit. |

Cuts of the network were not played.

## What an independent reader (a model) found

- **Two halves of a split shared their parent's line.** If one saved once and the other twice, a restore on the parent took the second for the newest, and erased the first. Only equal counts were refused.
  An attempt now names the *branch* of the communicator that saved it, and different branches are rivals (`Checkpoints.ThoseOfTwoHalvesAreNotComparedByTheirCounts`).
  The price: if the first save on another branch is interrupted, ranks hold both, and a restore is refused.
- **An older checkpoint can come back.** Of two nodes, one was paused. The other shrank, saved and was killed, and the rejoin restored the paused one's checkpoint. Nobody alive knew of the newer one.
  A save on one node of several is now refused, so this takes the loss of all of two nodes or more. That much is open.
  A rank that was left out of a shrink could refuse its own copies, but those are right whenever the survivors have not saved since.
