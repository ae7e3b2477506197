# Fortran names a request's output at its wait

**The problem.** The module kept the address of a request's output, which could be a copy that GFortran had made for one call.
[The result was then lost](bugs/fortran-kept-addresses.md). No check can tell such a copy from a variable, so the interface had to change.

## Which interface

Each design was tried on 182 uses of 39 forms of array, for an allreduce. Right / refused / **wrong**:

| Design | GFortran 12.2 | GFortran 16.2 | flang 22.1 |
|---|---|---|---|
| As released | 115 / 52 / **12** | 115 / 52 / **12** | 98 / 84 / 0 |
| The output is a `pointer` | 95 / 78 / **9** | 95 / 83 / **4** | |
| The output is `allocatable` | 95 / 83 / **4** | | |
| Named at the wait, as `x(*)` | 149 / 0 / **30** | | |
| Named at the wait, as `contiguous :: x(..)` | 179 / 0 / 0 | 149 / 0 / **30** | 182 / 0 / 0 |
| Named at the wait, as a typed `x(..)` whose descriptor we walk | 165 / 14 / 0 | 165 / 14 / 0 | |

In three more uses GFortran gives the program's own `x(:)` wrong numbers before we are called. The 14 are `transpose(a%part)`, which it miscompiles.
We took the last row for GFortran, and `contiguous` for the others. The rows between were sketches outside the repository. The finished module gives the same counts.

## How it is built

- **The logic is C++,** in `src/runtime/fortran`, behind one entry point. Fortran only describes its arrays. In Fortran it would have needed ways to set the error's text,
  to hold a refused call's place, and to recognise a library buffer.
- **One file of wrappers serves nine types.** Nine modules include it, each after its own `implicit` statement. A generator would have made 207 procedures to install,
  and a preprocessor would have changed the command that users compile with.
- **Blocking calls with a count and a type stay.** They keep no address, and are the way to send strings and derived types. Their one wrong form is now refused,
  together with the start of a plain complex or derived column, which looks the same.
- **The blocking halo changed too.** Its `lc_block` held a `c_loc` from an earlier statement, and a helper with an `x(:)` could put a copy's there.
- **A request has room for its output, which is usually never touched.** A wait that stays to the end *moves* the output into the program's array, if none has been written.
  So such a request copies nothing out ahead until then.
- **A wait without its output is an error,** as is an output for a request that has ended. Either would let a program go on with old values.

## What it costs

A step is a halo of 2 x 2 KiB, an 8-byte sum and a grid's sum, started together, after a barrier. Two ranks had two cores of an AMD EPYC that was busy with other work, so
the runs differ far more than the languages do. GCC and GFortran 12.2 at `-O2`; C and Fortran in turn, seven runs each, every answer checked. A run's figure is its
median step, of 5,000 short or 80 long ones. In microseconds, the median run (best to worst):

| Grid | C, one node | Fortran | C, two nodes over loopback | Fortran |
|---|---|---|---|---|
| 64 bytes | 5.9 (3.4 to 7.1) | 8.0 (3.8 to 9.7) | 88 (71 to 114) | 89 (76 to 116) |
| 4 MiB, private, in place | 1,060 (930 to 1,353) | 1,015 (991 to 1,357) | 4,414 (3,074 to 5,422) | 4,851 (3,188 to 5,018) |
| 4 MiB, library buffer, in place | 715 (598 to 1,530) | 749 (591 to 1,494) | 3,871 (3,009 to 8,037) | 3,949 (3,125 to 4,244) |
| 4 MiB, library buffer, shared result | 672 (441 to 790) | 744 (413 to 1,090) | 3,322 (2,732 to 3,928) | 3,013 (2,810 to 3,642) |
| 4 MiB, private, three waits in order | | 1,343 (1,194 to 1,931) | | 4,066 (3,220 to 4,703) |
| 4 MiB, private, not moved (`lc_wait_for`) | | 1,643 (1,352 to 3,206) | | 3,673 (3,416 to 4,421) |

A short step costs 0.4 to 2 us more. Moving the output by itself saves 0.4 to 0.6 ms on one node. Between nodes the noise hid it.

## What failed

- `if (is_gfortran) ... else` around the call with `contiguous` arguments: GFortran 12 and 16 crash on the dead branch, with or without `bind(c)`. A generic procedure chooses instead.
- A tenth module, for the `c_ptr` of a shared result. As an `x(..)`, a scalar `c_ptr` arrived as absent, and GFortran warned that its value was read. It has procedures of its own.
- We took `present` on trust. GFortran 12 gives `[lc_block ::]` a null address, which counts as absent, and the library read an unset description.
- We hoped that the descriptor tells `x(*)` from an empty array. But `x(*)` and `a(5:3)` both run from 1 to -1, and `x(0:*)` and `2 * a(1:0)` both from 0 to -1.
  To take them for empty would make a sum succeed and do nothing. So they are refused where they would set the count, and are empty where the count is known.
- conda-forge's flang came without its runtime library, so the tests use Debian's.
