#pragma once

#include "protocol/core/layout.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/recovery/recovery_board.hpp"

namespace lc::protocol::recovery {

// What the ranks of one node share for one communicator.
class NodeMemory {
 public:
  NodeMemory(const Layout& layout, NodeId node)
      : lines_(RecoveryBoard::bytes_for(layout.ranks_on(node).size(), layout.rank_count()) /
               kCacheLineBytes) {}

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
