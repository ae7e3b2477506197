# Under GFortran 16, an array that an intrinsic had allocated was summed wrongly

**Found by** an independent tester (a model) of the clients.

**Showed.** After `force = matmul(m, a)`, a sum had `LC_OK` and its first element in every place.

**Cause.** That compiler leaves the descriptor's *span*, the unit of its strides, unset. In a local array it is whatever the stack held.

**Fix.** A span that would make the elements overlap, or lie in unmapped memory, is taken for the element's size. Any other that differs from that size is refused.
With 40 left on the stack, such a descriptor equalled that of a pointer to a component, field for field. So it did through `type(*)` and `bind(c)`. Only a `contiguous` argument without `target` told them apart,
but GFortran 12 copies library buffers for those. Versions 13 to 15 were not tried, and are treated like 16.

**Test.** The form with `pack` in `tests/examples/buffer_forms.py`.

**Cost.** From GFortran 13 on, a pointer to a component that the compiler does not copy is refused, where it used to work. A right program with such a local array is refused by chance, where it used to be wrong.
