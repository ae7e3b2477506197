# A complex tensor matched twice as many reals

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** One rank summed a `complex64`, and the other two `float32`. Both succeeded.

**Cause.** PyTorch's functions hand the back end a real view of a complex tensor.

**Fix.** The guards round those functions note which kind the program gave, and the ranks compare that beside the collective. A real view of pairs matches either, since a traced graph or the program may have made it.

**What lost.** To go by a view's base would have needed no guard. But `view_as_real(z)` on the root and a plain buffer elsewhere is a right program.

Inference mode keeps no record of views, so at first any real tensor of pairs matched there. Now `view_as_real` marks its result, and a tensor also counts as a view if another shares its storage.

**Left.** In inference mode, a slice of a real view is a mismatch against a complex tensor once the view and its base are gone. `send` and `recv` still take pairs of reals for complex numbers, as Gloo does.

**Test.** `Kinds` in `torch.Surroundings`.

**Cost.** Eleven words instead of nine, a look at each argument, and a mark for each such view in inference mode. Not timed.
