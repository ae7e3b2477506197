#pragma once

// A *call* is what the user asked for. Every call but a halo exchange is treated as the reduction
// of one *vector*: a broadcast or an allgather is a bitwise or of bytes that are zero except at
// their source. A long vector is streamed as several *operations*, each of which is cut into
// *pieces*.

#include <string>

#include "base/types.hpp"
#include "protocol/core/failure.hpp"
#include "protocol/core/layout.hpp"
#include "protocol/core/ledger.hpp"
#include "sum/reduction.hpp"

namespace lc::protocol {

enum class Kind : uint8_t {
  kAllreduce,
  kReduce,
  kReduceScatter,
  kBroadcast,
  kAllgather,
  kBarrier,
  kHalo,
  kRefused,  // Holds the place of a call whose arguments were wrong.
  kSplit,    // An allgather of colours and keys.
  kFree,     // A communicator's last barrier.
  // `count` is that of all blocks together. Their lengths differ, so the operation has a hash of
  // them, of which `root` holds a part for error texts. Each rank tells its node where its own
  // lies.
  kAllgatherv,
};

struct ElementRange {
  uint64_t first = 0;
  uint64_t count = 0;

  uint64_t end() const { return first + count; }
  ElementRange operator&(ElementRange other) const {
    const uint64_t low = std::max(first, other.first);
    return {low, std::max(low, std::min(end(), other.end())) - low};
  }
};

struct Call {
  uint64_t count = 0;  // As the user gave it.
  Rank root = 0;
  Kind kind = Kind::kBarrier;
  uint8_t type = LC_BYTE;
  uint8_t op = LC_BIT_OR;
  uint8_t shared_result = 0;

  bool operator==(const Call&) const = default;

  // Whether the vector is put together from the ranks' bytes rather than computed.
  bool gathers() const {
    return kind == Kind::kBroadcast || kind == Kind::kAllgather || kind == Kind::kSplit ||
           kind == Kind::kAllgatherv;
  }
  // Inline because returning this structure stalls on a store, many times in each small call.
  sum::Reduction reduction() const {
    if (gathers()) return {LC_BYTE, LC_BIT_OR};
    return {static_cast<lc_type>(type), static_cast<lc_op>(op)};
  }
  // The elements of the vector that one rank's `count` stands for.
  uint64_t block_elements() const;
  uint64_t vector_elements(uint32_t rank_count) const;
  uint64_t vector_bytes(uint32_t rank_count) const {
    return vector_elements(rank_count) * sum::element_bytes(reduction().type);
  }
  // The part of the vector that a rank gives, and the part that it gets. The first is not known
  // for an allgatherv.
  ElementRange input_of(Rank rank, uint32_t rank_count) const;
  ElementRange output_of(Rank rank, uint32_t rank_count) const;
};

// The call of the user's that a collective stands for, if it is not that call itself. Such a one
// has no root, and holds this in its place, with the user's type and root. So it matches no other.
enum class Purpose : uint8_t { kSumTerms = 1, kSave, kRestore, kAlltoall, kGather, kScatter };

inline Call call_for(Purpose purpose, Call call, lc_type type = LC_BYTE, Rank root = 0) {
  call.root = root << 12 | static_cast<Rank>(type) << 6 | static_cast<Rank>(purpose);
  return call;
}

// Of a call whose kind has no root. Zero if it stands for itself.
inline Purpose purpose_of(const Call& call) { return static_cast<Purpose>(call.root & 63); }

std::string describe(const Call& call);
std::string describe_mismatch(Rank a, const Call& a_call, Rank b, const Call& b_call);
// For two nodes, each of whose ranks agree among themselves.
Complaint call_mismatch(const Layout& layout, NodeId a, const Call& a_call, NodeId b,
                        const Call& b_call);

// The choices that every node must make alike for one operation.
struct Plan {
  static constexpr uint16_t kNoStraggler = UINT16_MAX;
  // Nobody is expected last, but whoever lags may step out: see script/stepping_out.hpp.
  static constexpr uint16_t kAnyStraggler = UINT16_MAX - 1;
  static constexpr uint16_t kRadixOfPoster = 7;  // So many writes take as long as a hop.

  uint32_t piece_elements = 0;  // Zero if the result is small.
  uint16_t row_nodes = 2;       // The first dimension of the grid.
  uint8_t upper_radix = 2;      // The most that any other dimension may be.
  uint8_t butterfly = 0;        // Its slices, or 0 for the grid: see butterfly_schedule.hpp.
  // Of the tree that carries reports and small values.
  uint16_t tree_radix : 15 = 2;
  // One rank makes all of a node's sends, as over a card: see script/agreement_script.hpp.
  uint16_t has_poster : 1 = 0;
  // The node that is expected last, and finishes every sum: see grid_schedule.hpp.
  uint16_t straggler = kNoStraggler;

  bool operator==(const Plan&) const = default;
  bool steps_out() const { return straggler == kAnyStraggler; }
};

inline constexpr uint32_t kMaxPieces = 1024;

struct Operation {
  Call call;
  uint64_t first = 0;  // The part of the call's vector that this operation covers.
  uint32_t count = 0;
  Plan plan;
  uint64_t counts_hash = 0;  // Of an allgatherv's list, and on the wire only for that.

  // Every message is compared so, and the bytes take a few instructions where the fields take 30.
  bool operator==(const Operation& other) const {
    static_assert(std::has_unique_object_representations_v<Operation>);
    return std::memcmp(this, &other, sizeof other) == 0;
  }

  size_t element_bytes() const { return sum::element_bytes(call.reduction().type); }
  uint64_t bytes() const { return uint64_t{count} * element_bytes(); }
  ElementRange elements() const { return {first, count}; }
  // A bulk operation's result travels in pieces. Any other result is carried by the commit.
  bool is_bulk() const { return plan.piece_elements > 0; }
  bool is_butterfly() const { return plan.butterfly != 0; }
  uint32_t small_result_bytes() const { return is_bulk() ? 0 : bytes(); }

  uint32_t piece_count() const { return is_bulk() ? ceil_div(count, plan.piece_elements) : 1; }
  // Within the call's vector.
  ElementRange piece(uint32_t index) const {
    if (!is_bulk()) return elements();
    return ElementRange{first + uint64_t{index} * plan.piece_elements, plan.piece_elements} &
           elements();
  }
  // As `index < piece_count()`, without the division.
  bool has_piece(uint32_t index) const {
    return is_bulk() ? uint64_t{index} * plan.piece_elements < count : index == 0;
  }
  // The nodes that contribute to a piece, and those that need its result. Either may hold more
  // nodes than it must when ranks are not numbered node by node.
  NodeRange sources(uint32_t index, const Layout& layout) const;
  NodeRange sinks(uint32_t index, const Layout& layout) const;

  // For an operation that came off the wire: whether the methods above are safe to call.
  bool well_formed() const;
};

}  // namespace lc::protocol
