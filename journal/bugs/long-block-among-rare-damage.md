# A long halo block never got through rare damage

**Showed.** With one packet in 1,000 damaged, a block of 32 MiB never arrived, and after 20 s a healthy rank was blamed.

**Cause.** A block is one frame with one checksum, and was sent again from its start.

**Fix.** A body that is sent again goes in parts of 4 KiB, each with a checksum. The receiver keeps those that were right, and says how many bytes
that is on the next connection. The checksum of the whole is still verified at the end, so a body that changes between its parts is withdrawn as before.

**Test.** `faults.a_long_halo_block_gets_through_rare_damage`, `ShortPackets.AreNotNeededForALongBodyAmongRareDamage`, and the tests of parts in `FrameStream`.

**Cost.** Nothing for a body that arrives the first time. One that is sent again is 0.2% longer, is copied once more, and is hashed twice at each end.
