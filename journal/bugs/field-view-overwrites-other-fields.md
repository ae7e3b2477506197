# A call into some fields of an array overwrote the others

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** A broadcast, halo or allgather into `atoms[["x", "y"]]` also gave `atoms["id"]` the sender's values.

**Cause.** NumPy calls that view contiguous, with the other fields as its padding, and the library writes whole elements.

**Fix.** An output whose dtype has gaps is received in a stand-in and copied by field, unless its owner is an array of that very dtype. A refusal was rejected: in memory that NumPy does not own, nothing tells padding from a hidden field.
The library cannot see that the real output is in use, so the package refuses a later call that overlaps it while the request is open.

**What that fix broke,** as an independent tester (a model) of the interfaces found:

| How it showed | Cause | Fix |
|---|---|---|
| The output was stale, with no error, after a later request was ready or had succeeded. | The earlier request was only tested, and was ready but not agreed. | A request that is ready writes all earlier stand-ins itself. |
| It overwrote another communicator's open input, whose sum was then wrong. | The library saw only the stand-in. | The package asks the library about the real output, and refuses. |
| After a failure and a shrink, a call with the same array was refused. | Nobody had waited for the failed request. | It is tested before a call is refused. |
| Changing another field beside a long input failed the communicator. | The library's guard sums whole elements. | Such an input is copied. |

A whole library buffer has no stand-in any more, since the package knows its dtype.

**Cost.** A copy of such outputs and inputs.

**Test.** `Fields` in `python.Jobs`, for every call with an output.
