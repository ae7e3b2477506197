# `MPI_MINLOC` wrote past its datatype

**Showed.** A field of the program's that followed the index of an `MPI_DOUBLE_INT` or `MPI_LONG_INT` became zero. An input that ended at
the end of a mapping crashed.

**Cause.** The library's pairs include their padding, 16 bytes. MPI's have 12.

**Fix.** The shim reduces such pairs in a copy, and reads and writes only the value and the index.

**Test.** `Pairs.ThePaddingAfterAnIndexIsNotWritten`, for every reducing call, and `Pairs.ThePaddingAfterAnIndexIsNotRead`.

**Cost.** A copy in and a copy out.
