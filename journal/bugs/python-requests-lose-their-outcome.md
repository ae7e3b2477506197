# Python's requests lost their arrays or their outcome

**Showed.** `agree()` on another thread gave false errors, wrong sums and crashes. Ctrl-C lost the result of a collective that had just
ended, and `agree()` in a signal's handler could deadlock.

**Cause.** A null handle meant three things: not yet started, ended, and ended with its status lost. The request's lock was not reentrant.

**Fix.** A request that is starting says so, and is left alone. The library's status and text are stored by iterators written in C, between
which no handler can run. All that follows can be done twice.

**Test.** `Requests` in `tests/python/on_every_rank.py`, which plays a handler at each place of a wait in turn, and `python.CtrlC`.

**Cost.** With [the counting of calls](python-frees-what-is-in-use.md), an allreduce of one double among 4 ranks went from 8-10 to 11-14 us.
