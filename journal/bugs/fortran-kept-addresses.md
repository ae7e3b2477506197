# Fortran: a result went into the compiler's copy, or the wrong component was summed

**Showed.** A program passed `atoms%force` to its own procedure with an `x(:)`, which made that a request's output. The wait succeeded, the forces were unchanged, and the sum
went over whatever had the copy's memory by then. And a blocking sum of `transpose(a(1:1:9, :)%charge)` summed the masses too.

**Cause.** The module kept addresses beyond the call that gave them: of outputs, of shared results and of halo blocks. GFortran's copy looks like a variable.
For the transposed part it passes the whole structure, which a `type(*)` argument cannot tell from a plain column.

**Fix.** A start reads its input, and [the output is named at the wait](../fortran-outputs-at-the-wait.md). Arguments are typed, so an element that is too long shows.
A call with a count refuses every matrix that might stand for its part. The forms that kept an address do not compile.

**Options that lost.** `pointer`, `allocatable`, `x(*)`, and `contiguous` under GFortran: that page has their numbers.

**Test.** `examples.GFortran`, `examples.CurrentGFortran` and `examples.Flang`. The 182 uses are in `buffer_forms.py`. The earlier bugs of
[copies and gaps](fortran-copies-and-gaps.md) and of [stale ghost cells](stale-ghost-cells.md) are there and in `lifetimes_test.f90`.

**Cost.** Programs with requests or a halo must be edited. A halo's blocks must lie in one array each way. A short step takes up to 2 us more, and an output that is
polled for is copied once more.
