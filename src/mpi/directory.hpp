#pragma once

// Finds what the shim knows of an MPI communicator, which it keeps in an attribute.
//
// While MPI frees a communicator, the program's own attributes have their callbacks, in which it
// may still make collectives. Ours may be gone by then, and must be neither read nor set again. So
// the thread that runs those callbacks remembers the communicator itself.

#include "mpi/communicator.hpp"

namespace lc::mpi {

class Directory {
 public:
  explicit Directory(std::shared_ptr<CommPool> pool);

  // Valid until the program frees `comm`.
  const std::shared_ptr<Communicator>& find(MPI_Comm comm);
  // Returns the code of `destructor`, which is the real MPI's.
  int free(MPI_Comm* comm, int (*destructor)(MPI_Comm*));

 private:
  std::shared_ptr<CommPool> pool_;
  // MPI_Finalize frees these two.
  std::shared_ptr<Communicator> world_;
  std::shared_ptr<Communicator> self_;
  // For those whose ranks are threads, which would all set the attribute at once.
  std::shared_ptr<Communicator> of_threads_ = std::make_shared<Communicator>();
  int key_ = MPI_KEYVAL_INVALID;
};

}  // namespace lc::mpi
