# A second machine that was briefly cut off lost its place

**Showed.** One machine was lost, and another was cut off for 1.7 s during the rejoin. With a spare waiting for each, both were replaced. A program that keeps each
part of its checkpoint on two machines then lost a part. A frozen machine went the same way under a time limit below 7 s, with few descriptors on node 0, or after a reset of its
tether. And a freeze that thawed used the spare up.

**Cause.** [The hold](spare-takes-a-healthy-place.md) needed proof of life. Silence, and the lack of a tether, counted as death.

**Fix.** The burden of proof is reversed. A tether gives one of three fates: ended, silent, or perhaps alive, which includes having no tether. `lc_comm_rejoin` tells its launcher whom the
verdict blames, and that tells node 0, until a try succeeds. A place is held unless its launcher has ended, or it is silent, blamed, and has for 1.7 s been the only one away.
[The manual](../../docs/failures.md#when-a-machine-loses-its-place) has the rule, and what is left as the failure model.

- The hold lasts for three quarters of any limit. The 5 s that were kept for the try are not needed: the spare's ranks wait already, and a try may overrun the deadline.
- A spare's ranks cannot end the hold. Their launcher puts their deadline off, for as long as the place is held and one start-up timeout more.
- The end of a tether has become evidence, so it must be neither lost nor faked. Tethers outlast a try that fails. A launcher closes its old one only once the new one is
  confirmed, and numbers them, so that a late one displaces no newer.

**Options that lost.** The first was tried in a prototype. The rest were given up on paper.

| Option | Why not |
|---|---|
| Hold every place whose launcher is not proven dead | A lasting cut, which a loss of power looks like, took 47 s of a limit of 60, against 4 s. |
| Give up a silent, blamed machine beside a dead one | That is two losses, and the guide asks programs to survive one. |
| Give it up as soon as it is the only one away | When a cut of two machines heals, one calls first, and the other would lose its place at that instant. |
| Take every reset or close for death, with no wait | A firewall or a proxy ends idle connections too. So a reset counts only after a probe, and the 1.7 s go only if the verdict agrees. |
| Report verdicts when they are made, for ranks that exit | An old communicator's verdict can come after the rejoin, and would count in the next. |

**Test.** `launch.KeptPlaces` and `launch.LostPlaces`, of whose eight cases seven failed before; the eighth has two dead machines. `launch.KeptSpares` is the marked test of the thaw, with the same script.
`bootstrap.RejoinHost.GivesAwayAtOnce*`. Two tests asked for what cannot be, or is ended here: that a launcher which is frozen beyond the job's limit keeps its place, and that a spare's short
limit ends the hold. `FrozenLauncher.HasAllItsTime*` and `test_a_frozen_machine_has_most_of_a_short_limit` replace them.

**Cost.** Network namespaces on four shared cores:

| | before | after |
|---|--:|--:|
| One of 4 machines loses power; fault to first step, 3 runs in turn | 3.18 to 3.21 s | 3.17 to 3.20 s |
| `md_through_faults.py --only lost_node`, where the address answers; time lost, one run | 2.98 s | 1.27 s |

By the rule, these wait 90 s of the default 120 instead of 1.7 s: two silent machines, a silent one beside a dead one, any second machine beside node 0, a silent one in a job
whose ranks all exit on the error, and any machine if node 0 has no room for tethers.

**A stale silence, found by a second tester.** Two machines were cut off for 10 s, and one of them was frozen. The cut healed, the other called, and 1.7 s later the frozen one was replaced as silent:
TCP had backed off, and had not repeated the probe yet. Silence also needs a probe that was sent after several machines were last away, and has had 0.85 s for its answer. `TCP_RTO_MAX_MS` lost, since only the newest
kernels have it. So did a fresh connection, whose reset could come from a new machine at that address. A test in `launch.KeptPlaces` failed before. One lasting cut takes 3.22 to 3.24 s to the next world,
against 3.22 to 3.26 s (three runs each). After a cut of several, the one that stays away can wait as long again as that cut had lasted.
