# `new_group` believed the exits of an earlier run

**Found by** an independent tester (a model) of the clients.

**Showed.** A driver kept one store for two runs. In the second, a rank that came late to `new_group` was said to have exited.

**Cause.** The entries that a store already had were passed over only under `torchrun`.

**Fix.** They are whenever a default group of ours is made, since no rank can have left it by then.

**Left.** Where the default group is another back end's, that still holds only under `torchrun`. Our first group may come after a true exit there.

**Test.** `test_nor_does_an_earlier_run_without_torchrun`.

**Cost.** One more request to the store for each rank.
