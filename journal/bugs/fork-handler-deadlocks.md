# A program's own fork handler deadlocks with ours: tried in vain

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** A program held a lock during its step, and took it in a `pthread_atfork` handler. When another thread forked, the job hung without an error. 0bf2be43 has it too.

**Cause.** Our handlers are registered in `lc_init`, after the program's, and so prepare first. They then hold the heap's lock, which the step needs in order to end.

**The attempt.** We registered them as the library is loaded, which cured that program. Two testers (models) of the fix then broke each version of it:

| Version | What broke |
|---|---|
| As it was | With the shim preloaded, a supervisor that is no rank hung when a signal's handler forked during its fork. |
| Signals blocked meanwhile | Ctrl-Z during a long fork failed the job, and a garbage collector aborted. |
| Nothing done before the first `lc_init` | A child that was forked during it kept the job's sockets. |
| Only the outermost fork prepares | The inner child shared a library buffer, which gave a wrong sum. |
| Each fork remembers what it did | The inner child of a process that was no rank hung in its own `lc_init`. |

**Why it was undone.** In every version, a program that locks its own `malloc` in a handler deadlocked: ours now waited for a thread that was allocating. That program needs ours to prepare first, and the other needs them last. The release runs it, so the release's order stays.
Both would work if nothing were allocated under the locks that a fork takes. That was not tried.

**Tests,** marked, in `tests/open/odd_programs_test.py`: `test_a_programs_fork_handler_may_wait_for_a_sum`, and `test_in_a_rank_a_signals_handler_may_fork_during_a_fork` for a hang that was met on the way.

**Cost.** None, since the handlers are as before.
