# The promises at the end of the round

Whoever played [the check](independent-check-4.md) had written none of the code. It caught all 13 planted lies both times, and no result was wrong.

| | Commit | Seed | Jobs | Faults | Results | Jobs that broke a promise |
|---|---|--:|--:|--:|--:|--:|
| full | 2348e0c | 9100000 | 1,297 | 2,348 | 11,661,366 | **1** |
| quick, after the testers' finds | 59bb053 | 9200000 | 206 | 404 | 1,908,079 | 0 |

In that one job, a queue of 1 s at 2 Mbit/s [evicted a healthy node](bugs/own-bytes-keep-a-queue-full.md). Ten replays passed, which does not clear it. The full check, by promise:

| Promise | Played | Broken |
|---|--:|--:|
| A success is the reference, the same on all, in order, and whole. Nothing hangs or crashes | 1,297 | 0 |
| A crash is an error within 2 s | 423 | 0 |
| So is a cut; one of TCP, UDP or long packets alone | 291; 64 | 0 |
| So is a lasting pause, and a resumed rank succeeds or shares the error | 373 | 0 |
| A second fault does not delay the error | 114 | 0 |
| Survivors fail alike, only ranks that were hit are blamed, and two sides never both go on | 819 | 0 |
| **Congestion only slows** | 74 | **1** |
| No error without a fault, or for one under 0.4 s | 1,062 | 0 |
| Resets, damage, loss and replays only cost time | 161 | 0 |
| Survivors can shrink; all can rejoin | 677; 142 | 0 |
| A ready value is exact; a buffer that was given back is left alone | 295; 360 | 0 |
| A mismatch or an abort fails everyone; special values | 12; 7 | 0 |
| All this over libfabric; with stripes; on five other special paths | 156; 119; 14 to 18 each | 0 |
| Failed allocations; ulimits; forks and signals | 28; 26; 27 | 0 |

## The other checks

- **The known bugs' cases,** at 2348e0c: 98 of 100 passed, two of them after a set-up that had failed once. A steady queue still evicts a node, and one case waits for an error that a cut of RDMA no longer is.
  The 63 of wrong answers, security and crashes passed again at 59bb053.
- **Scenarios,** at 59bb053 from seed 9300000: 163 of 165 passed. The eight over soft RoCE were left to CI. One showed [a late error](bugs/last-heartbeat-in-a-queue.md), which is still open.
  In `stopped_everywhere_and_a_node_is_lost` 9300146, survivors [had no verdict](bugs/deaf-node-among-stopped-ranks.md).
- **Congestion,** at 59bb053: of 220 more jobs of the check, most behind sudden queues of 0.85 to 1.15 s, 2 evicted a healthy node. One of those queues had only 0.85 s.
- **The soak** raised no false alarm in two runs of 30 minutes. But **the run at 2348e0c failed**: it had not ended 60 s after it was told to. A step took 33 s on this processor, a job can stop only after every third, and
  calls were returning to the last. A run of 3 minutes missed that limit too. c4d0b85 made just as many calls in one, and ended in time. We left the test as it is. The run at 59bb053 passed.
- **Not run:** a GPU, for none was to be had; RDMA hardware; PyTorch 2; Spack.

## Testers
Every find has a page in [bugs/](bugs), which says whether it is fixed.

| Part | Finds | The worst |
|---|--:|---|
| The core | 5 | [Two communicators had one id](bugs/two-communicators-with-one-id.md). No result was wrong |
| The bindings | 7 | [Ctrl-C let one step be summed with the next](bugs/ctrl-c-drops-a-collective.md), and [the shim rounded sums after a shortage](bugs/shim-rounded-sums-after-a-failed-set-up.md) |
| The tools | 8 | [A restarted script's first program joined the second](bugs/a-script-joins-another-stage.md) |
| Four testers of fixes | 20 | [A free hid a failed request](bugs/free-hides-a-failed-request.md). [One fix gave a wrong maximum](bugs/shim-loss-before-a-late-set-up.md), and was undone |

The testers never stopped finding bugs, so there are surely more.
