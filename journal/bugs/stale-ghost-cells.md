# Fortran read its old ghost cells after a halo exchange

**Showed.** From `-O1` on, `lc_halo` returned `LC_OK` and the program went on with the values that its ghost cells had before.

**Cause.** GFortran does not count a `c_ptr` as a pointer. So it concludes that a procedure with an `intent(in)` list of blocks writes nothing that
the list points to. That holds for a program's own procedures too, which `target` on the module's arguments would not have helped.

**Fix.** `lc_block` has a private pointer component, which stops that conclusion wherever the type is used. The module converts the lists for C.

**Test.** `examples.FortranBuffers`: `ghost_cells` in `lifetimes_test.f90`, at `-O0`, `-O2` and `-O3 -flto`.

**Cost.** A copy of the two lists in each call. `lc_block` is no longer `bind(c)`; it is made and used as before.
