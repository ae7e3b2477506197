# An unread Blame spoiled nearly every try of a rejoin

**Showed.** `rdma.LateWrites` failed once in CI. A rejoin of four healthy ranks took its whole 120 s, and ended with "a process that rank 1 was
connected to has ended". The bug came with 68a56d57, and is in no release.

**Cause.** A rank sends a `Blame` with each request. The launcher read it only when it next looked at the ranks that were waiting already. But the
last request starts the try at once, so the allgather got that `Blame`, took it for a message out of place, and failed. All ranks then asked again.
A try succeeded only if every request was there before the launcher first looked. That takes a few tries on a fast machine, which hid it from
every test. On a slow one it need never happen. `lc_init` under `--max-restarts` takes the same path. The last rank's blame was lost too.

**Fix.** The launcher reads a request's link as it accepts it. The rank has written the `Blame` before it sends the request.

**Options that lost.** The allgather could ignore a `Blame`, but that would still lose it. A rank could count as waiting only once its `Blame` has
been read. That is another state, and matters only for a list that is longer than a socket's buffer. Such a list costs one try, since it is told once.

**Wrong guess.** The 120 s looked like two tries that had run out of time, after 40 s and 80 s.

**Test.** `bootstrap.rejoin_requests` has ranks ask one by one, and allows one try. It failed 11 times of 11 before, with CI's message.

**Cost.** None. Spoiled tries in the six rejoins of `late_write_test`, with four ranks on two cores over `libfabric:net`, counted as the socket pairs
that a rank made beyond the release's 30:

| Build | Three runs |
|---|---|
| The release | 0, 0, 0 |
| 669758d4 | 99, 48, 49 |
| With the fix | 0, 0, 0 |
