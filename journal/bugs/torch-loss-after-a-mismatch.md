# After a timeout or a mismatch, `recv` did not notice a loss

**Found by** an independent tester (a model) of the clients.

**Showed.** A program caught such an error, and went on with messages. A partner then froze, and the wait for it took the group's timeout.

**Cause.** [Later losses](torch-second-loss.md) were looked up only if the first failure had been a loss.

**Fix.** They are after any failure. A tester (a model) of that found that a subgroup must also ask for the default group's first loss, which it now does.

**Left.** A rank that a timeout has blamed is not among the survivors, who watch only each other.
And a mismatch that the back end finds itself ends in an abort, which counts as a loss. With this fix that also reaches the messages of a subgroup that has failed. Some ranks see only the abort, so they cannot tell it from a crash. No fix was built.

**Test.** `test_a_loss_is_noticed_after_a_mismatch` and the two after it.

**Cost.** None is known.
