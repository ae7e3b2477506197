# Four small wrong figures

**Found by** independent testers (models) of the operator's tools and of sites.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `-n 016` started 14 ranks. | CLI11 takes a leading zero for octal. | Every whole-number option drops those zeros first. | `cli.CommandLine` |
| `bench` played differing copies of a workload. | The ranks compared only the number of late rows. | They compare a hash of the rows, and the order and buffers. | `cli.Figures` |
| With `--parts`, the stages made 122 us of 307. | The stage `compute` was not printed. | It is. | `cli.Figures` |
| A healthy job's summary said FAILED. | A node that leaves after the last barrier freezes the ledger of one that is still there. | A communicator that has passed that barrier has not failed. | `status.Summary` |

**Cost.** None is known. Nothing was timed.
