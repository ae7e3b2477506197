# A rank whose exit waited for the disk was vouched for

**Showed.** `faults.a_rank_whose_exit_waits_for_the_disk_is_reported_in_time` had no error after 3 s, in about half of its runs.

**Cause.** Such a rank's watchdog sleeps, so that the rank seems gone. But its neighbour stands proxy for it whenever *any* of its threads is runnable, and others still wake on timers.
We infer that one look in time was enough, now that a local rank may be silent for 1.42 s and no longer 0.75. We did not record which thread was seen.

**Fix.** The watchdog takes another name while it sleeps. A process without a thread of the watchdog's name already got no proxy, and the name is now checked at every look. The test passed six runs of six.
