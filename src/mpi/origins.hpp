#pragma once

// What the shim learns of a communicator as it is made, and MPI would not tell later. That is not
// kept in attributes, since a session's communicators may come before MPI_Init, and a nonblocking
// copy cannot be given one.

#include <cstdint>

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// The same on all members.
struct Origin {
  // Whether it may stem from a session, and so outlive MPI_Finalize and the library.
  bool of_a_session = false;
  uint64_t name = 0;  // For a Meeting. Zero if it has none.
};

// All are thread-safe.
Origin origin_of(MPI_Comm comm);
void note_origin(MPI_Comm made, Origin origin);
// For a collective call that gives `made` all members of `parent`.
void note_copy(MPI_Comm parent, MPI_Comm made);
void forget_origin(MPI_Comm comm);

}  // namespace lc::mpi
