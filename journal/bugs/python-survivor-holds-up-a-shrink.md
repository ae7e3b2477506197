# A Python survivor that had freed held up the others' shrink

**Found by.** An independent tester (a model) of the clients.

**Showed.** After a kill, one survivor called `free()` and went on with other work. The others' `shrink()` waited until it exited.

**Cause.** It still held a library buffer, so the package put the free off, and only that tells the others that a rank will not come.

**Fix.** After a failure, the package has the library keep the buffers, and frees at once.

A shared result lies in the communicator's own memory. So the package also calls `lc_comm_withdraw`, which tells the others as a free does.

**Test.** `python.Leaving`.

**Cost.** Those buffers outlast their communicator.
