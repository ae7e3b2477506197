# A function that `torch.compile` rejected took no place in the order

**Showed.** A compiled step made a sum, and then multiplied tensors whose shapes did not fit on one rank. That rank caught the error and went on. Both got 101 for steps of 1 and 100.

**Cause.** Uncompiled, the sum is made before the error. The compiler meets the error as it traces with fake tensors, so nothing is run.

**Fix.** The operators' guard notes which groups a compilation has traced. If that ends in `TorchRuntimeError`, which is Dynamo's name for an error of the program's own operation, or in an error that is not Dynamo's at all, each of them gets a refused call.
We hear of the end from `on_compile_end`. Wrapping the compiler instead would import it into every program.

Two ranks on PyTorch 2.14:

| On one rank | Gloo | before | now |
|---|---|---|---|
| Compiled, the error after the sum; also with `fullgraph`, and in a recompilation | 101 | 101 | a mismatch |
| The error before the sum, compiled or not | 101 | 101 | 101 |
| The compiler's back end fails, and the program runs the step uncompiled | right | right | right |
| `suppress_errors` is set | right | right | right |
| A function without collectives is rejected | right | right | right |

**The first fix had two faults,** which an independent tester found. An index or a dimension out of range leaves the compiler as a plain `IndexError`, and still gave 101.
And a compilation that succeeded inside an `except` block took a place for the error that was being handled. The error must now have been raised through the frame that runs Dynamo's callbacks.

**A third fault** showed when 15 kinds of error were tried. With `fullgraph=True`, a `raise`, a `KeyError` or a failed `assert` leaves the compiler as its own `Unsupported`, and 8 of the 15 gave 101.
Those two kinds of `Unsupported` now count as the program's. An export that fails takes no such place, since it would not have run the function.

**Left.** In the second row the rank never comes to its call, so nothing can know of it. [The manual](../../docs/pytorch.md) forbids that, as it does skipping a step after the compiler's own error.
To take a place in all groups after any failed compilation would catch the compiled half of those cases, but would fail the correct programs of the third and fifth rows.

**Cost.** A rank that alone catches that error, and then makes the *same* step in another way, now gets a mismatch, as after any refused call.

**Test.** `Rejections` in `torch.Graphs`. What is left has a marked test in `torch.OpenBugs`.
