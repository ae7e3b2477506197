# The guardian's death killed the ranks of a launcher with few descriptors

**Found by** the author (a model) of [the fix that caused it](a-death-looks-like-the-end-of-input.md).

**Showed.** Under `ulimit -n 60`, a kill of the guardian alone killed the rank.

**Cause.** A rank dies with the last writer of its fuse. The launcher kept its own writing ends only within an eighth of its limit, lest they take descriptors that the job needs.

**Fix.** A thread with a table of descriptors of its own keeps them (`tools/launch/fuse_keeper.hpp`). The limit is for each table.

**Options that lost** (reasoned). Descriptors that wait in a socket count against one limit for all the user's processes. One pipe for all ranks is unsafe before Linux 5.6.

**Test.** `no_rank_dies_with_the_guardian` in `launch.Limits`.

**Cost.** One idle thread in the launcher. Where a container forbids `unshare`, the old rule holds.
