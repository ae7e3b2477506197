# A receive from any rank waited though all partners had gone

**Found by** an independent tester (a model) of the clients.

**Showed.** All workers had exited, or one was killed and the rest had exited. The collector waited for the timeout, and they waited for it. Gloo hangs too.

**Cause.** Only ranks that a verdict blamed were counted.

**Fix.** So are those that have announced their exit in the store, half a second later, for the sake of their last messages.

**Test.** `torch.Messages`.

**Cost.** Two requests a second to the store, and one for each exit, during such a wait.
