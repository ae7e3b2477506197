# A reset during a brief pause was reported late

**Showed.** In `fault_sim --like 18294`, a connection is reset while both its ends are paused for 213 ms. A third rank is cut off just after the alarm, and gave up 2.02 s after the reset, in 805 interleavings of 3,000.

**Cause.** The deadline counted from when a resumed rank found the connection gone.

**Fix.** A loss that is found on resuming counts from the start of the pause, as a stall does. After a pause of over 1.45 s it does not, since others have raised the alarm by then, or are waiting for a stopped rank.

**Test.** `recovery.reset_during_a_pause`.

**Cost.** If the loss really came at the end of such a pause, the verdict has that much less time, down to 0.4 s.

**Limit.** A pause of under 0.2 s may go unnoticed, and is not counted.
