# Fortran: a component's copy undid another output

**Found** as what was left of [two halos into one field](fortran-two-halos-into-one-field.md). A reviewer (a model) then showed that it was wider than listed.

**Showed.** `lc_wait_all` gave `LC_OK` and lost an output for `(a(1)%x, a%x)`, for two halos into `(a(1:3)%x, a(2:4)%x)`, and for two sums into `(a%x, a(1)%x)`.

**Cause.** GFortran passes a copy of a component, and writes it back whole after the call. Nothing shows which array it has copied. We refused two copies with equal values, which was a guess, and missed every overlap in part.

**Fix.** A copy beside any other output is refused, whatever the values, and before anything is waited for. The comparison of values is deleted.

**Options that lost.** A refusal that looks at the old values was built earlier. It would let a program pass its tests, and fail when two fields happen to be equal. This one fails on the first run, alike on all ranks.
No declaration spares the copy; the earlier page lists those that were tried.

**A wrong guess.** A copy is known by its lower bound of 0, so we feared that `ghosts(0:n)` would be refused too. GFortran renumbers variables from 1 for our arguments, also allocated ones and pointers. The test now holds it to that.

**Test.** `tests/examples/two_halos.f90`, with three compilers.

**Cost.** One `lc_wait` for each component, also in right calls such as `(energy, a%x)`. Flang makes no copies, and is refused nothing.
