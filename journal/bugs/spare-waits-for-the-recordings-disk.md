# A spare for node 0 waited for a stalled recording disk

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** The disk of `LATECOMER_TRACE` stalled, and node 0 then lost power. The rejoin ran out.

**Cause.** Rank 0 claims a folder for the recording unless it rejoins. A spare's rank calls `lc_init`, and did not know that the others rejoin.

**Fix.** It learns that from the first round.

**Test.** `test_a_new_node_0_does_not_go_to_the_recordings_disk_*` in `launch.SparesTakePlaces`, which failed before.

**Cost.** None.
