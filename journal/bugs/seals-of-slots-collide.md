# Carried sums of different counts could succeed

**Found by** an audit (by a model) of the places where words are hashed into a check.

**Showed.** Slots of a vector of 9,606 `long double`s were added to those of one of 37,020, and rounded as a success.

**Cause.** MPI does not compare the ranks' counts and types, so each slot has a seal of those and of its place. The seal had 31 bits.

**Fix.** It has 64, and is one to one: two unlike vectors never have the same seal at the same place. Both kinds of slot now take the seal, the division into blocks and the search for exponents from `src/mpi/slot_layout.*`.

**Test.** `mpi_slots.DigitSlots.OfAnotherCountSpoilTheSum`.

**Cost.** Four bytes a slot.
