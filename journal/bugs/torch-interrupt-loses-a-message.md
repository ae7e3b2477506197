# Ctrl-C during `recv` lost the message

**Found by** an independent tester (a model) of the clients.

**Showed.** A signal's handler raised while a rank waited for a message. The wait lasted until that had come, and left the tensor unfilled. A partner that froze meanwhile was noticed only at the timeout.

**Cause.** The [look for losses](torch-messages-miss-a-silent-partner.md) runs Python, and so the handler. Its exception ended the looks, and skipped the copy into the tensor.

**Fix.** The exception is kept until the wait has ended, and handed to Python as a pending call. So no wait within ours, as in `monitored_barrier`, can swallow it.

**Test.** `test_one_that_raises_during_a_receive_loses_no_message`.

**Cost.** None is known. As with Gloo, Ctrl-C does not shorten that wait.
