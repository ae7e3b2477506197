#pragma once

// Small operations on a single node, at the cost of one cache-line transfer.
//
// Each rank has a fixed place for each operation of the window, which it alone writes: a *post*
// with its call and its input. Every rank reads all the posts, compares the calls, and makes the
// result for itself. Sums are exact, so all get the same bits. There is no ticket, no claim and no
// commit to wait for: see Ledger::decide_alone for how a failure stays the same for everyone.
//
// Ranks post their other operations too, without the input, so that any two calls can be compared.
// A halo's blocks lie in outboxes (exchange.hpp), so this is all the agreement that it needs.

#include "protocol/core/failure.hpp"
#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"

namespace lc::shm {

// One rank's end.
class SmallExchange {
 public:
  SmallExchange(CommMemory& memory, const CommInfo& info);

  bool in_use() const { return in_use_; }
  bool carries(const protocol::Operation& operation) const {
    return in_use_ && operation.call.kind != protocol::Kind::kAllgatherv && operation.first == 0 &&
           operation.bytes() <= most_bytes_;
  }

  // Every rank must have completed the operation a window earlier.
  void post(Seq seq, const protocol::Call& call, ByteView input, Time now, Duration stride);
  // These two may be called from any thread.
  bool all_entered(Seq seq) const;
  bool all_agree(Seq seq) const;
  // Why `seq` can never complete, if all have entered it and their calls or lists differ.
  std::optional<protocol::Complaint> complaint(Seq seq) const;

  // For the oldest operation that this rank has not completed: whether it may succeed without a
  // word from the ledger.
  bool decide(Seq seq);
  Seq last_decided() const { return last_decided_; }

  // The rest are for once all agree. The whole vector, valid until the next call.
  ByteView result(Seq seq, const protocol::Operation& operation);
  // If this rank was the last.
  std::optional<protocol::Arrivals> own_lateness(Seq seq) const;
  // What the posts told of the others' progress, as of the latest result.
  Seq completed_by_all() const { return completed_by_all_; }

 private:
  std::byte* input_place(Seq seq, uint32_t local_index, uint64_t bytes) const;
  void gather(Seq seq, const protocol::Operation& operation);

  CommMemory& memory_;
  const CommInfo& info_;
  uint32_t self_;
  bool in_use_;
  uint64_t most_bytes_;
  Seq last_decided_ = 0;
  Seq completed_by_all_ = 0;
  std::vector<sum::Operand> operands_;
  Bytes result_;
};

}  // namespace lc::shm
