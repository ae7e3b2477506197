# Idle connections failed a TCP job at its next split

**Showed.** 4,000 silent connections in the backlog of a rank that ran no engine kept its peers out for longer than they wait.

**Cause.** Each got 0.1 s to answer from when it was accepted, 256 at a time.

**Fix.** That time counts from when the connection was made, as the kernel tells it. So however long the backlog is, nobody waits behind it
for much more than 0.1 s.

**Test.** `net.Tcp.StrangersThatWereParkedInTheBacklogAreClearedWithoutAPause`.

**Cost.** A rank whose call has waited among 256 such strangers may have to dial again.
