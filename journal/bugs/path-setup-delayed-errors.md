# `LATECOMER_PATH_SETUP` delayed the error for blocked connections

**Showed.** With 15 s for paths to open, a node whose firewall dropped new connections held the job up for that long.

**Cause.** Every first connection got the whole allowance, even while datagrams went there and back on its path.

**Fix.** The allowance ends with the first pong. Only a process that has never had a connection keeps all of it: it is still starting, and has no deadline.

**Test.** `faults.time_for_paths_to_open_does_not_delay_the_error`.

**Cost.** A network that opens a path for datagrams over a second before it opens it for TCP now needs a higher `LATECOMER_TIMEOUT`.

**Not fixable.** The setting says that a path may drop everything for 15 s and must not fail the job. For its first 15 s, a cut link gives every process exactly the
packets that such a path gives. So whatever reports the one within 2 s also fails the job on the other. Only going round helps, and that is tried: the error is late
if no relay serves (`faults.time_for_paths_to_open_does_not_delay_the_error_for_one_link`, expected to fail).

**Two wide gaps.** After a shrink that leaves them, the path across one must work at once, or a relay must vouch for it. The relays were the new ring's, whose paths are closed too.
Now every other probe goes through a survivor that was linked to both ends in the whole job (`recovery.Overlay.AGapInTheRingIsProbedOverPathsThatWereOpenBefore`). With two gaps of 5 among 64 nodes,
nobody is blamed any more. It costs a number for each node of a communicator, and half of the usual relays' turns across a gap.

That fails where no such survivor exists, as is usual across 10 or 12 nodes, and `faults.a_shrink_that_leaves_two_wide_gaps_blames_nobody` now has such gaps. [A longer chain](two-wide-gaps.md) of open paths has since cured that.
Where none does, the silence is that of a cut. One promise has to give way, and we keep the 2 s. Keeping paths open across every possible gap would mean all paths, which is what such a network cannot bear.
