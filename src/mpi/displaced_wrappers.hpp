#pragma once

// The shim depends on MPI, and so moves it forward in the dynamic linker's order. If only another
// library links MPI, it then comes before a wrapper of its calls that this library links too.

namespace lc::mpi {

// Points MPI's symbols at the wrappers that would have come before them without the shim. Returns
// false if the system forbids that. They stay bypassed if one may call MPI otherwise than by its
// PMPI_ names: dlsym would give it nothing, or the wrapper itself.
bool restore_displaced_wrappers();

}  // namespace lc::mpi
