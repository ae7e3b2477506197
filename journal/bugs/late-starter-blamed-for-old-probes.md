# A rank that left the start late was blamed as soon as it was heard

**Found by** a developer's run (a model's) of the start under a firewall's rejects, and left untraced for a while.

**Showed.** Rarely, a start of 20 ranks failed after 50 ms of rejects: "rank 1 heard nothing for 1505 ms". With 20 ms of delay, and rejects aimed at the last round, 4 jobs of 11 did.

**Cause.** The rejects took the acknowledgements of rank 0's last table. It tried for 1.4 s to mend links whose other ends had gone on, and its stand-in rightly kept its time to start open.
But a rank that only probes it had counted that time as unanswered. Rank 0's first heartbeat ended the time to start, a round trip before its first answer could come.
Neither the firewall nor the number of ranks is needed: any rank that is 1.35 s late on a path with some delay will do.

**Fix.** Probes count only once the peer has been heard, or has had its time to start.

**Test.** `faults.a_rank_may_leave_the_last_round_late_while_it_is_probed_from_afar`.

**Cost.** A rank that hears nothing from its start on is found by probes counted from its first heartbeat. Not measured.

One start had also failed after a stall of about 1.2 s. That fits this cause, but nothing of it was kept, so it is not proved.
