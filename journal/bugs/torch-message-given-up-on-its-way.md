# A message was given up while it was arriving

**Found by** an independent tester (a model) of the clients.

**Showed.** A worker of `multiprocessing` sent 4 MB and ended. At 10 to 100 Mbit/s the receiver got an error, where Gloo gets the message.

**Cause.** Such a worker counts as lost. What it had sent got 25 ms more, though its kernel was still sending.

**Fix.** A receive's room has a mark every 16 KiB, which the message overwrites. A wait goes on while a message of the lost partner has passed a mark within a second.

**Left.** A message of which nothing has come 25 ms after the news of the loss is still given up.

**Test.** `torch.TimedMessages`.

**Cost.** One store for each 16 KiB of a receive, not timed. The error for a partner that dies within a message can be a second later, if a child keeps its sockets open.
