#pragma once

#include "runtime/communicator.hpp"

namespace lc::runtime::checkpoints {

// All throw LC_ERR_ARGUMENT.
void prepare_save(Request& request, Communicator& comm, const void* data, uint64_t bytes);
void prepare_restore(Request& request, Communicator& comm);
lc_checkpoint restored_to(const Communicator& comm);

// Throws the error of a restore on `comm` that has ended, and whose request is still open.
void check_open_restore(const Communicator& comm);

}  // namespace lc::runtime::checkpoints
