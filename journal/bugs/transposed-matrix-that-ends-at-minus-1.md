# Fortran: a transposed matrix whose rows end at -1 was summed untransposed

**Showed.** Under GFortran 12 and 16, a call with a count read `transpose(a)` of an `a(-2:-1, 3)` in `a`'s own order, and succeeded. For `transpose(a%charge)` it
read the other components too. So it did for a function's result `p(-2:) => atoms%charge`, which the first fix missed. Calls without a count refused all three. No release had the module in this form.

**Cause.** GFortran marks an `x(*)` by a last upper bound of -1. It numbers most arguments from 1, but a transposed one keeps its bounds. The module took that for
an array of assumed size, which is trusted to have no gaps.

**Fix.** An array counts as of assumed size only if its strides, in bytes, are those of one.

**Options that lost.** Requiring an extent of 0 would refuse an `x(2, -2:*)`. It was not built.

**Test.** `with_a_bound_of_minus_1` in `tests/examples/parts_test.f90`.

**Cost.** One comparison for each axis.
