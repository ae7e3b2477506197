# A rank's exit was hidden from those who waited for it in Gloo

**Found by** an independent tester (a model) of the clients.

**Showed.** A rank ended early with code 0. Another waited until the timeout, in the job's own Gloo group, or in our `recv` if the first had a receive that was open, dropped or had failed. With Gloo alone that is an error at once.

**Cause.** The rank stays until the others have freed its communicators, and kept those sockets open.

**Fix.** Half a second after Python's end, a rank that is still there closes the connections of every Gloo group (`torch/native/hang_up.hpp`). Gloo has no call for that, so it lets a receive time out.
An `atexit` handler would be too early, since older ones may use those groups.

**Left.** A handle that is still open after `destroy_process_group`, and a `get` in a store that the exiting rank serves.

**Test.** `test_nor_does_an_open_one_or_a_group_of_gloos` and `test_nor_does_a_receive_that_has_failed` in `torch.Survivors`.

**Cost.** A thread during the exit. A collective of Gloo's that the exiting rank has not waited for now fails on a rank that comes over half a second later. It does so with Gloo alone, too, and had worked only because the rank stayed.
