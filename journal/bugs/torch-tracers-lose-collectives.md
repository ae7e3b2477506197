# Three tracers lost a collective without a word

**Found by.** An independent tester (a model) of the earlier fixes. The manual then only told users to avoid them.

**Showed.** A functional collective under `vmap` returned its input, or garbage. `symbolic_trace` made one as it traced, or left its output a constant. Strict `export` summed a constant in place of `x.data`. Gloo does the same.

**Cause.** `vmap`'s fallback stacks the rows without waiting for them. `symbolic_trace` records only calls with a traced argument. `export` loses track of `x.data`, for any operation.

**Fix.** `vmap` gets a rule that waits for each row, on every back end. A symbolic trace raises if it has reached our back end, or if a collective in its graph writes an untraced tensor.
An export raises if a collective's input derives from a fake tensor that it took for a constant.

**Test.** `Tracers` in `torch.Surroundings`.

**Cost.** None is known. Nothing was timed.
