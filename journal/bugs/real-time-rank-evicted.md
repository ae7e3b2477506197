# A rank under `SCHED_FIFO` was evicted for computing

**Showed.** A real-time rank, bound to one core and alone on its node, computed for 1.5 s and was blamed as lost.

**Cause.** Its watchdog thread inherited both the core and the priority, so it never ran.

**Fix.** The watchdog takes the priority above its rank's, and follows if the rank raises its own later. If that is refused, it may use any core.
So may that of a rank on one core that has the right to turn real-time, since it could keep the core before the watchdog can follow.

**Test.** `faults.a_real_time_rank_is_not_evicted_for_computing`, `faults.a_rank_of_the_highest_priority_is_not_evicted` and
`faults.a_rank_that_turns_real_time_later_is_not_evicted`.

**Cost.** In those two cases the watchdog leaves its rank's binding, though not its control group. One system call every 50 ms at most.
A thread that may neither outrank its rank nor find a free core still cannot run.

**What failed.** At first the watchdog left its core if its rank was alone on its node. A second reading found that two bound ranks of a node that both turned real-time
were still evicted (`faults.nor_is_a_node_whose_ranks_all_turn_real_time_later`), and that it left for users who could never do so
(`faults.an_ordinary_users_threads_stay_on_their_core`).
