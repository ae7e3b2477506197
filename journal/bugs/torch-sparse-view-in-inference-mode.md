# A sparse sum reached only the view that the program had made

**Found by** an independent tester (a model) of [the first fix for sparse views](torch-sparse-sum-of-a-view.md). The complex view was found by looking for the same mistake.

**Showed.** In inference mode, a sum of `view_as_real(x)` left `x` as it was. So did one of `view_as_complex(x)`, in any mode.

**Cause.** A sparse sum has new indices and values, which must be given to the base too. In inference mode a view does not know it, and only a complex base was looked for.

**Fix.** Both operators get a kernel that notes a sparse view's base in the view. The sum is written along that chain. The detour that kept `all_reduce` from making a view is gone.

**What failed.** A tester (a model) of the fix refilled the base with `copy_`, which parts it from the view, and the sum still overwrote it. Now they must share their values, and do so again after the sum.

**Test.** `Results` in `torch.Surroundings`.

**Cost.** One more step of the dispatcher in those two operators, not timed. In inference mode too, such a view keeps its base alive.
