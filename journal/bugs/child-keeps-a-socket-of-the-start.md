# A child that was forked during `lc_init` kept the job's sockets

**Found by** an independent tester (a model): 31 of 3,000 starts, where 0bf2be43 had shown none in 2,800.

**Showed.** One thread forks without a pause while another makes the process's first `lc_init`, and each child looks for sockets. On three cores of a busy machine, 22 of 1,000 starts had a child with some: eight with three sockets, and 14 with one.

**Causes.** We expected one, and there were two.

1. Since glibc 2.36, handlers can be registered while a fork runs earlier ones, and that fork skips them. Our [handler for walks of the loader](forked-child-hangs-in-dlopen.md) was registered first, and can wait. Meanwhile `lc_init` registered the others and opened its sockets. Any slow handler of the program's does the same.
2. With that mended, 10 of 1,000 starts still had a child with one socket. The kernel copies the descriptors first and the memory later. So the child gets a socket without the bit that marks it as ours, if the fork comes just after it is opened, or if it is closed during the fork. That can happen at any time in a job. We did not try it on 0bf2be43.

**Fix.** The child's handler is registered as the library is loaded. And a fork waits for any thread that is opening a socket or closing a descriptor, as such a thread does for a fork (`base/fork_delay.hpp`). The same program then had no such child in 3,000 starts.

**Options that lost.** None was built.

- *Use the lock of the walks.* A waiting thread takes that at every turn, so it could keep the engine from accepting a connection.
- *Clear the bit after the close.* The program may have the number by then, and its child would lose a file.
- *Remember each socket's inode.* That mends the close, but not the opening.

**Left.** A fork waits for 0.5 s at most, and the other thread for 0.1 s, so that no handler can deadlock them or silence the watchdog. After that the old race is back. Descriptors that come from the launcher or from another rank, and local sockets, are not guarded as they are opened.

**Tests.** `test_a_fork_that_began_before_the_first_start_leaves_the_child_no_socket` for the first cause. `runtime.fork_beside_sockets` for the second: before, all 25 of its children kept their socket.

**Cost.** Two atomic additions for each socket that is opened and each descriptor that is closed. It was not timed.
