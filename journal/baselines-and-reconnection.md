# Letting the baselines survive a reconnection

**Decision.** A baseline's memory is now kept until the peer has acknowledged what was sent from it. Acknowledgements still ride on other traffic, and are asked
for only when they are more than four operations overdue, or when a program's own buffer was swapped. So the baselines send what they sent before.

## The problem

A baseline ends an operation on each node by itself, and reused its blocks once the kernel had the bytes. If the connection then broke, there was
nothing to send again, and a healthy rank was blamed. That ended 2 of 3 runs at 8,192 ranks. `tests/runtime/reconnect_test.cpp` swallows one
connection's writes for 30 ms and resets it: `doubling` and `halving` failed at once.

## Options

We compared these by reading, and timed none. A change that slows a baseline flatters the library, so we took the one that adds nothing to a usual step.

| Option | Cost to the baseline |
|---|---|
| The transport copies each payload | One more pass over every byte. |
| Every payload is acknowledged at once | A write and a read for each batch. |
| A payload counts as sent only when acknowledged | The node would always seem to be sending after its commit, and a rank would wake the engine's thread after every call. |
| **A second mark, for memory alone** (kept) | Blocks alternate, where one was reused. |

One case must wait. A node's only rank sends a library buffer as it lies, and after a *swap* its result does not prove that the partner has that input. The
call then ends only with the acknowledgement, which is asked for at once. With two nodes that adds a one-way trip; with more, later rounds hide it.
