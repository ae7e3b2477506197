# Fortran's `lc_sum_terms` ignored the shape of its terms

**Found by** an independent tester (a model) who came as a new user.

**Showed.** Momenta `p(3, n)` into `total(3)` gave `LC_OK` and 40404 three times, for 12, 1200 and 120000.

**Cause.** Only the number of terms was checked, as a multiple of that of the sums.

**Fix.** The last axes of a matrix must count the sums. A vector is still divided as in C, and a scalar gets the sum of all.

**Test.** `tests/examples/module_test.f90`.

**Cost.** Under flang, each call now copies a contiguous array's descriptor.
