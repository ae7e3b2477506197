# A receive from any rank waited though all partners had gone

**Found by** an independent tester (a model) of the clients.

**Showed.** All workers had exited, or one was killed and the rest had exited. The collector waited for the timeout, and they waited for it. Gloo hangs too.

**Cause.** Only ranks that a verdict blamed were counted.

**Fix.** So are those whose connection has closed. Gloo tells that only to a receive that names the rank, so a group keeps one open for each.

**What failed.** At first the wait read the exits in the store. A tester (a model) of that found that it believed those of an earlier run, and stalled for 10 s while another thread waited in the store, or if the store's server was frozen.
It also gave up a last message that was in a queue.
Another tester (a model) found that it still did with two cards in `GLOO_SOCKET_IFNAME`, since only the first card's connection was watched. Now each is (`test_also_if_gloo_has_a_faster_card_beside_that`).

**Left.** Gloo matches such a receive with the first rank that has announced a message, and cannot be told to pass one over. So it sticks to a rank that was lost within its `send`.
To name the living ranks instead would take a receive for each, of which all but one could not be withdrawn. No fix was built.

**Test.** `torch.Messages`, `test_a_receive_from_any_rank_ignores_the_exits_of_an_earlier_run` and `test_so_does_one_in_a_queue_for_a_receive_from_any_rank`. What is left has a marked test in `torch.OpenLosses`.

**Cost.** One more open receive for each other rank and card.
