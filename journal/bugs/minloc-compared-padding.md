# Python's minloc and maxloc broke ties by the wrong bytes

**Showed.** Among equal values, `indexed(float64)` and `indexed(float32)` did not always give the lowest index.

**Cause.** The table of dtypes also took in Fortran's pairs, under the same keys, and they came last. So the index, with its padding, was
compared as a floating-point number.

**Fix.** The table lists its types by name.

**Test.** `test_among_equal_values_the_lowest_index_wins_whatever_the_padding_holds`.

**Cost.** None.
