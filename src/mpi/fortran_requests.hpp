#pragma once

// After a nonblocking or persistent collective that takes arrays of counts, Open MPI 5's Fortran
// library converts the request to a Fortran handle. Then it notes its copies of those arrays inside
// the request, which it takes for a collective's. Ours are of other kinds, and it would write into
// their fields or beyond their end.
//
// So it gets a *stand-in*: a block with room to spare that looks like the null request, and that
// the shim's MPI_Request_c2f converts to the real one's handle. Since that looks complete, the
// library frees its copies at once. The shim never needs them after the call.

#include <type_traits>

#include "mpi/right_mpi.hpp"

namespace lc::mpi {

void give_fortran_a_stand_in(const char* call, MPI_Request* request);

// For a call that the shim has made itself, with its name and `arguments`.
template <typename... Arguments>
int hand_out(int code, const char* call, MPI_Request* request, Arguments... /*arguments*/) {
  // That library reads the request even after an error.
  if (code != MPI_SUCCESS) {
    *request = MPI_REQUEST_NULL;
  } else if constexpr (kOurKind == MpiKind::kOpenMpi &&
                       (std::is_same_v<Arguments, const int*> || ...)) {
    give_fortran_a_stand_in(call, request);
  }
  return code;
}

}  // namespace lc::mpi
