#pragma once

// Real vectors and real sums, for nodes that keep everything in the test's own memory.

#include <map>
#include <set>

#include "protocol/core/algorithm.hpp"
#include "protocol/core/layout.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/core/node_io.hpp"

namespace lc::protocol {

Layout layout_of(const std::vector<uint32_t>& ranks_by_node);

Payload payload_of(Bytes bytes);
// Refers to the bytes where they lie.
Payload payload_at(ByteView bytes);
ByteView data_of(const Payload& payload);
Payload copy_of(const Payload& payload);
ByteView piece_of(const Operation& operation, uint32_t piece, ByteView vector);

// The sums of one operation.
struct TestSums {
  Bytes combine(uint32_t piece, std::span<const sum::Operand> operands, sum::Form form) const;
  Payload run(const ReduceTask& task) const;

  const Layout& layout;
  const Operation& operation;
  Algorithm algorithm;
  sum::Truncation truncation;
};

// One node's results.
class TestResults {
 public:
  explicit TestResults(const Ledger& ledger) : ledger_(ledger) {}

  // These two check that no piece of a result is made twice, or too late.
  void note_received(const Message& message);
  void note_finished(const ReduceTask& task, const Operation& operation, const Payload& output);

  void store(Seq seq, const Operation& operation, uint32_t piece, const Payload& payload);
  void store_byte(Seq seq, size_t index, std::byte value);
  void commit(Seq seq);

  // The whole vector for a scheduled operation, and otherwise the small result once committed.
  const std::map<Seq, Bytes>& all() const { return results_; }
  bool has_piece(Seq seq, uint32_t piece) const;
  bool has_all_pieces(Seq seq) const { return whole_.contains(seq); }

 private:
  void note_made(Seq seq, const Operation& operation, uint32_t piece);

  const Ledger& ledger_;
  std::map<Seq, Bytes> results_;
  std::map<Seq, std::set<uint32_t>> stored_pieces_;
  std::set<Seq> whole_;
  std::set<std::pair<Seq, uint32_t>> pieces_made_;
};

}  // namespace lc::protocol
