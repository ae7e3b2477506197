# Fortran: `transpose(a)` is refused as an input

**Showed.** An independent tester of the bindings passed it to `lc_allreduce`, and got an error, although an input may be an expression.

**Cause.** GFortran passes the array itself with its strides swapped, which the module takes for an array with gaps.

**Not fixed.** The module would have to copy it. `1 * transpose(a)` works.

**Test.** `test_a_transposed_input_is_accepted` in `tests/examples/buffer_forms_test.py`, which is expected to fail.
