# A stopped rank is not waited for beside a long queue

**Showed.** An independent tester stopped a rank for 3 s under `LATECOMER_WAIT_FOR_STOPPED=1`, while another node was behind a queue of 0.8 s. All ranks failed, in 8 jobs of 8. A queue of 0.4 s was harmless.

**Cause.** A watcher asks the rank's neighbours after 0.25 s of silence, and the answer takes a round trip. By then its patience has ended, which is as short as 0.65 s on such a path.
An answer also dates from its question, and counts for 0.75 s, so later ones are stale as they arrive.

**Still open.** `faults.a_stopped_rank_is_waited_for_beside_a_long_queue` is expected to fail.

**What failed.** The neighbours sent proxy heartbeats for a stopped rank, unasked, as they do for a starved one. At round trips of 0.8 s, that saved jobs of 2 and 4 nodes whose stopped rank was the second of its node.
Those in which it was the first still failed (*simulated*). With real processes, 3 jobs of 3 were saved, and 1 of 3 for the first rank. Nor can it help a communicator that has no other member on that node. We did not keep a second mechanism for half of the cases.
