# A deadline shorter than a stall of the network blames a punctual rank

**Showed.** Found by an independent tester of the core. Three nodes did nothing but sums, with a deadline of 0.2 s. Packets to one were dropped for
0.3 s, and the job failed with "waited in vain" for its rank.

**Cause.** That rank still waits for the commit of one operation while the others have entered the next. The commit and the query for absent ranks
arrive together, and the node answers before its rank can enter.

**What failed.** A node held the query until it had had the previous commit for as long as the deadline. The tester's job then passed 3 times of 3,
and failed 3 of 3 without. But with the sums alternating between two communicators it still failed 3 of 3: the rank is held in a call of which the
other communicator knows nothing. The change also made the deadline depend on a further timer in every node, so we dropped it.

**Still open.** `faults.a_brief_cut_that_outlasts_the_deadline_blames_nobody` is expected to fail. Keep the deadline above `LATECOMER_TIMEOUT`.
