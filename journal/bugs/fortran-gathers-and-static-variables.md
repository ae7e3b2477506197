# Fortran refused to gather complex arrays, and failed under `-fno-automatic`

**Found by** an independent tester (a model) of the MPI shim and the Fortran module. The empty texts showed in the new test.

| How it showed | Cause | Fix |
|---|---|---|
| `lc_allgatherv` refused every complex and `integer(2)` array. | Each element travels as two of C's, but the counts were not doubled. | They are. |
| Under `-fno-automatic`, the second `lc_allgatherv` in C's form ended the program. | The module's variables were static, so threads shared their descriptions of arrays too. | Its procedures are `recursive`. |
| There, under GFortran 12, every text was empty. | The compiler does not return the length of an allocatable result. | The caller works the length out. |
| Under `-fpack-derived`, the first call crashed. | The option changes the layouts that the library reads. | The module does not compile with it. |
| An empty expression was refused as the input that sets the count. | GFortran 12 to 16 describe it just as an `x(0:*)`, and `a(n:n-2)` as an `x(*)`. | It is taken for empty if a blocking call's output plainly is. Otherwise a forgotten count would sum nothing, with success. |

**Tests.** `tests/examples/types_test.f90`, also under that option.

**Cost.** None is known. Nothing was timed.
