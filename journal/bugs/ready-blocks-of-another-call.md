# Local completion gave a local peer's blocks of another call

**Showed.** Two ranks of one node made calls that differed, such as all-to-alls of `LC_INT64` and of `LC_FLOAT64`. `lc_wait_local` returned `LC_READY` with the other's bytes. `lc_wait` then failed, rightly.

**Cause.** A rank found a local peer's blocks by the operation's number, and compared only their lengths. That was enough while all halos were the same call. Since all-to-alls, gathers and scatters became halos,
they differ in their purpose, type and root. Between nodes every head names the whole call.

**Fix.** An outbox names its call, and a rank takes no parcel from one that names another. The test is `Parcels.OfAnotherCallAreNeverReady`.
