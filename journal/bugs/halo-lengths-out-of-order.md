# A halo's lengths were not written in the order of issue

**Found by** a second reader (a model), by reading, before any release had the call.

**Showed.** A sum of the lengths, issued right after `lc_ihalo_bounded`, could succeed with their old values.

**Cause.** The table of buffers in use listed a halo's blocks as its outputs, but not their lengths. And a skipped block's length was set when the call was issued.

**Fix.** All lengths are outputs, and are written with the blocks.

**Test.** `Parcels.WriteTheirLengthsInTheOrderOfIssue`.
