# A halo of gigabytes delays the error

**Showed.** An independent tester of the core killed a rank 0.1 s into an exchange of 2 or 3 GB. The survivor had its error after 2.9 to 6.2 s. For a sum of that size it took 0.4 s.

**Cause.** A halo is one operation, and `HaloTable::write` copies all of it into fresh shared pages without looking for a failure.

**Not fixed.** The copy could stop once the communicator is frozen. But a neighbour on the same node must then never take the rest for a ready value, and we have not built that.

**Test.** `faults.a_kill_during_a_halo_of_gigabytes_is_reported_in_time`, which is expected to fail.
