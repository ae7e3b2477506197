# A call into some fields of an array overwrote the others

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** A broadcast, halo or allgather into `atoms[["x", "y"]]` also gave `atoms["id"]` the sender's values.

**Cause.** NumPy calls that view contiguous, with the other fields as its padding, and the library writes whole elements.

**Fix.** An output whose dtype has gaps is received in a stand-in and copied by field, unless its owner is an array of that very dtype. A refusal was rejected: in memory that NumPy does not own, nothing tells padding from a hidden field.
The library cannot see that the real output is in use, so the package refuses a later call that overlaps it while the request is open.

**Cost.** A copy for such outputs, also for aligned structures in a library buffer.

**Test.** `Fields` in `python.Jobs`, for every call with an output.
