# A test of Python's frees failed by chance

**Showed.** `python.Leaving` failed once in CI, on a busy machine: a rank had six mappings of the library's files after its frees, and four before.

**Cause.** The test, and no leak. Both new mappings were of the *world's* file, whose blocks a rank maps when it first touches one. Whether it does depends on which rank plays a row. With 14 such jobs at once on four cores, f3f81d39 showed it in 8 of 56.

**Fix.** The test compares which files are mapped. A communicator that stayed would keep its own file, so that is as strict.
