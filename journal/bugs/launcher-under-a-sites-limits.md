# The launcher ran out of descriptors, or of address space

**Found by** an independent tester (a model) of sites' settings.

| Showed | Cause | Fix |
|---|---|---|
| After enough restarts, no rank could be started | The socket for PMI of each start was kept for ever | It is closed when its other end is |
| No job started if `ulimit -s` exceeded `ulimit -v` | Each thread took a stack of that size | The threads of all commands take 8 MiB |

**Test.** `launch.Limits`.

**Cost.** None is known. Nothing was timed.
