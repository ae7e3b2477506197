# After the guardian's death, a signal to the launcher's group arrived twice

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** A rank's handler ran twice.

**Cause.** The canaries died with the guardian, so the launcher could not learn that its group had had the signal.

**Fix.** They end with the launcher, which adopts them and does not count them among the job's processes.

**Test.** `nor_does_it_then_get_a_signal_twice` in `launch.Remains`.

**Cost.** None known.
