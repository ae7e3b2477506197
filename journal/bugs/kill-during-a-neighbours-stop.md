# A kill just before its neighbour resumes leaves no time for the verdict

**Showed.** At 80 ms one way, an independent tester stopped a rank that was waited for, for 1.33 s, and killed its node's first rank 30 ms before it resumed.
In 8 jobs of 30, some survivors gave up 0.55 s after the kill, without the verdict.

**Cause.** A resumed rank cannot tell when in its pause a silence began, and takes the pause's start. That goes for the killed rank's silence, and for that of the peers which it takes over as deputy.
Gossip then gives everybody this early deadline.

**Still open.** `faults.a_kill_just_before_its_neighbour_resumes_ends_in_a_verdict` is expected to fail.

**What failed** (all *simulated*, at 150 ms one way for the verdicts). We dated the trouble no earlier than the killed rank's last pulse.

- For its own silence alone, that changed nothing: verdicts were still lost for kills in the last 0.7 s of the stop.
- For the deputy's peers too, it saved every verdict. But the killed rank may have been missing those peers already. In 12,000 random mixes of stops, cuts and kills, one error that had been in time was then late:
  a node was cut off during the stop, and its first rank killed 0.46 s later. The 2 s rank above the verdict.
