#pragma once

// A rank's copy of a private input, where the node can read it. It is a table followed by *cells*
// of one piece each, and the table says which cell each position is in. When all ranks copy at
// once, a cell is soon folded and can be used again, so the copies stay in the cache and never
// reach memory.

#include "node/comm_memory.hpp"

namespace lc::node {

class Staging {
 public:
  static uint64_t bytes_needed(const protocol::Operation& operation) {
    return kTableBytes + operation.piece_count() * cell_bytes(operation);
  }

  Staging(CommMemory& memory, const Entry& entry)
      : table_(reinterpret_cast<uint16_t*>(memory.at(entry.input, kTableBytes).data())),
        cells_(entry.input + kTableBytes),
        cell_bytes_(cell_bytes(entry.operation)) {}

  uint16_t& cell_of(uint32_t position) const { return table_[position]; }
  Address at(uint32_t position) const { return cells_ + cell_of(position) * cell_bytes_; }

 private:
  static constexpr uint64_t kTableBytes = protocol::kMaxPieces * sizeof(uint16_t);

  static uint64_t cell_bytes(const protocol::Operation& operation) {
    return operation.piece(0).count * operation.element_bytes();
  }

  uint16_t* table_;
  Address cells_;
  uint64_t cell_bytes_;
};

}  // namespace lc::node
