# Other traffic, brief pauses and second faults put off the error

**Showed.** A survivor without a quorum heard of a crash after 2.6 s if any other traffic arrived. One that was stopped for 0.25 s in every second never heard of it.
A second fault began the 2 s again, and a wrong MTU was reported after 3.2 s.

**Cause.** Each phase had its own timer. Recovery counted from when it became urgent, deducted an earlier wait only in some cases, and began again after every pause.

**Fix.** One `Deadline`: a rank gives up when it has run for 1.85 s since the trouble began, or for 1.7 s if it has heard from no majority. The trouble begins with a peer's last sign of life, or with a stall.
That start only moves earlier. It is pooled on the node's board and travels with gossip as an age. A roll call that would outlast it is cut short, to 0.15 s at least.

**Test.** `faults.other_traffic_does_not_delay_the_error`, `faults.brief_pauses_do_not_put_off_the_error`, `faults.a_second_fault_does_not_put_off_the_error`, `Deadline.*`, and two tests of stalls in `Supervisor.*`.
Both checkers now stop a rank's clock during its pause, where they restarted it.

**Cost.** Gossip is 8 bytes longer. A second fault in the last 0.6 s can now cost the verdict, where it used to delay the error. The simulation's checker allows that, and saw it in 2 runs of 260,000 before it did.

**What failed.** Counting from the first fault whatever follows broke in 4 simulated runs of 30,000. In those a second fault had stopped or cut off those who knew of the first, or a rank read the alarm only after its own pause, and could not
tell how long it had lain in the socket. A rank cannot count from what it has not heard of, so the simulation's checker restarts the clock for faults that strike before the rank's alarm.
