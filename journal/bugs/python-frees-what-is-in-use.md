# Python freed communicators that were still in use

**Showed.** Crashes when two threads freed a job's last communicators, when a daemon thread ran at exit, and when an `atexit` handler read a
library buffer.

**Cause.** Nothing counted a communicator's users. Each of two closing communicators relied on the other to keep the buffers, and the exit
freed all regardless.

**Fix.** Every call goes through `Handle.use`, and freeing waits for those under way. Only an open communicator is relied on. What is left
at exit is freed by the library's own exit handler, after Python has ended.

**Test.** `python.Lifetimes`.

**Cost.** If one rank leaves a communicator to the exit, all ranks free it only then.
