#pragma once

// A private input that has not been staged whole when its start returns. The program may free it
// all the same, as the destructors of a rank that exits do, and the others must not sum what is
// then found there. A copy of a vector would take memory without bound. So each operation's part
// gets a checksum, and is later posted from a copy that has been checked against it. What an
// earlier request has yet to write gets its checksum as that request is delivered.

#include <map>

#include "runtime/request.hpp"

namespace lc::runtime {

// An input of any size is read in pieces, and left off once the communicator has failed.
inline constexpr uint64_t kInputPieceBytes = 4 * kMiB;

// Has `request` read a copy of its whole input from now on. Throws if the communicator fails.
void keep_input(Request& request);

// For one communicator.
class InputGuard {
 public:
  // For the operations that have not been posted. If `request` reads an earlier output, its own
  // outputs must not be listed yet.
  void guard(Request& request, uint32_t ranks);
  void note_delivered(uint64_t call);
  void forget(const Request& request) {
    std::erase_if(unwritten_, [&](const auto& part) { return part.second.request == &request; });
  }
  void forget_all() { unwritten_.clear(); }

 private:
  struct Part {
    Request* request;
    size_t index;
  };
  using PartsByWriter = std::multimap<uint64_t, Part>;

  PartsByWriter unwritten_;
};

// This rank's part of `operation`, which is the request's next. It lasts until the next call.
// Throws if the input is guarded, and has changed.
ByteView next_input(Request& request, const protocol::Operation& operation);

}  // namespace lc::runtime
