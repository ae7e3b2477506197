# A ballot taken from behind a queue

**Showed.** An independent tester killed both ranks of a node while 0.9 s were queued towards another. In a quarter of the jobs no survivor had a verdict,
though three nodes of five were in quick contact. With shorter queues, the queued node often missed it.

**Cause.** That node's news was as old as its queue, so it saw no ballot and opened one, which won if its rank was higher. Its promises then had to cross
the queue, and the others waited for its proposal until their deadline.

**Fix.** A node whose heartbeats arrive 250 ms late or more is treated like one without a seat: it opens no early ballot, and waits 160 ms before any other.
By then the others have decided. A node that is a majority by itself does not wait. Who opens a ballot, and when, does not matter to safety, so the models stand.

**Test.** `recovery.RollCall.NorDoesItTakeTheBallotAway`.

**Cost.** If every node lags that much, the ballot starts later. No verdict is promised on such a network.

**Limit.** The verdict must still cross the queue. When the roll call takes its full time, behind 0.9 s that node alone misses it in about half of the jobs, as before.
[Waiting for it](verdict-given-up-in-a-queue.md) was tried and undone.

**Not tried.** Replacing a stuck ballot just before the deadline. On a slow network, that would spoil one whose proposal is on its way.
