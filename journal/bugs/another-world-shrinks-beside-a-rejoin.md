# A second world could be shrunk beside a rejoin

**Found by** two independent testers (models), of the operator's tools and of the promises.

**How it showed.** Under `--max-restarts`, two ranks of six were cut off and shrank a world that came from the caller's allgather, while the rest
rejoined with replacements. Sums of 2 and of 6 succeeded side by side. And after a rejoin, the world of a second `lc_init` could still be shrunk.

**Cause.** The rule of the majority left such worlds out, and each `lc_init` had its own note that it was superseded.

**Fix.** The rule holds for every world, and counts the launcher's ranks. A caller's world may be in any order, so exactly half of it is not enough.
Worlds have a generation, and the process knows the latest.

**Left,** and [mended later](two-rejoins-through-one-handle.md): two rejoins from one failed world made two worlds of one generation.

**Test.** `runtime.rivals`.

**Cost.** Exactly half of the ranks can no longer shrink a caller's world.
