# Fortran lost a request's result, or summed the wrong memory

**Showed.** A request into `atoms%force` succeeded and left the array as it was. A blocking sum through a pointer to `atoms%charge` summed the masses
in between. A request on an expression such as `2 * x` gave wrong sums when it was queued behind others. And `a(1:2, 2:2)`, which has no gaps, was refused.

**Cause.** GFortran passes a component or an expression as a temporary, which is gone before the wait. Its `is_contiguous` ignores the span in which a
pointer keeps its gaps, and minds the stride of a dimension of one element.

**Fix.** Under GFortran the module reads the array's descriptor. That shows the true gaps, and also a temporary, which is numbered from 0 where
variables are numbered from 1. A temporary is refused as a request's output, and the call keeps its place in the order. As an input it works: after each
start, `lc_keep_input` copies a private input that the library has not yet read. Other compilers get `is_contiguous` as before, and are not tested.

**Test.** `examples.FortranBuffers`: 25 forms of buffer as input, as output and in place, and `lifetimes_test.f90`, at `-O0`, `-O2` and `-O3 -flto`.

**Cost.** A Fortran request that must queue (beyond 16 operations or 8 MiB in flight) copies its input once more and holds the copy until the wait, unless it
is in place or from `lc_alloc`. That was not timed. The library exports one more function, in `extension.h`. As a request's output, a pointer function's result
that is numbered from 0 is taken for a temporary, and refused.

**What failed.** `bind(c)` procedures get the true address and stride. But in passing `atoms%charge` of an allocatable or pointer `atoms`, GFortran 12
adds the component's offset to the address of `atoms` itself, for good: the call was refused, and the program's array was damaged. A `class(*)` buffer gets no
temporary either, but the caller then copies 400 bytes from a descriptor of 64, for every array.

**Still open,** from a second reading, and shown by `examples.FortranOpenBugs`:

- A copy that GFortran makes for the program's own procedure, of a component or of a polymorphic array, is numbered from 1 by the time it gets here. A request
  into it succeeds and loses its result, which overwrote another array that had been allocated meanwhile. The caller's code is that of `copy = atoms%force; call start(copy); atoms%force = copy`, so nothing in the module can tell, and
  only a request that blocked could fill it in time. Through an argument `type(*) :: x(..)`, each form tried was right or refused. The copy is the compiler's
  fault: the standard has rules for `asynchronous` arguments so that none is needed.
- The last fix that we knew was to declare the module's outputs `contiguous, asynchronous`, so that such a procedure does not compile. That failed twice over. It refused 5 of the
  11 forms that work, among them every pointer, and so the buffers of `lc_alloc`. And once the procedure's argument was made `contiguous`, as the compiler's message
  leads one to do, a component of an array that is not `asynchronous` compiled, and lost its result as before.
- Nor can the wait find out. A copy on the stack is still there, unchanged, and differs from a variable only in having been read.
  Nor is a mark in the output enough for a copy on the heap: it outlived the `free` of copies of 1,000, 5,000 and 10,000 numbers.
- GFortran 11 keeps a variable's own bounds, so its descriptor of `a(0:5)` equals that of a copy, field for field. Such an output is refused, where it used to work;
  `a(:)` is accepted. GFortran 12 keeps the bounds only of a function's result, and of an assumed-rank argument that is a pointer, allocatable or polymorphic.
- GFortran 12's descriptors of such a function result and of the copy of `atoms%charge` were dumped, and differ only in the address. So a rule that accepts one accepts the other.
  With the check removed, requests into components succeeded without their results, and the test program aborted.

GFortran 12 also loses the gaps of a pointer to a component when it passes it to an `x(:)` or associates a name with it. The program's own `sum(x)` is then as wrong as ours.
