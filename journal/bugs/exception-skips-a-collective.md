# A call that threw took no place in the order

**Showed.** After a halo exchange with a list length of -1, that rank's next call was matched with the others' previous one, and all had
`LC_OK` with another step's data.

**Cause.** Only `lc::Error` refused a call in order, and only `bad_alloc` aborted. The `length_error` from reserving the list did neither.
An exception from the `idle` hook even left a wait with its request still queued.

**Fix.** Every exception that leaves a collective aborts the communicator, unless it is the refusal of a call that has taken its place. An
absurd length is such a refusal. An exception from the hook aborts, and the wait goes on to the verdict.

**Test.** `Errors.AHaloWithANegativeLengthTakesItsPlace` and `Errors.AnExceptionFromTheIdleHookFailsTheCommunicator`.

**Cost.** None.
