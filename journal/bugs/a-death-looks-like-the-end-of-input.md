# A death looked like the end of the input

**Found by** an independent tester (a model) of the operator's tools, as were the others below. The tests are in `launch.Remains`, unless named.

**Showed.** Node 0's launcher was killed while rank 0 waited for piped input. The rank read a clean end, told the others, and the job finished on a spare with the total of 40 lines of 100, and exit code 0.
A restart did the same to `feeder | program`.

**Cause.** The pipe's only writer died some milliseconds before its reader.

**Fix.** A second writing end waits in a socket that the ranks inherit, until the input truly ends (`tools/launch/pipe_keeper.hpp`). The daemon does the same. While the launcher kills a rank's processes, it holds their pipes open.
To stop them all first could have made the kernel hang up on an orphaned group.

**Two more ways, found by a second such tester.** A TERM that the launcher passed on ended `cat` before its reader had the signal. Every signal that is passed on now holds the pipes open, also by their readers' ends.
And the kernel killed a rank that fed its program at the launcher's death, before the guardian came for the program. A rank's life now hangs on a pipe that the guardian holds, so that kills all at once.
That costs each rank a descriptor, and it outlives a killed launcher by the guardian's look at `/proc`. A rank that closes the descriptor outlives both if both are killed.
The tests are `nor_for_a_program_that_its_rank_feeds` and the two after it. A signal that somebody else sends to the feeder first is beyond the launcher.

The same tester's Ctrl-C on `feeder | latecomer run --hosts` showed rank 0 the end 0.2 s before the signal. The daemon now holds an end of input back until 1 s after a signal (`so_does_a_signal_that_ends_the_feeder`).

A third tester killed launcher and guardian together, and the program outlived its feeding rank. `lc_init` now claims a second such pipe (`so_does_its_program`). At first it did so only under `--max-restarts`, and a fourth tester's program ran on for ever (`and_where_none_could`).
The launcher holds both too, unless it is short of descriptors, since the guardian's death alone had killed the job. Processes that read a socket get each signal first; that race has no test.

## Other losses in the launcher

| Showed | Cause | Fix |
|---|---|---|
| A restarted rank read only the rest of `3<>input` | Only read-only files were rewound | It is rewound too. If it was written to, the restart is refused |
| A restart killed a filter that had closed its pipe, and had yet to write | The launcher looked only at that instant | It remembers the filters of earlier looks |
| A working rank was killed as "left stopped" | Any stopped descendant counted | Only the rank, its program, or all that it can be waiting for |
| After a suspension, a filter was killed at once | The grace ran on | The launcher's clock leaves out the time for which it overslept |
| A replaced host's output was dropped if the reader was behind (`launch.SparesAndFiles`) | The command hung up at once | It kills the ranks, and drains a host that it still hears |
| A replaced machine ousted its replacement (`bootstrap.Launchers.OneForWhichAlone*`) | A try that succeeded for it alone had the next try's generation | A change of lineup raises the generation above all that were tried. The messages are unchanged |

## A feeder that somebody else signals: tried in vain

A prototype ran as the rank, around its script. It looked at the processes as the launcher does, held each pipe between two of them open until it knew how the writer had ended, and killed the reader if that was by a signal.

| Case | Without | With |
|---|---|---|
| TERM from outside to the feeder of `wc -l`, after 40 lines | 40, code 0 | Code 137, as wanted |
| A feeder that is signalled between two looks | 40, code 0 | The same |
| A script that ends its `tail -f` by `kill`, so that `wc -l` finishes | 100, code 0 | **The result is lost,** code 137 |
| 20 times `x=$(sleep .1)` | 2.1 s | 3.3 s |

The first and third cases leave the same status, and the kernel does not keep the sender. So it was not kept. `launch.InputOpenBugs` has a marked test.
