# Alarms that a deaf node withheld

**Showed.** Two independent testers dropped all packets into one node, in a job with two or more communicators. In half of the jobs or more, the healthy
majority got no verdict, and could not shrink. At 80 ms one way, some errors also took over 2 s.

**Cause.** A regression from [the rationing of silent peers](verdicts-of-many-communicators.md). To a deaf node every peer is silent, so only one communicator's
gossip left. The others' first word was that they had given up, and after that no verdict binds.

**Fix.** A recovery that has heard from no majority for 20 ms sends an *alarm* beside its gossip: its state without results, in short bundles, never withheld.
A rank gets one, and another for each of the node's two accusations, which let the roll call close in time. Survivors that hear each other
sooner send none, so a paused rank's socket holds no more than before.

**Test.** `recovery.Courier.EveryAlarmOfANodeThatCanOnlySendGetsOut`. `recovery.Courier.APausedProcessHasRoomForEveryVerdict` still holds.

**Cost.** The other communicators' verdicts come 20 to 50 ms after the first. On a slower network, or without a majority, a paused rank gets up to three
alarms for each communicator from each linked node. An alarm is not repeated, so it is lost if the datagrams to all links are.

**What failed.** Sparing the one communicator that may speak. If its results are long, it too is cut short after two datagrams.
