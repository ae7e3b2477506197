# The library took memory from the program's default `std::pmr` resource

**Found by** an independent tester (a model) of the interfaces.

**Showed.** A program that made an arena its default resource, and released that after each step, crashed on every rank.

**Cause.** The table of buffers kept memory from that resource for good. Long halo lists and large sums used it too, also from our threads.

**Fix.** All three name `new_delete_resource`. The same tester found that the Python package could not be imported once the main thread had ended, since a module that it imports registers an exit handler. That import may now fail.

**Tests.** `Callers.KeepTheirDefaultMemoryResourceToThemselves`, `python.Leaving`.

**Cost.** None is known. Nothing was timed.
