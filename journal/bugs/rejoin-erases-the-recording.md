# A rejoin erased the recording, or failed for want of one

**Showed.** An independent tester of the tools killed a rank at step 190 of 200. The job rejoined and exited with 0, and its recording held 9 steps. If the recording's disk was full, the rejoin failed on healthy ranks, and could end the job.

**Cause.** Each world opened the same files anew, and could not start without them.

**Fix.** Steps are matched between ranks by counting, so a world cannot go on in the last one's files. Each later world records into a folder of its own, which the ranks name by the latest of their clocks. If it cannot, that is reported like any recording that is cut short, and the job goes on.

**Test.** `test_steps_before_an_early_crash_are_kept_and_so_are_those_after_the_rejoin` and `test_a_recording_that_cannot_go_on_does_not_fail_a_rejoin` in `tests/report/trace_test.py`.

**Cost.** A rank's record at start-up is 8 bytes longer. A try at rejoining that fails may leave a folder without steps.

**Later.** Another tester found that a second `lc_init` erased the recording too. It now records in `init-2`, and so on (`launch.Output.OfARecordingOutlastsASecondInit`).
At first each process had one count, so a world with a folder of its own was moved too, and ranks that had been in fewer worlds wrote elsewhere. There is now a count for each folder, and
a world takes its ranks' largest, for 2 more bytes at start-up (`OfASecondInitGoesStraight*`, `OfRanksThatHaveMadeMoreOrFewer*`).
