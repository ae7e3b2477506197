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

## With no core to spare

**Showed.** By reading, and then in a test: a rank that turns real-time after `lc_init`, and fills the only core that its watchdog may use. Linux usually gives other threads a turn after 0.95 s,
so this took a timeout of 1 s. Where that is switched off, any timeout would do.

**Cause.** The watchdog needed a core to notice the new priority.

**Fix.** In a process that has the right, a second thread at the top priority looks every 50 ms, and lifts the watchdog. It does nothing else, so a flood of datagrams is never handled at that priority.
An independent tester showed that a worker thread which turned real-time was missed. So once the watchdog is 0.25 s overdue, it looks at all threads in `/proc/self/task`.

**Test.** `faults.a_real_time_rank_with_no_core_to_spare_may_take_its_priority_later`, `faults.a_real_time_rank_with_no_core_to_spare_may_compute_on_another_thread`.

**Cost.** For root, and users with `ulimit -r` or `ulimit -e 40`: one more thread, which wakes 20 times a second.

**Still open.** A rank at the highest priority that its user may take (`faults.a_real_time_rank_with_no_core_to_spare_may_have_the_highest_priority`, expected to fail). No thread of ours can preempt it, so to its peers it is a paused process.
Only `SCHED_DEADLINE` ranks higher, and Linux refuses that to a thread that is confined to some of the cores (`chrt -d` under `taskset` did, even for root). What is left is to lower the program's priority, or to interrupt it with signals, and neither is for a library to do.
