# Inputs were read after the line that should have read them

**Found by** a review (by a model) of every known wrong answer. The manual had it as an exception, and the known issues did not.

**Showed.** Behind any callback, even an empty one, an asynchronous `reduce_scatter` summed what the program wrote after the call: 1, where Gloo gives 2.
With its storage freed, the rank crashed.
A functional `all_gather` or `all_to_all` also read its input late, as on Gloo, though the manual said that it takes that at its line. Where the library noticed the change, it aborted the group.

**Cause.** A held call read its input in its turn, so that a callback could still write it. Only the functional `reduce_scatter` was told apart. The other two gave the library the input's own memory.

**Fix.** One rule for all of them: the call copies its input at once, or blocks if an open collective may still write it. So these functional calls now also take an open collective's result, where the `reduce_scatter` read whatever was there.

| Option | Outcome |
|---|---|
| Read at the call | Chosen. A callback that writes the input races with the call, as on Gloo, so the program must wait for it. |
| Block until earlier callbacks have run | Not built. Both writers would be served, but [blocking has deadlocked right programs before](torch-copies-break-the-order-of-issue.md), and a hook's buckets would no longer overlap. |
| Read at the call, and refuse if the tensor's version changes during a callback | Not built. The program's own write after the call often falls into that time, which is the very case to be mended. |
| Copy the input of every asynchronous `all_gather` and `all_to_all` | Not built. No flag would be needed, but PyTorch asks their callers to wait, so it would be a copy for nothing. |

**Left.** PyTorch itself copies the input of a functional `all_reduce` or `broadcast`, and one that is not contiguous, before we see it. So the manual still says to wait for an open collective first.
A functional operator that is called from C++ passes no guard of ours, so its `all_gather` and `all_to_all` read late, as on Gloo.

**Test.** `Inputs` in `torch.Memory`.

**Cost.** A copy of the input for each functional `all_gather` and `all_to_all`. Not timed.
