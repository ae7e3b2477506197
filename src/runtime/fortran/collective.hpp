#pragma once

#include "runtime/communicator.hpp"
#include "runtime/fortran/output.hpp"

namespace lc::runtime::fortran {

// What a collective has in place of the program's arrays.
struct OwnBuffers {
  std::unique_ptr<std::byte[]> input;  // Null if the program's is read where it lies.
  Output output;
};

// What a type(lc_request) stands for.
struct OpenRequest {
  lc_request* request = nullptr;  // Null once it has succeeded, while its output is not yet named.
  OwnBuffers buffers;
  uint64_t order = 0;  // Of its start, among those of all communicators.
};

// Turns a Fortran call into `request`, or throws LC_ERR_ARGUMENT.
void prepare_collective(Request& request, Communicator& comm, const Arguments& arguments,
                        const Views& views, OwnBuffers& buffers);

}  // namespace lc::runtime::fortran
