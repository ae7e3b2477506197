# Python and PyTorch: Ctrl-C dropped a collective, and the next step took its place

**Showed.** An independent tester of the bindings interrupted one rank while its call converted a list, or copied a tensor that was not contiguous. The rank caught
`KeyboardInterrupt` and went on. Its second step was then summed with the others' first, with success on all.

**Cause.** A call that is stopped takes its place in the order, but only an `Exception` counted as stopping it.

**Fix.** Anything else that ends a call before it is under way aborts the communicator. Taking its place would not do, since the library may have the call already.

**Test.** `python.CtrlC.test_a_call_that_is_still_preparing_its_input_is_not_replaced_by_the_next`, and its like in `torch.Failures`.

**Cost.** After such an interrupt the communicator cannot be used for a last checkpoint. One that comes before our function has been entered is, as for any function, a call that was never made.
