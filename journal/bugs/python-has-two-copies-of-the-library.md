# The package crashed beside an installed library, and under a free-threaded Python

**Found by** an independent tester (a model) of the Python package, and by a review (by a model) of our assumptions about CPython.

**Showed.** A process that had loaded an installed `liblatecomer.so.0` died at the first sum of pip's package. Python 3.14t died at the import.

**Cause.** ctypes opened the package's copy by its path, and the compiled modules took the other by its name. So one copy made the communicator, and the other used it.
A free-threaded Python loads `_quick.abi3.so`, though it lacks that ABI.

**Fix.** The package takes a copy that is loaded already, and refuses one of another version. A free-threaded Python does without the module.

**Tests.** `packaging.Pip`, and `test_a_free_threaded_python_does_without_the_compiled_module`.

**Cost.** None.
