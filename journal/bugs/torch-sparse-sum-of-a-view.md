# A sparse sum did not reach a complex tensor, or one given as `.data`

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** Each rank kept its own input, with success. Gloo does the same.

**Cause.** A sparse sum has new indices and values. `copy_` gave those to the view that the back end was handed, and not to the tensor behind it.

**Fix.** `x.data` and `x.detach()` hold the very tensors of `x`'s indices and values, so those are now set in place. A real view's complex base gets the sum too.
In inference mode a view does not know its base: [that took a second fix](torch-sparse-view-in-inference-mode.md).

**Test.** `Results` in `torch.Surroundings`.

**Cost.** `x.detach()` now sees a sparse sum of `x`.
