# Python and PyTorch: Ctrl-C dropped a collective, and the next step took its place

**Showed.** An independent tester of the bindings interrupted one rank while its call converted a list, or copied a tensor that was not contiguous. The rank caught
`KeyboardInterrupt` and went on. Its second step was then summed with the others' first, with success on all.

**Cause.** A call that is stopped takes its place in the order, but only an `Exception` counted as stopping it.

**Fix.** Anything else that ends a call before it is under way aborts the communicator. Taking its place would not do, since the library may have the call already.

**Test.** `python.CtrlC.test_a_call_that_is_still_preparing_its_input_is_not_replaced_by_the_next`, and its like in `torch.Failures`.

**Cost.** After such an interrupt the communicator cannot be used for a last checkpoint. One that comes before our function has been entered is, as for any function, a call that was never made.

**What failed.** A tester of the fix hit that last case with 2 of 103 random interrupts. No library can tell it from an interrupt on the line before the call, so a program that goes on after Ctrl-C
should keep the request of a nonblocking call. The same tester found an older hang in PyTorch: an interrupt within `Condition.notify` left a stale waiter, which took the next wake-up.
All waiters are now woken (`test_ctrl_c_as_a_call_wakes_the_groups_thread_leaves_no_later_one_hanging`).
