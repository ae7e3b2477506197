#pragma once

#include "protocol/core/ledger.hpp"
#include "sim/node/lazy_pages.hpp"

namespace lc::sim {

// Every node's ledger. Few runs touch more than a tenth of one.
class Ledgers {
 public:
  explicit Ledgers(uint32_t nodes) : pages_(nodes * sizeof(protocol::Ledger)) {}

  protocol::Ledger& of(NodeId node) { return pages_.as<protocol::Ledger>()[node]; }

 private:
  LazyPages pages_;
};

}  // namespace lc::sim
