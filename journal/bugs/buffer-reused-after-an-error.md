# Reusing a buffer after an error lost a healthy rank

**Showed.** With one rank on a node, over libfabric, a program refilled its library buffer after a failed sum. Every other communicator
then failed too, and blamed that rank.

**Cause.** Such a node sent the buffer where it lay, and its frames outlived the call. A frame whose bytes changed after its checksum was
made looked like a broken link. By reading, a frame that changed *before* that was summed, over any transport, and a baseline has no
agreement to stop that sum from succeeding.

**Fix.** No link reads the program's memory any more: a lone rank's library buffer is copied, like a private one. A write that a card
already has cannot be withdrawn, and waiting for it would let a paused peer hold up the error. Folds still read library buffers in place,
but a frozen node sends no fold. Three special cases went with the optimisation: sums that were not ready early during the first 16
operations with local completion, results that could not be copied out early, and baselines that waited for acknowledgements.

**Test.** `runtime.reused_buffers_over_libfabric`, whose sum and baseline tests both lost a rank before, and `runtime.reused_buffers`
over TCP. The wrong sum of a baseline was never seen.

**Cost.** One copy of the input, only on nodes of one rank with library buffers. A modelled calm step of 64 such nodes with 4 MiB went from
1,406 to 1,432 us on Karsvik's machine, and from 3,707 to 3,721 us over 100 Gb/s TCP. Two such nodes on one busy machine over TCP had median
steps of 2,703, 2,711 and 2,666 us before, and 2,619, 2,431 and 2,466 us after.
