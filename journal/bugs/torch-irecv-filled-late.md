# An `irecv` was still empty after a later message of its sender

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** A rank posted an `irecv`, received a later message with another tag, and read the first tensor. On Gloo it is filled by then, though PyTorch asks for the wait.

**Cause.** A message has a header, so it arrives in a room of ours. Only waits of the same rank and tag copied it out.

**Fix.** The header names the sender, so a room shows whose message has begun to arrive. Each wait that ends delivers all of its partner's, whatever their tags, and also to receives from any rank.

**Left.** A barrier or a sleep fills nothing. Our barrier does not share Gloo's connection, so it can end before the message has come, and a look at the rooms then would be right only by timing.
To be sure, `send` would have to wait for a thread of the receiver's to confirm each message.

**What failed.** A prototype in Python made the barrier a `reduce_scatter` of each rank's count of finished sends, and the receiver then waited for that many. With one open receive, 300 empty tensors of 300 became none, at the same 15 us a barrier.
With two open and one message it waited for the wrong one, since a count does not say which. The rooms would tell, but a receive whose handle was dropped has none, so its count is never reached, and a limit on that wait brings timing back.
Gloo also fills them by every other collective, each of which would need a word for each rank. It was not kept.

**Test.** `test_or_any_later_message_of_its_sender`, and the marked `test_an_irecv_is_filled_before_its_own_wait_as_with_gloo`.

**Cost.** A wait also lasts for the rest of a message that the same partner has begun to send. Not timed.

**Later.** What is left became a rule of use, since PyTorch asks for the wait, and the marked test went.
