# Two wrong sums in callbacks that no back end can notice

Independent testers (models) of [the order of callbacks](callbacks-issue-in-any-order.md) found both. In each, the ranks pass different values to collectives of one kind and shape, and get their sum.
Each has a *twin:* a correct program that shows the back end the same events, on every rank, up to the end of that sum. Whatever refuses one refuses the other.

| | The wrong program | Its twin |
|---|---|---|
| A callback raises on rank 0, and returns on rank 1. Both programs then sum. | Rank 0's callback would have made the sum that rank 1's program makes. | The callback is a logger. |
| A callback still runs on another thread of rank 1, and has returned on rank 0. The next of its function sums on both. | Rank 1's first callback will make the sum that rank 0's second makes. | The first will issue nothing. |

They differ only in code that has not run. In the first row it never does. In the second it runs after the sum, and the sum cannot wait for it, because the first callback may itself be waiting for that sum.
Both twins are right on Gloo, and `places_on_every_rank.py` and `callbacks_on_every_rank.py` require them to succeed.

Two ways round were considered.

- *Compare the lines that issue the sums.* In both marked tests they are the same line.
- *Read the rest of the callback's code.* Whether it would reach a collective cannot be decided, and a hook that raises to skip its step does have one ahead of it.

The same holds for any exception that skips a call on one rank: that rank shows just what it would if it had nothing to skip.

**Tests,** marked as expected to fail: the first two of `torch.OpenCallbacks`, and the first of `torch.OpenBugs`.

**Cost.** None, since the product is unchanged.
