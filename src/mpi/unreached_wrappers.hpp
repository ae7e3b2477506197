#pragma once

// The shim depends on MPI, and so moves it forward in the dynamic linker's order. A wrapper of
// MPI's calls that only another library links, or that is opened later, then comes behind MPI, and
// no call reaches it. It may change what calls mean, so such a job must not go on.
//
// Nothing tells a wrapper from a serial solver's stand-ins, so every library there that defines a
// call is refused. But if the program itself links or preloads MPI, the shim has moved nothing, and
// such a library gets no calls without it either. Then only an evident wrapper is refused.

#include "base/loaded_object.hpp"

namespace lc::mpi {

bool names_mpi_or_dlsym(const LoadedObject& object);

// As MPI, or a session of it, starts and ends. Both end the process if it has such a wrapper.
void start_refusing_wrappers();
void stop_refusing_wrappers();

// So does this, between the two. It looks only at the libraries that are new.
void refuse_new_wrappers() noexcept;

}  // namespace lc::mpi
