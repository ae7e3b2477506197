# Fortran: `transpose(a)` was refused as an input, or the wrong component was summed

**Showed.** An independent tester of the bindings passed it to `lc_allreduce`, and got an error, although an input may be an expression. The fix's own test then
found that `transpose(atoms%charge)` of a single row or column succeeded, with the masses in the sum.

**Cause.** GFortran passes the array itself with its strides swapped, which the module took for an array with gaps. For `transpose(a%charge)`, `transpose(a%re)`
and `transpose(a%im)`, GFortran 12 passes the very descriptor that it does for `transpose(a)`.

**Fix.** A transposed input is copied. If it is complex or of a derived type, it is refused unless the call's count and type cover all its bytes, which no part does.
That holds for every matrix whose strides may be those of a transposed one, and so for 1 x 1.

**Test.** `TRANSPOSED` and `TRANSPOSED_PARTS` in `tests/examples/buffer_forms_test.py`, and `parts_test.f90` beside it.

**Cost.** One copy, element by element. A call that reads only the start of such a matrix is refused, even if it is a plain 1 x 1.

**What failed.**

- Copying every type: `transpose(atoms%charge)` gave a wrong sum.
- Going by the strides alone: the tester got the wrong part of a 1 x 1 array, and a refusal of the plain row `z(1:1:2, :)`.
- One form is left, whose test is expected to fail. For `transpose(a(1:1:6, :)%im)` of an `a(1, 6)`, every field of the descriptor is that of a plain `a(6, 1)`.
  To refuse it would refuse every call on the start of a plain column, which is far commoner.
