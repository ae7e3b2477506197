# Different lists of counts passed as equal

**Found by** an independent tester (a model) of the core, by a search.

**How it showed.** One rank gave `lc_allgatherv` the counts 81, 400, 119 and the others 125, 443, 32. All got `LC_OK`, and elements that no rank had given.

**Cause.** Ranks compared 32 bits of a hash of the list, which was kept in the call's unused root.

**Fix.** The operation holds a fingerprint of 64 bits. It is not in the call, which would have pushed a sum of ten doubles out of its two cache lines,
and it is on the wire only for an allgatherv.

**Test.** `runtime.count_lists*`, with that pair and one whose new hashes agree in their low 32 bits.

**Cost.** 8 bytes in each message of an allgatherv.
