#pragma once

#include "protocol/participant.hpp"
#include "runtime/arena.hpp"

namespace lc::runtime {

// The engine's side of the JobBoard: it keeps each posted job's buffers alive until the job is
// done.
class JobDesk {
 public:
  struct Ticket {
    protocol::Job job;
    std::shared_ptr<SharedBlock> output;
  };

  explicit JobDesk(node::JobBoard& board) : board_(board) {}

  bool has_room() const { return occupied_ != UINT64_MAX; }
  void post(Ticket ticket, sum::Reduction reduction, uint32_t count);
  // A finished job. Its output's size is JobBoard::kFailed if an addend was malformed.
  std::optional<Ticket> collect();

 private:
  node::JobBoard& board_;
  std::array<Ticket, node::JobBoard::kPlaces> tickets_;
  uint64_t occupied_ = 0;  // A bit for each place.
  uint64_t finished_ = 0;
};

}  // namespace lc::runtime
