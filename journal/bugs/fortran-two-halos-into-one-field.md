# Fortran's `lc_wait_all` lost one of two halos into one field

**Found by** an independent tester (a model) of the clients.

**Showed.** `lc_wait_all(requests, a%x, a%x)` gave `LC_OK`, and the first halo's ghost cells kept their old values. Under flang, so it was for any array with gaps.

**Cause.** Each output was a copy, and the last to be written back won. Under flang the module asked for those copies. GFortran makes them of a component before it calls.

**Fix.** Under flang the module reads the descriptor, and the library writes where the array lies. GFortran's copies are numbered from 0, but do not show what they are copies of.
If two have equal values, and the later would undo something of the earlier, the call is refused, and both requests keep their outputs.

**What failed.** No declaration spares the copy. For `class(*)`, GFortran 16 makes one and never writes it back. For `bind(c)`, GFortran 12 [damages the array](fortran-copies-and-gaps.md). A `pointer` would need `target` on every output.
To write both halos into both copies would be wrong for two fields with equal values.

**Cost.** Two different components that are equal throughout, and get different elements, are refused too.

**Left.** A copy also undoes an output in a part of the same component, as in `lc_wait_all(requests, a(1)%x, a%x)`. All that shows of this is that one old value of the first is among those of the second,
as in most right programs that start from zeros.
With `a` all zeros, that call and the right `lc_wait_all(requests, a(1)%x, a%y)` pass the same address and the same copy. The first needs the new value in the copy, and the second must not have it.
So only a refusal of both would do. We built it: a call was refused if a copy's unwritten part held an old value of an earlier output. It also refused `(energy, a%x)` and two halos into `(a%x, a%y)`,
which are the commonest uses, and was dropped. For `bind(c)`, which makes no copy, GFortran 16 damages an allocated array just as 12 does.

**Test.** `tests/examples/two_halos.f90`.

**Since then** [one rule](fortran-copy-undoes-another-output.md) has replaced the comparison of values, which 90f3ae10 still has, and has closed what was left.
