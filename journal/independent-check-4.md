# The promises after the fixes

Somebody who wrote none of the code recorded what ranks sent and got back, with every node in a network namespace of its own, while nodes were killed, paused, cut
off, congested and starved. The record was then held against each promise. **No result was wrong, and none was out of order.** Every broken promise is one of
[the known issues](../docs/known-issues.md). The check caught all 13 of its own planted lies each time.

| | be2cdbc, seed 3100000 | 640212f, seed 4700000 |
|---|--:|--:|
| load average, on 32 cores | 117 to 203 | 36, falling to 7 |
| jobs, and faults | 206, 401 | 206, 401 |
| results checked | 1,596,240 | 2,282,790 |
| **jobs that broke the promise, of those that test it** | | |
| exact, identical, in order, complete; no hang or crash | 0 of 206 | 0 of 206 |
| an error within 2 s of a crash | **6 of 94** | **2 of 95** |
| and of a cut | 0 of 38 | 0 of 35 |
| survivors fail at the same call, with the same error | 0 of 153 | 0 of 149 |
| a resumed rank succeeds rightly, or gets that error | 0 of 48 | 0 of 47 |
| congestion only slows | **4 of 18** | **1 of 18** |
| only the faulty are blamed | **2 of 153** | 0 of 149 |
| shrinking | 0 of 125 | 0 of 121 |
| rejoining | 0 of 28 | 0 of 28 |

- The late errors, of 2.06 to 2.60 s, all came to a survivor without a quorum, beside other traffic. In 64 jobs of that kind, c4d0b85 was late in 24 and 640212f in 18.
- The evictions came behind queues of 1 s and 1.15 s.
- The wrong blame came after a shrink over `libfabric:net`. c4d0b85 had it in 2 of the same 20 jobs.
- Of 42 further jobs at be2cdbc, one was flagged by a fault of the check, which notes a resumption a few ms late. Replays were flagged at c4d0b85 too.

At 640212f, the 129 fault scenarios that `drive.py` plays only on request, but for those over verbs, passed once each from seed 4710000. Their slowest error took 1.78 s.
The 71 programs that first showed the fixed bugs passed at both commits. Later changes were to PyTorch's callbacks and the documents alone.

Not run: the long form of the check, the soak, and anything on a GPU or on RDMA hardware.
