# Under GFortran 16, an array that an intrinsic had allocated was summed wrongly

**Found by** an independent tester (a model) of the clients.

**Showed.** After `force = matmul(m, a)`, a sum had `LC_OK` and its first element in every place.

**Cause.** That compiler leaves the descriptor's *span*, the unit of its strides, unset. In a local array it is whatever the stack held.

**First fix.** A span that would make the elements overlap, or lie in unmapped memory, was taken for the element's size, and any other that differed from that size was refused.
That refused every pointer to a component that the compiler does not copy, 16 uses in the test of forms, and by chance a local array from an intrinsic. Versions 13, 14 and 15 have the fault too.

**Fix.** The library asks where the array lies (`src/runtime/fortran/span.cpp`). An intrinsic's result comes from `malloc`. So an array on the stack or among static variables is a pointer,
and one that exactly fills a block of glibc's is none. GFortran 16 also leaves the span unset for a program's own `contiguous, target :: x(..)`, which may lie anywhere. Its first
descriptor is then still on the stack, and the call is refused.

A tester (a model) of that fix found that it summed the wrong field for a pointer to the *first* component of up to seven short elements, whose whole array fits in the same block.
The block must now be too short for what the span would reach.

**What cannot be told apart.** With 40 left on the stack, `x(2:5)` of an intrinsic's result equals a pointer to a component of four allocated atoms, field for field, and both lie inside a block. Both are refused.
These declarations of our argument were tried under GFortran 16:

| Declaration | What the caller passes |
|---|---|
| plain, `target`, `type(*)`, `bind(c)` | the same for both |
| `class(*)` | the same, and a component as a copy that it never writes back |
| `contiguous, target` | the pointer without its span |
| `contiguous` | the right numbers, but a copy of every pointer and section, library buffers too. Two halos into one such field would then undo each other, and the source cannot declare this for some versions only. |

**A flaw in that fix:** [a number of the program's could pass for a block's size](fortran-number-taken-for-a-size.md).

**Tests.** `tests/examples/spans_test.f90`, and the test of forms with its 14 refusals again. `test_no_pointer_to_a_component_is_refused` is marked.

**Cost.** Such a pointer takes a system call and a search of the callers' frames.
