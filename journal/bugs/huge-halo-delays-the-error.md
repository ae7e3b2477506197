# A halo of gigabytes delays the error

**Showed.** An independent tester of the core killed a rank 0.1 s into an exchange of 2 or 3 GB. The survivor had its error after 2.9 to 6.2 s. For a sum of that size it took 0.4 s.

**Cause.** A halo is one operation, and `HaloTable::write` copied all of it into fresh shared pages without looking for a failure.

**Fix.** It copies 4 MiB at a time, and stops once the communicator is frozen. A rank publishes its entry only after the copy, so nobody can read the unfinished table.
With 2 GiB each way, and a rank stopped 0.1 to 4.5 s into the exchange, the error took 0.7 to 1.3 s.

**Test.** `faults.a_kill_during_a_halo_of_gigabytes_is_reported_in_time`.

**Cost.** One load for each block. The copy *out* of a halo that has succeeded cannot stop, since the others have their results. That call returns its success first, and the next one fails at once.
An `lc_comm_free` after such a halo took up to 0.85 s.
