# A sum behind a callback used freed memory

**Found by** an independent tester (a model) of the clients.

**Showed.** A callback freed and restored a tensor's storage. The next line's `all_reduce` of it gave garbage, with success. After `t.data = ...` in the callback, `t` stayed unsummed.

**Cause.** A collective takes its addresses at the call, and its turn comes later.

**Fix, in part.** In its turn it checks that each storage is where it was. If not, it is refused, and the other ranks get a mismatch.

**Why it does not follow the tensor.** The callback may run during the call itself, which then sees a storage without memory. And from here, the callback's `t.data = ...` looks like the program's own just after the call,
which must [leave the call on the old memory](torch-tensors-change-in-flight.md). To make the call wait for the callback would end both, but deadlock hooks that wait for a later line. None of that was built.

**Test.** `test_a_sum_behind_one_that_moves_its_storage_is_refused`, and the marked `test_a_sum_takes_the_data_that_an_earlier_callback_has_given_its_tensor`.

**Cost.** One comparison for each tensor. Such a program gets an error, and must wait for its callback.

**Later.** [A callback that replaces the data is noticed too](torch-callback-replaces-a-tensors-data.md).
