# An `irecv` was still empty after a later message of its sender

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** A rank posted an `irecv`, received a later message with another tag, and read the first tensor. On Gloo it is filled by then, though PyTorch asks for the wait.

**Cause.** A message has a header, so it arrives in a room of ours. Only waits of the same rank and tag copied it out.

**Fix.** The header names the sender, so a room shows whose message has begun to arrive. Each wait that ends delivers all of its partner's, whatever their tags, and also to receives from any rank.

**Left.** A barrier or a sleep fills nothing. Our barrier does not share Gloo's connection, so it can end before the message has come, and a look at the rooms then would be right only by timing.
To be sure, `send` would have to wait for a thread of the receiver's to confirm each message.

**Test.** `test_or_any_later_message_of_its_sender`, and the marked `test_an_irecv_is_filled_before_its_own_wait_as_with_gloo`.

**Cost.** A wait also lasts for the rest of a message that the same partner has begun to send. Not timed.
