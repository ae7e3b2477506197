# A replaced host that lost power held the command for 40 s

**Found by** the author (a model) of [the fix that caused it](the-commands-link-misjudged.md).

**Showed.** The job had finished on a spare, and the command waited for the host that it had replaced.

**Cause.** A host that is heard as it is replaced is waited for, since it may have output. Its silence counted only from the job's end, as for one that may be working.

**Fix.** Its silence counts whenever the job's hosts are heard. And if none of its output was waiting for the command's reader, it has 3 s.

**Test.** `one_that_has_nothing_to_deliver` in `launch.SparesAndFiles`.

**Cost.** What such a host writes after it fell silent is lost, unless it is back before the job's end. A host that is known to hold output still has its 40 s, which a short job waits out.
