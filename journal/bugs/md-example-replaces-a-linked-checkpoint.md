# The MD example replaced a linked checkpoint, and did not await the verdict

**Found by** independent testers (models) of the operator's tools and of recovery.

**Showed.** With a checkpoint that was a link to lasting storage, a run to step 300 left step 50 there. And when two of three hosts were paused for 2.4 s, no rank went on.

**Cause.** The draft was renamed over the link, since only the folder was resolved. The shrink came without `await_verdict`, against the manual.

**Fix.** The draft goes beside the link's target, which need not exist yet. The example awaits the verdict.

**Test.** `examples.Checkpoint`, and `examples.LateVerdict`, in which a preloaded hook refuses the early shrink.

**Cost.** None is known. Nothing was timed.
