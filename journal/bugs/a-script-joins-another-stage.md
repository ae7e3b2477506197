# A restarted script's first program joined the survivors of its second

**Showed.** Under `--max-restarts`, a rank's script ran the MD example twice, and a rank was killed in the second run. The script began again, and its first
run completed the others' rejoin. Every call succeeded, with a wrong final state that went into the checkpoint. A script that went on to its next program after
a crash did the same. An independent tester of the operator's tools found it.

**Cause.** Any `lc_init` with the rank's number was taken for the one that the survivors had called.

**Fix.** Each card says at which *stage* its rank is: how often `lc_init` was called since the launcher started the rank, and a hash of the command, unless an
earlier stage had that command. A rejoin has the stage of its world. All counts must be equal, or all commands. Otherwise every rank gets `LC_ERR_STARTUP`, since
all see the same cards. The count is in a file in memory that a rank's processes inherit, so a restart or a replacement begins at zero. After that error a rank's
count is void until it has joined by its command: else a script that tries again would count its way up to the others. Ranks that meet so count on
from 32,768, where no restarted rank is. A card also names its program. If all ranks of a world ran one program, its rejoin takes no other: the fix's tester showed a
restart that found the first program's checkpoint, skipped to the second, and joined the first with an equal count.

**Test.** `launch.Stages`.

**Cost.** Eleven bytes in each card, start-up's version 5, and one more inherited descriptor under `--max-restarts`. Some recoveries that happened to be right are
now refused, because they look just like wrong ones: a script's own loop that runs a failed program again; survivors that call `lc_init` in the place of
`lc_comm_rejoin`, as PyTorch's do when they make their group again, which looks like going on to the next world; a restart under another program's name; and a skip to a stage whose command is repeated, or differs between ranks. Ranks that all exit on the error are restarted together.
A rank with a void count that completes a rejoin by its command has another count than the survivors, so their next stage needs a common command too.

**What failed.** At first, ranks whose counts were void went on from 1. A tester of the fix then killed one, and its first program joined the others' third, with a wrong sum.

Neither rule will do alone. Commands alone would refuse `--resume`, and miss a program that runs twice. Counts alone
would refuse a script that skips what is finished. One case cannot be told: some ranks leave out or exchange a stage, so that the counts are equal, as when a
program dies before its `lc_init` and the script goes on. The library then sees just what it sees of ranks with different programs, which are allowed. `set -e` prevents that example.
Nor can a restart that skips to other arguments of the same program or interpreter be told from one that adds `--resume`. Both have marked tests.

That PyTorch's survivors are refused is a regression, which a tester of the fix found. We kept it, since the wrong sums were worse (`torch.OpenBugs.test_a_survivor_may_make_its_group_again_with_a_restarted_rank`).

We later tried to keep the communicator that opens PyTorch's store, and to rejoin through it in the next `init_process_group`. A survivor that tried again then met the restarted rank, and the sum was right.
But one that went on to its second world was summed with the restarted rank's first: 101, for values of 100 and 1. The two make the same calls from the same line, so it was dropped.

The counts were later [replaced by names](equal-counts-join-two-stages.md).
