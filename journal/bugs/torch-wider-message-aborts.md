# A message of a wider type killed its receiver

**Found by** an independent tester (a model) of the clients.

**Showed.** Four `float64` were sent, and four `float32` received. The receiver died of SIGABRT, where the manual promises an error. Gloo aborts too.

**Cause.** Gloo's thread throws if a message is longer than its room, before we see the header.

**Fix, in part.** The room has space for the widest type, but at most 1 MiB more than the tensor needs. A message with too many elements that fits there is an error too.

**What lost.** Without that limit a room would be up to 16 times its tensor. `mlockall` and PyTorch's deterministic mode fill it, so right programs would run out of memory.
A header that travels first would need a thread of the receiver's to post the body's receive.

**Left.** A message that does not fit still aborts its receiver.

**Test.** `test_a_message_that_is_wider_or_longer_than_its_tensor_is_an_error`, and the marked `test_a_message_that_is_far_too_long_is_an_error`.

**Cost.** Up to 1 MiB of untouched memory for each open receive.
