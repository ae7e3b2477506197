#pragma once

// Standing before MPI in the dynamic linker's order is not enough. A plug-in that is opened with
// RTLD_DEEPBIND searches its own dependencies first, and dlsym on a library's handle searches
// nothing else. Both would find the real MPI, and get rounded sums.
//
// So the shim, as it is loaded, notes where the real functions are, and then points their entries
// in MPI's own table of symbols at itself. Only this process's copy of the table changes. Whoever
// finds one of those functions, by any search and at any time, then finds the shim, while dlopen
// and all other symbols work as ever. References that were bound earlier are bound again.

namespace lc::mpi {

// Only the first call does anything. `is_first` says that no other library is initialised yet.
void redirect_mpi(bool is_first);

// The real MPI's function of that name, or null. dlsym would give the shim's, if it has one.
void* real_definition(const char* name);

}  // namespace lc::mpi
