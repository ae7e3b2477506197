# The same error on every rank

**Decision.** An error without a verdict names nobody, so that all ranks can give the same one. A resumed rank shares the error that the survivors were given.

Promise 4 says that a resumed rank gets "that same explicit error". Both ways in which we broke it need a whole quorum to be paused, so that the others give up without a verdict.

## A suspicion is not an error
Each rank without a verdict reported the best complaint that it knew. The survivors named a paused rank, and the resumed often named a healthy one, whose silence they had just noticed: 41 of 142 jobs in the outside check.

- *Let the resumed repeat what the survivors said.* Survivors that cannot reach each other say different things, so there is nothing to repeat.
- *Add a flag to `lc_failure`.* The caller allocates it, so it cannot grow. And `agreed` is that flag already.
- **Name nobody** (kept). Without `agreed` the cause is "lost" and `ranks` is empty. The guess moved to `lc_comm_suspicion` and to the end of the text.

`paused_majority` and `majority` then passed 40 of 40 jobs, with a new check that all ranks have the same cause and ranks.

## Committed is not yet returned
The gap: a collective commits on the quorum, which is paused before the commit has reached the others. They fail it, in doubt. The resumed ranks found it committed and succeeded, for all calls in flight. We had called that the impossible corner.
It is not, as long as the user has not been told: an error in doubt is always allowed beside a commit.

- *A second wave, so that nobody succeeds before all have the commit,* costs every step its time, and only moves the last message.
- *A check before each operation completes* leaves the calls that a rank completes in passing, while it waits for a later one. Spin finds that (`BUG_SUCCESS_UNASKED`).
- **A check when the user asks** (kept). A rank that gives up says from which operation, in place of a flag. A request stays pending until it, or a later one, is waited for. The rank then looks at the clock. If its control
  thread has not run for 0.5 s, or it is just back from a pause and the communicator is frozen, it waits for the outcome, and fails what others gave up on. That costs a clock reading and three loads for each wait, and nothing on a single node.

What is left is a pause between that look at the clock and the return. No system can close it, since some instruction is the last. `models/resume.pml` shows that it is the only case, and that it occurs. Writing the model found a second one in our first
version, which read the outcome before the clock. The model takes it that the news of the error arrives. If a cut swallows that too, the others are simply the far side of a cut.

`frozen_quorum_with_commits_in_hand` aims at the gap with six calls in flight. Before, it failed 4 of 12 jobs. After, none of 24, and in the 12 that we read no rank succeeded at such a call after resuming. The fault simulation has the strict rule, and catches the old behaviour at seed 1986.

**The price** is that a resumed rank can be in doubt although it has a quorum, which the checkers forbade. They now allow it if another rank gave up first, and only then.

**We overlooked shared results.** `lc_allreduce_shared` sets its result pointer when the call commits, which until then had meant success. A call that was failed afterwards kept the pointer set and the block held, against the header.
`paused_majority` seed 3 showed it in CI, by chance; two independent checks had not. Such a call now releases the result and clears the pointer, unless its user has waited locally and so may hold it.
`frozen_quorum_with_shared_results_in_hand` aims at it: 24 violations in 16 jobs before, and none after.

## Three seeds that failed a deadline
We looked for a fix of the system first.

- **`slow_many_stalls` 1140074 and `slow_loss_during_a_stall` 1140042.** One link is cut, and data goes round it. Later a second cut isolates a node, whose own error comes 1.6 s after that. The checker counted from the first cut.
  In 1140042 the isolated node was not even an end of that link, and knew nothing of it. To pass, any isolated rank would have to give up within 0.7 s, since a link may stall for 1.3 s without an error: less than it takes to notice silence.
  So the check was wrong. A rank that keeps its quorum through a lone link, and loses it to a second cut, now counts from the second. All other ranks still count from the first. The two seeds passed 7 of 7 replays.
- **`fault_sim` 12056526.** A link was cut while the whole job was paused, and no call failed. One waited for ranks that were still computing. Lateness is no fault, so no deadline applies. A cut now counts as lasting if some rank ran for 2 s
  of it, as the guarantees said and as pauses did already. Otherwise a successful call must return within 2 s of the last rank's start.

## A slow last free

Fresh seeds found 2 runs in 33,600 in which a *successful* last `lc_comm_free` took 2.33 s after the whole job had been paused (`fault_sim --local --first 91000592`). The other ranks had resumed a moment sooner and exited. This rank
asked them for 1.85 s whether they had given up, and then announced its commit to them for another 0.48 s. But each of its questions had carried that commit. That time now counts towards the announcement. Half a million seeded runs passed afterwards.
