#pragma once

// What is replayed: one node's part in the steps of a large job, each a scalar sum and a vector
// sum. The scene has every message that its peers send, and all that the node must send and find.

#include <atomic>

#include "net/auth.hpp"
#include "runtime/group.hpp"
#include "slots/trailer.hpp"

namespace lc::replay {

struct Options {
  uint32_t nodes = 1024;
  uint32_t ranks = 8;  // Of each.
  uint32_t steps = 300;
  uint32_t warm_up_steps = 40;
  uint32_t vector_bytes = 4 * kMiB;  // Less what would be a short last piece.
  uint32_t piece_bytes = 32 * kKiB;  // As the library chooses.
  uint16_t row_nodes = 16;
  bool is_fixed_grid = false;  // Otherwise the script lets nodes step out, though none does.
  double link_bytes_per_ns = 24.6;
  Duration round_trip = std::chrono::microseconds(3);
};

// One script of the node, with the outcome of each row. Of an agreement, only the messages have
// one.
struct Part {
  protocol::Operation operation;
  std::shared_ptr<const script::Script> script;
  std::vector<Bytes> outcomes;
};

class Scene {
 public:
  static constexpr CommId kComm = 1;
  static constexpr net::JobKey kJobKey{1};
  static constexpr double kScalarResult = 1.25;

  explicit Scene(const Options& its_options);

  // Slots serve only from a communicator's first long operation on, so step 1 has no scalar.
  static Seq scalar_seq(uint32_t step) { return 2 * Seq{step} - 2; }
  static Seq vector_seq(uint32_t step) { return 2 * Seq{step} - 1; }
  // Maps the node's memory into the calling process.
  runtime::Group group_of(uint32_t local_index) const;

  const Options options;
  std::shared_ptr<const protocol::Layout> layout;
  NodeId node = 0;
  std::vector<Bytes> inputs;  // By local index.
  Part scalar;
  Part pieces;
  Part agreement;  // Of the vector.

 private:
  void choose_node();

  std::shared_ptr<Fd> file_;
  std::vector<Fd> heaps_;
};

// Those that a row sends to, if nobody steps out.
std::vector<NodeId> receivers_of(const script::Row& row);

// Of a piece or a partial, as the result would have it.
Bytes rounded(const protocol::Operation& operation, sum::Form form, ByteView bytes);

// What the node's processes and its peers' tell each other. It is zero at first.
struct Stage {
  alignas(2 * kCacheLineBytes) std::atomic<uint32_t> ranks_ready;  // Over all steps.
  alignas(2 * kCacheLineBytes) std::atomic<uint32_t> step;         // That has begun.
  // These count the step's writes.
  alignas(2 * kCacheLineBytes) std::atomic<uint32_t> addends;
  std::atomic<uint32_t> scalar_reports;
  std::atomic<uint32_t> vector_reports;  // And results, without which nobody commits.
};

}  // namespace lc::replay
