# A recording on a stalled disk holds up the error

**Showed.** An independent tester of the tools froze the file system of `LATECOMER_TRACE`, and killed a rank. The survivors had their error only at the thaw.

**Cause.** Rows are written by the thread that makes the call.

**Not fixed.** A thread of its own could write them. It would have to hand over its last rows at `exit`, keep out of forked children, and bound its memory, and we have not built that.

**Test.** `report.OpenBugs`, which is expected to fail.
