# Starts and rejoins failed behind a long queue, and now and then on a lossy link

**Showed.** An independent tester (a model) of the promises saw every start fail behind a steady queue of 1.4 or 1.6 s, and every rejoin at 1.7 s. At 20% loss, 3 starts of 60 failed.

**Cause.** The first barrier's new connections counted as stalled, and a stall's first probe had 1.45 s. A rejoin's tries began at 4 s and doubled, so the time was up before one was long enough.
On the lossy link, the trial of addresses made one connection, which could back off for longer than the trial lasted.

**Fix.** Until the first barrier is over, stalls are excused for as long as the trial took. By then the heartbeats have measured the queue. The host of a rejoin tells everybody its longest round trip, and a try gets forty of those more.
Once datagrams pass, the trial makes a new call every 0.2 s.

**Test.** `faults.a_job_starts_behind_a_queue_that_outlasts_a_stalls_probes` and `launch.Namespaces.TheFirstCallAtEachPortMayNeverGetThrough`. The rejoin takes a minute, and was only played by hand. On the lossy link, 60 starts of 60 passed.

**Cost.** None on a quick network. Behind a queue, a try that a silent fault strikes takes longer to give up.
