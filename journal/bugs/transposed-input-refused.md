# Fortran: `transpose(a)` was refused as an input, or the wrong component was summed

**Showed.** An independent tester of the bindings passed it to `lc_allreduce`, and got an error, although an input may be an expression. The fix's own test then
found that `transpose(atoms%charge)` of a single row or column succeeded, with the masses in the sum.

**Cause.** GFortran passes the array itself with its strides swapped, which the module took for an array with gaps. For `transpose(a%charge)`, `transpose(a%re)`
and `transpose(a%im)`, GFortran 12 passes the very descriptor that it does for `transpose(a)`.

**Fix.** A transposed input of integers, logicals or reals is copied. Any other is refused.

**Test.** `TRANSPOSED` and `TRANSPOSED_PARTS` in `tests/examples/buffer_forms_test.py`.

**Cost.** One copy, element by element. A transposed row or column of complex numbers used to work, and is refused.

**What failed.** Copying every type: `transpose(atoms%charge)` gave a wrong sum. Nothing in the descriptor tells a complex array from its parts, so
`test_a_transposed_complex_input_is_accepted` is expected to fail. By the same reasoning, such a part of a 1 x 1 array cannot even be refused, since it shows no transposition.
