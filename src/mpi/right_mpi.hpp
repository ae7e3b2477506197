#pragma once

#include <mpi.h>

#include "base/loaded_object.hpp"
#include "base/mpi_kind.hpp"

namespace lc::mpi {

#if defined(MPI_ABI_VERSION)
inline constexpr MpiKind kOurKind = MpiKind::kAbi;
#elif defined(OPEN_MPI)
inline constexpr MpiKind kOurKind = MpiKind::kOpenMpi;
#else
inline constexpr MpiKind kOurKind = MpiKind::kMpich;
#endif

bool is_of_mpi(std::string_view name);
bool defines_mpi(const LoadedObject& object);
// This one, or another copy, as when a program links one and is given another.
bool is_a_shim(const LoadedObject& object);
LoadedObject shim_library();
// MPI's own library, as a search by dlsym from `handle` finds it. There must be one.
LoadedObject mpi_library_in(void* handle);

// Before MPI starts. Ends the process, and names the shim that it needs, if it has loaded an MPI of
// another kind. The first handle that passed between the two would crash it. So it does if the MPI
// that the shim has brought would serve the program in the place of its own.
void require_our_mpi();

// For a process whose MPI says that it is alone. Ends it if a launcher says otherwise: an MPI that
// cannot talk to its launcher makes a job of each rank.
void require_job_of_one();

}  // namespace lc::mpi
