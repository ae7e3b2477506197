# A crate that came a window ahead of its reader was never shown

**Showed.** By reading, and then as a hang. A rank waited in `lc_wait_local` for a halo, while another rank of its node, 16 calls behind it, waited for the first on another communicator. The blocks of both had come.

**Cause.** A crate finds no room in its reader's dock until all local ranks have completed the call that had its slot. It was kept, but offered again only while the reader's own rank had something in flight.
A reader that had completed that call and started no other held up the crate's other receivers for as long as it stayed away.

**Fix.** The reader's engine offers such crates whenever it wakes, which is at least once a second. The test is `Parcels.InACrateComeThoughItWasAWindowAheadOfItsReader`. No release had crates.
