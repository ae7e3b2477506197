# A passing refusal or reset was taken for a death

**Showed.** An independent tester (a model) of the network failed healthy jobs in four ways: 20 ms of a firewall's rejects, one reset while machines waited at the rendezvous,
one reset while a suspended job resumed, and old scans of a rank's port.

**Cause.** Each place had its own idea of a proof. The dialer believed a refused dial plus one refused datagram. The rendezvous believed any end of a link. The kernel's probes connected once.
And a rank without an engine never accepted, so strangers could fill its queue for good.

**Fix.** One rule: only the process's own kernel proves its end, by closing an authenticated connection in good order, or by being asked directly on the same machine. A reset or a refusal is a cut, and counts once it has lasted.

- The dialer leaves such a peer to the heartbeats, and drops it after the timeout. Refusals count towards "TCP is blocked" only while pongs show that the peer lives.
- A member calls the rendezvous again, and is known by a random number. If the host has gone on meanwhile, the link is mended. All links of the tree are now mended from its start, with or without MPI.
- The kernel's probes dial again. The watchdog keeps an unattended port's queue half empty.

**Test.** `tests/faults/detection/refusals_test.py`, and `launch.Resets`.

**Cost.** A crash on another machine that shows only as resets, because every connection had unread bytes, is reported after about 1.4 s. It used to take milliseconds. The same holds during the start.
Links between launchers carry a keepalive a second in every job.

**What failed.** At first a member that could not call its dead parent again went on into the tree, which tried for another 1.4 s: an error after 2.9 s. It now listens to the host meanwhile, and fails at once.
An independent tester (a model) then reset all 16 links of node 0. Each had a listener of its own on one port, so most calls reached the wrong one. They now share one.
That tester also had another job take a dead rank's port, where the probes' new calls were answered. A listener that speaks now counts as no stopped rank. A silent one can still hide such a death for a minute.
We considered believing refusals after 0.45 s. But the manual lets resets last a second, and the heartbeats are there at 1.35 s anyway.
