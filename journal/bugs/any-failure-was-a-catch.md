# The pause test took any failure for a catch

**Showed.** By reading: `pauses.planted_bugs` would have passed if every job had crashed, or failed to start.

**Cause.** It looked only for the word `FAILED`.

**Fix.** Each planted bug names its failure: a wrong value, in a kind of call that the bug can reach. The hunt goes on past any other failure.

**Test.** All eight are caught so. A planted trap instruction, expected to spoil a halo, is reported as not caught.

**Cost.** A hunt lasts until the right failure comes.
