#pragma once

#include "protocol/ledger.hpp"
#include "protocol/recovery/board.hpp"

namespace lc::protocol::recovery {

// What the ranks of one node share for one communicator.
class NodeMemory {
 public:
  explicit NodeMemory(uint32_t local_ranks)
      : lines_(Board::bytes_for(local_ranks) / kCacheLineBytes) {}

  Ledger& ledger() { return ledger_; }
  std::span<std::byte> board() { return std::as_writable_bytes(std::span(lines_)); }

 private:
  struct alignas(kCacheLineBytes) Line {
    std::byte bytes[kCacheLineBytes];
  };

  Ledger ledger_{};
  std::vector<Line> lines_;
};

}  // namespace lc::protocol::recovery
