# An `irecv` was stale after a barrier, where Gloo fills it

**Found by** an independent tester (a model), and [left as a rule of use](torch-irecv-filled-late.md) after one failed attempt.

**Showed.** A rank posted an `irecv`, its partner sent, both passed a barrier, and the tensor still had its old values. PyTorch asks for the wait, but programs that omit it are right on Gloo.

**Cause.** Gloo's collectives share the messages' connection, so they come behind them. Ours do not, and a message lies in a room of ours until a wait unpacks it.

**Fix.** One more word that the ranks compare says whether any has sent since its last collective. If so, a rank with open receives asks their senders for an *echo* over Gloo's connection (`native/echo.hpp`).
That comes behind all that they have sent. Then it unpacks every message that has begun, before the collective ends.

| Option | Outcome |
|---|---|
| Count each rank's finished sends | The earlier attempt. A count does not say which receive, and takes a word for each rank. |
| Let every `send` wait for an echo | Not built. Each message would pay a round trip, though hardly any needs it. |
| Ask after every collective | Not built. A standing receive from any rank would cost each collective a round trip with all ranks. |
| Ask only after a send, and only for open receives | Chosen. |

**Left.** An echo is awaited for 1.45 s, so a sender that stalls for longer just after the collective leaves the tensor to the receive's own wait.

**Test.** `test_a_collective_fills_the_receives_of_earlier_sends_as_with_gloo`.

**Cost.** A sleeping thread for each group that has messages, and twelve words instead of eleven. A collective that follows a send takes a round trip more on a rank whose receives have not begun.
