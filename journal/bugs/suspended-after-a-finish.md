# A suspended job is killed if one of its ranks has finished: tried in vain

**Found by** an independent tester (a model) of the promises. 0bf2be43 does it too.

**Showed.** A helper rank left in good order. Later the other ranks, but not their launchers, were stopped for 16 s, and were killed as "left stopped".

**Cause.** The end of any rank starts the launchers' watch for stopped ranks.

**The attempt.** We let only a failure start it. The tester's job then finished. But where the ranks that run all finish with 0, as the survivors of a frozen rank do, the launcher never returned:
`ARankLeftStoppedIsKilledEvenInsideAScript` and `ANodeThatIsLeftStoppedIsKilled` hung. We undid it.

**What it would take** (reasoned). A launcher must know that no rank runs anywhere, and that its own were stopped while others ran. Launchers tell each other of the first end only.

**Test.** `after_a_rank_has_finished` in `open.Endings` is marked.

**Cost.** None, since nothing has changed.
