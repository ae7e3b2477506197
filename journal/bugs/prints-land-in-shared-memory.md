# A program's prints landed in shared memory

**Showed.** Two ranks that were started with standard output closed (`>&-`), and printed a line in each step, hung at their end. Descriptor 1 of
rank 0 was the file of the communicator's memory.

**Cause.** A new file gets the lowest free number. Only the launcher guarded against that, and only for itself.

**Fix.** `lc_init` and every command first put a read-only `/dev/null` in place of each standard stream that is closed. Writes to it still fail.

**Test.** `launch.Output.ToAClosedStreamNeverLandsInTheLibrarysFiles`.

**Cost.** After `lc_init`, a program's own `open` no longer gets the number of a stream that it had closed before. A stream that is closed later is not guarded.
