# Checkpoints in other nodes' memory

[Another rule](which-checkpoint-is-newest.md) has since replaced the seals, lines and branches of this page.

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

Later, five more scenes were played, at every 13th point only: a pause in a save before a shrink and in a restore, and in network namespaces a cut in a save, one of a single direction, and one of the only keeper in a restore.
The rank stops itself at its point, is cut off, and is resumed. They found nothing.

## What an independent reader (a model) found

- **Two halves of a split shared their parent's line.** If one saved once and the other twice, a restore on the parent took the second for the newest, and erased the first. Only equal counts were refused.
  An attempt now names the *branch* of the communicator that saved it, and different branches are rivals (`Checkpoints.ThoseOfTwoHalvesAreNotComparedByTheirCounts`).
  The price: if the first save on another branch is interrupted, ranks hold both, and a restore is refused.
- **An older checkpoint can come back.** Of two nodes, one was paused. The other shrank, saved and was killed, and the rejoin restored the paused one's checkpoint. Nobody alive knew of the newer one.
  A save on one node of several is now refused, which left the loss of two nodes or more: see below.

## A checkpoint that may be outdated

`checkpoints.LeftOut` showed it on real processes. Ranks 1 and 3 of four nodes are paused, 0 and 2 shrink, save twice and are killed, and the rejoin restored step 1 with `LC_OK`.

**Nobody can know that there was a newer one.** To ranks 1 and 3, that run is the same as one in which 0 and 2 were killed at once. But they can know that there *may* have been.

| Rule | Why not, or what it costs |
|---|---|
| A rank that was left out refuses its copies. | They are right whenever the others have not saved since, or are still there to say so. |
| A shrunken communicator may not save while the others hold a whole checkpoint. | After the loss of a switch, the survivors would never save again. |
| An error if the ranks without memory are most of the job, since a shrink needs that many. | Built first. The guess was wrong: only jobs on several machines have that rule for shrinks. On one, any two dead nodes gave the error. |
| **The same, but a verdict's blamed ranks do not count,** since they cannot have gone on. | Chosen. A job that loses half of its ranks at once, with rank 0, gets the error even if it never shrinks. |

So that this loses no data, the restore is still made, and `lc_restored` gives its parts. The doubt is sealed with them, or a second restore would succeed.
One false alarm is left. On one machine, three nodes that die one after another, with no restore between them, count as if they could have saved.

What a part of a split has saved is unknown to the rest, and goes with that part.

## A split after a shrink

A branch is named by its ranks, so the same split made after a shrink was a rival of the one that it had restored from. A rank that came back with the old one then caused an error.
Naming a branch by its colour would have compared the counts of two unrelated splits. So a save notes the branches that it takes over from, and up to which number: those that it has restored, or any if no split has left a rank out.
