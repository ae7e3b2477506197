# Two communicators from `lc_comm_create` could get the same id

**Showed.** An independent tester of the core made a communicator of ranks 5, 4, 3, a child of it, and one of all six ranks in reverse. The last two had one id, and
their sums hung or ended in a mismatch. No wrong sum was seen.

**Cause.** An id was one chain of hashes over the parent's id, the list and a count, with nothing to say where a generation ended. A stripe's id went on with the same chain.

**Fix.** One rule for stripes, splits and creates: a child's id is a hash of exactly three words, which are the parent's id, the kind of child, and a hash of the rest.

**Test.** `runtime.nested_creates`.

**Cost.** The ids on the wire change, so all ranks need this version.
