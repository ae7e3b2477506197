# Keeping the shim linked

**Decision.** The shim defines Fortran's `MPI_Finalize`, and passes it on, so that a linker sees a use for it. CMake's targets also force the shim ahead of MPI.

A Fortran program calls only its MPI's Fortran library, so `--as-needed`, which is Debian's default, dropped the shim. The sum was then inexact, and
nothing said so. The same happened in C if MPI was listed first, or if only another library called MPI.

| Option | Outcome |
|---|---|
| Document `-Wl,--no-as-needed` | Whoever forgets it is not told. It remains the remedy for a hand-written link line of a program that calls no MPI itself. |
| Make `liblatecomer-openmpi.so` a linker script | That file is also what users preload. |
| Define Fortran's `MPI_Init` | If the MPI's Fortran library was opened privately, as by Python, we could not pass the call on, and would have to do its work. |
| **Define `MPI_Finalize`** (kept) | Every program calls it, and in that case it is one call of the C function. |
| **Link options on the CMake targets** (kept) | They come before all libraries, so order does not matter either. |

`tests/packaging` links C, C++ and the three Fortran bindings against both MPIs, and checks a sum that only the shim gets right.
