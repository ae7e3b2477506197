# A timeout under 2 us killed the ranks with SIGFPE

**Showed.** With `LATECOMER_TIMEOUT=1us`, ranks died of SIGFPE in `lc_init`. The release returned an error that names the setting.

**Cause.** All timers are multiples of a 2,000th of the timeout, which was rounded down to no time. [Watchdogs in step](../watchdogs-in-step.md) take the wall clock modulo the heartbeat's period.

**Fix.** That unit is at least a nanosecond, so no timer's period is zero.

**Test.** `Watchdog.ReportsALossUnderTheShortestTimeout`.
