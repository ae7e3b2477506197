# Tests that had been loosened after a failure

**Found by** an independent reader (a model) of the history of the tests.

| Test | What had been done | Now |
|---|---|---|
| `pauses.slots` | 24 seeds in place of 96, and a damaged *or* a stalled read was enough | 96 seeds, and both kinds of read |
| The soak | 240 s to stop, in place of 60 | 60 s again. The client votes on stopping after each step, where it did after every third |
| `.ci/may-skip.txt` | Tests that need real-time priority, long socket buffers, 16 GiB or resets could be skipped unseen | A skip of those fails CI |

The soak's old form was wrong: a step takes about 35 s there, so a job that votes after every third cannot stop within 60 s, whatever the library does.
With a vote after each step, a step and the exit together must fit into the 60 s. The steps, the load and the seed are as before.
