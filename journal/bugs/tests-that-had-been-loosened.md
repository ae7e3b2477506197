# Tests that had been loosened after a failure

**Found by** an independent reader (a model) of the history of the tests.

| Test | What had been done | Now |
|---|---|---|
| `pauses.slots` | 24 seeds in place of 96, and a damaged *or* a stalled read was enough | 96 seeds, and both kinds of read |
| The soak | 240 s to stop, in place of 60 | 60 s again, and still for each call. The client votes on stopping after each step, where it did after every third |
| Garbage at a provider's ports | It moved from `udp;ofi_rxd`, which is refused, to `net`. It then made 50 tries in place of 200, counted none, and allowed 60 s for 10 | 200 that are counted at each open port while the job runs, and 9 s to spare, as at first |
| `.ci/may-skip.txt` | Tests that need real-time priority, long socket buffers, 16 GiB or resets could be skipped unseen | A skip of those fails CI |

The soak's old form was wrong: a step takes about 35 s there, so a job that votes after every third cannot stop within 60 s, whatever the library does.
With a vote after each step, a step and the exit together must fit into the 60 s. The steps, the load and the seed are as before.

**Cost.** `pauses.slots` plays four times the seeds. The product is unchanged.
