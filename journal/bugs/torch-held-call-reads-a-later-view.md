# A held collective read its tensor through a later view

**Found by** a review (by a model) of every known wrong answer.

**Showed.** After `view.t_()`, which touches no element, an open sum of `view` came out transposed. `.data =` and `set_()` made it sum other memory. Gloo is right.

**Cause.** A copy's target was a view taken at the call, but its source was the program's own tensor, as it was when the copy was made.

**Fix.** Sources are views of the call too. Reading the other copies found the mistake twice more, after the library's call: an `all_gather` of long or unequal blocks copies the input into its own block, and a `broadcast` of several tensors copies the first into the rest.

**Left.** A sparse sum gives its tensor new indices and values, so it writes the tensor as it is at the end.

**Test.** `Views` in `torch.Memory`.

**Cost.** A view for each copy. Not timed.
