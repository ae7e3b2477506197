# Errors are late on starved cores (open)

**Showed.** Sixteen ranks at nice 19 share a core with sixteen busy processes at nice 0. In two runs, the last of them heard of a cut after 2.9 and 5.1 s.
The ranks on other cores heard of it after 1.6 s.

**Cause.** The threads are runnable, and get no core. Those that we sampled ran for under 2 ms in the 2 s after the cut. A call cannot return while its
thread does not run: on that core a program without the library took up to 2.7 s to come back from a sleep of 5 ms.
A second reading ran sixteen such programs there: their longest sleeps took from 1.7 to 3.9 s.

**Fix.** None.

**Test.** `faults.starved_ranks_hear_of_a_cut_in_time`, which is expected to fail.

**What failed.** Time slices of 0.1 ms for the watchdogs gave 4.4 and 5.8 s. For every thread they gave 1.1 and 1.9 s. But that changes how the program's own
threads are scheduled while they compute, which is not for a library to do, and it needs Linux 6.12. Doing it only inside a call would not help a rank that
loses its core between two calls.

**Why it stays.** The error is returned by the program's own thread, so no library can deliver it while that thread gets no core. The ranks that we sampled had under 2 ms of running time in those 2 s.
