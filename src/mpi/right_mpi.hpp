#pragma once

#include <mpi.h>

#include "base/mpi_kind.hpp"

namespace lc::mpi {

#if defined(MPI_ABI_VERSION)
inline constexpr MpiKind kOurKind = MpiKind::kAbi;
#elif defined(OPEN_MPI)
inline constexpr MpiKind kOurKind = MpiKind::kOpenMpi;
#else
inline constexpr MpiKind kOurKind = MpiKind::kMpich;
#endif

// Ends the process, and names the shim that it needs, if it has loaded an MPI of another kind. The
// first handle that passed between the two would crash it.
void require_our_mpi();

}  // namespace lc::mpi
