# GFortran's polymorphic arrays were half summed, or half saved

**Found by** an independent tester (a model) of the Fortran module.

**Showed.** With a count, a `class(*)` array of `real(4)` was summed to `2 4 6 8 10 -1 -1 -1`. `lc_save` of a `class(particle)` array confirmed a checkpoint without the extended type's fields.

**Cause.** We dumped some 60 descriptors under GFortran 12 and 16. A polymorphic array has its declared type's size, and the true one only as its span.

| Argument | Size | Span | Equal, in every field, to |
|---|---|---|---|
| `class(*)` | 8 | the true size | nothing that can be sent |
| `class(particle)` that holds ions | a particle's | an ion's | a pointer to the particles within ions |
| `class(particle), pointer`, as a dummy | a particle's | a particle's, since it is a copy of the declared parts | the copy of a component `ions%particle` |

**Fix.** The first kind is read by its span. The second is too if the count covers it all, since that is more than its twin has. Any other count is refused for the last two, unless it is the whole of the copy.
Under flang, a count beyond a contiguous array is now refused as well.

**Left.** A polymorphic pointer is still misread if its count is exactly the size of the copy, as for the first half of elements that are twice as long. Refusing that would refuse every component of a derived type.
The copy is made before we are called: plain Open MPI 4.1 and MPICH 4.0 sum `2 4 6 8` for `2 -2 4 -4` there. `test_half_of_a_polymorphic_pointer_is_not_misread` is marked.

**Test.** `tests/examples/polymorphic_test.f90`, under all three compilers.

**Cost.** A count must now cover a component or an expression of a derived type whole.
