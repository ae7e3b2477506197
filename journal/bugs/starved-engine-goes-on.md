# An engine that had run out of something blamed a healthy rank

**Showed.** In [the shortage sweep](../../tests/shortage/README.md). A rank ran out of memory while its communicator was failing for another
reason, and so stayed among the survivors. The shrunk communicator then evicted a healthy peer: "a frame was refused". And when `epoll_ctl`
failed for a new connection, the next turn used a socket that had never been made, which aborts with `_GLIBCXX_ASSERTIONS`.

**Cause.** After an exception the engine failed the communicators that it had, but went on driving its transport. That had lost frames, and could
be in the middle of any change. By reading, a lost message could also be one for a communicator that the process was yet to make.

**Fix.** An engine whose turn has thrown stops for good. It fails every communicator that it is given later, with the first reason, and
accuses nobody. So no step of the transports or the pacer has to be safe to go on from.

**Test.** `shortage.every_site` for the blame, and `shortage.system_calls`, under the sanitizers, for the socket.

**Cost.** Such a rank cannot carry a node's traffic again until it rejoins, even if the shortage was brief. Nearly always it has been evicted anyway.
