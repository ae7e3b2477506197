# GFortran passes some pointers to a component wrongly

**Found by** the test of forms, for a program's own procedure. An independent tester (a model) of the clients found the section.

**Showed.** Another procedure has set `q => atoms%charge`, with 40 bytes an atom. The module sums other components, with `LC_OK`.

**Cause.** We dumped what GFortran 12 and 16 pass. Both give the same:

| Argument | Address | Span | Equal, in every field, to |
|---|---|---|---|
| `q` | the first charge | 40 | |
| `q`, through the program's own `x(:)` | the first charge | 8 | a plain array there, such as a component `atoms(1)%history` |
| `q(2:)` | 8 bytes after the first charge | 40 | a pointer to the next component of `atoms(1:)` |

**The module cannot tell.** Both twins are right programs, and memory does not show a type's components. In the second row the span is lost before our procedure is called, so no declaration of ours matters.
For the third, `contiguous` would have the compiler copy every pointer and section, and [a copy undoes other outputs](fortran-two-halos-into-one-field.md). `bind(c)` damages allocated arrays.

**It is the compiler's fault,** and so a rule of use in the guide. Without us, GFortran 12 and 16 pass `1 7 1` for `1 1 1`, and plain Open MPI and MPICH sum to 14 for 2.
A later run had both cases with `mpi_f08` and no Latecomer, on two ranks of Open MPI 4.1 and of MPICH 4.0: `2 14 2` for `2 2 2` through the program's own procedure, and `14 2` for `2 2` from the section.
With no library at all, GFortran 12 and 16 give a procedure `7 1` for that section, and flang 22 is right.
90f3ae10 has two marked tests of it in `open.BorrowedFaults`, which asserted nothing of ours.

**Cost.** None, since the product is unchanged.
