# A functional sum stayed unsummed after Ctrl-C

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** Ctrl-C came while a rank waited for a functional `all_reduce`. Its next wait succeeded at once, with the rank's own input. An `all_gather` gave memory that was never written.
Looking for the same mistake showed three more: a wait within the handler, a second wait after a *failure* (as on Gloo), and DDP's buffers and ZeRO's parameters, which stayed stale after the exception.

**Cause.** Our wait runs signal handlers, and Gloo's runs none. So PyTorch takes any end of a wait for the end of the collective: `wait_tensor` forgets its handles first, and DDP and ZeRO drop theirs.

**Fix.** Only a caller who can wait again is interrupted (`native/signals.hpp`).

- No handler runs under a wait that PyTorch's C++ has called.
- `wait_tensor` has a kernel of ours, which leaves our handles registered until they have ended, and remembers a failure.
- If a handler raises in a wait of PyTorch's own Python, the exception is put off until the group's collectives have ended.

| Option | Why not |
|---|---|
| Run no handler in any wait, as Gloo | The program's own waits would be deaf to Ctrl-C for up to the timeout. ZeRO would still drop all handles but the first. |
| Register the one handle again before a handler runs | A tensor's other handles would be lost. |
| Leave a failed handle registered | Built first. It kept its tensors for good, PyTorch warned of it at the exit, and `torch.Graphs` failed. |
| Abort the group if a handler raises in PyTorch's code | A program that saves a checkpoint on Ctrl-C needs its group. |

**Test.** `torch.Signals`.

**Cost.** Ctrl-C in DDP's or an optimizer's wait takes effect only when that ends, as on Gloo.
