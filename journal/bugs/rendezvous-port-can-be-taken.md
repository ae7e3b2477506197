# Any process could take the rendezvous's port

**Showed.** A process that listened there while the job ran blocked every rejoin. As an impostor it could make a launcher hold frames of 2
GiB, and by reading, if there was no secret, join a job that takes no replacements.

**Cause.** Node 0 closed the port between meetings. A caller trusted whoever greeted it. Every rejoin was under the key of the secret alone.

**Fix.** The socket stays bound, and refuses calls between meetings. An answerer proves itself with one short frame before it may send long
ones. Without `--max-restarts`, launchers meet again under a key from their first meeting.

**What failed.** At first the socket had `SO_REUSEADDR` only while it listened. But it must have it just before, and a second reading showed
that another user who tried without pause got in at that moment and blocked the rejoin. A second socket, which never listens, now holds the
port. The two share it by `SO_REUSEPORT`, which other users cannot.

**Test.** `launch.Rendezvous.KeepsItsPortEvenAsItOpensAgain`, `launch.Launchers.KeepTheRendezvousPortFromOthers`, `WithoutRestartsRejoinOnlyThoseThatTheyFirstMet` and
`launch.Rendezvous.AnImpostorCannotMakeACallerHoldALongFrame`.

**Cost.** Two jobs that run at once cannot have the same rendezvous, and a job cannot use that port for PyTorch's store. One more frame on each link of start-up.
