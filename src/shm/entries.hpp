#pragma once

#include "protocol/core/failure.hpp"
#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"

namespace lc::shm {

// One thread's view of the ranks that have entered an operation, which must be open and not over.
class Entries {
 public:
  Entries(CommMemory& memory, Seq seq) : memory_(memory), seq_(seq) {}

  Seq seq() const { return seq_; }
  // The opener's.
  const protocol::Operation& operation() const { return at(0).operation; }
  const Entry& at(uint32_t ticket) const { return memory_.entry(seq_, ticket); }

  // Looks for new entries, and returns how many there are in a row that agree with the first.
  uint32_t count();
  // If that has found calls that differ. It waits for all ranks, so that it can name every odd one.
  std::optional<protocol::Complaint> mismatch(const CommInfo& info) const;
  // Whether all ranks agree, and have their inputs in the node's memory up to this position.
  bool have_inputs(uint32_t position);

  // For a thread that knows only from another process's work that all have entered. Only these
  // loads show that order to ThreadSanitizer.
  void show_order() const {
#ifdef __SANITIZE_THREAD__
    for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket) at(ticket).seq.load();
#endif
  }

  // These two are for once all agree.
  Address input(uint32_t ticket, protocol::ElementRange range) const {
    return at(ticket).input + (range.first - operation().first) * operation().element_bytes();
  }
  // For a call that gathers: what the local ranks give of `range`, and zeros elsewhere.
  void gather(protocol::ElementRange range, std::span<std::byte> out) const;

 private:
  CommMemory& memory_;
  Seq seq_;
  uint32_t agreeing_ = 0;
  bool mismatch_ = false;
  uint32_t ready_pieces_ = 0;  // In every input.
};

// If that operation is open, plays a script, and the node's ranks have made different calls.
std::optional<protocol::Complaint> mismatch_in_script(CommMemory& memory, const CommInfo& info,
                                                      Seq seq);

}  // namespace lc::shm
