# A wait of 1 ms took a second just after the job had been paused

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** After a pause of 2 s, a new `lc_wait_for` returned 0.96 s late, and called no `idle` callback meanwhile.

**Cause.** The rank took a turn of the engine, which sleeps out the quarantine.

**Fix.** A rank takes no turn during a quarantine. One that was paused within a turn still sleeps it out.

**Test.** `faults.a_wait_keeps_its_limit_just_after_a_suspension`. It failed in two runs of three without the fix, since the engine's thread may come first.

**Cost.** A look at the watchdog's state in each turn, not timed.
