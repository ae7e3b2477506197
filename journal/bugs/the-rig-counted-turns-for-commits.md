# The rig counted turns where it meant commits

**Showed.** `rig.Rig` failed in 10 runs of 16 on shared cores: the "last two steps" of a fixed schedule held five or six commits, and not four.

**Cause.** `fit.read_turns` went back by so many turns that had a commit. A fixed schedule has two vectors in a step, and on a busy core one turn commits both. The line was the same at 90f3ae10.
The costs of single events do not depend on the stretch, but the totals for a step were then too high.

**Fix.** It counts the commits. The unchanged test then passed 16 runs of 16 on the same cores. `Fit.test_the_last_steps_are_counted_in_commits_and_not_in_turns` has the case without a job.
