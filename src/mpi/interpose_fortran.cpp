// A Fortran program calls only its MPI's Fortran library, which calls the shim. A linker that works
// `--as-needed` would see no use for the shim, and drop it without a word. So the shim defines one
// Fortran procedure that every program calls, under each name that compilers give it.
// Only references that were bound before the shim hid those names (redirection.cpp) come here.

#include "mpi/real_mpi.hpp"

namespace {

// The standard interface does not say how wide a Fortran integer is.
#ifdef MPI_ABI_VERSION
using Integer = int;
#else
using Integer = MPI_Fint;
#endif

// With mpi_f08, `code` is optional. A Fortran library that was opened privately cannot be found.
void finalize(const char* name, Integer* code) {
  if (void* next = dlsym(RTLD_NEXT, name)) return reinterpret_cast<void (*)(Integer*)>(next)(code);
  const int returned = MPI_Finalize();
  if (code != nullptr) *code = returned;
}

}  // namespace

#define LC_FORTRAN_FINALIZE(name) \
  extern "C" [[gnu::visibility("default")]] void name(Integer* code) { finalize(#name, code); }

// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier)
LC_FORTRAN_FINALIZE(mpi_finalize)
LC_FORTRAN_FINALIZE(mpi_finalize_)
LC_FORTRAN_FINALIZE(mpi_finalize__)
LC_FORTRAN_FINALIZE(mpi_finalize_f08)
LC_FORTRAN_FINALIZE(mpi_finalize_f08_)
// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier)
