#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "base/ref_pool.hpp"
#include "protocol/core/observation.hpp"
#include "protocol/core/operation.hpp"

namespace lc::protocol {

// A buffer of vector data. The protocol passes it by reference and never reads it: only the runtime
// or the simulator knows where the bytes are. Raw doubles that are shorter than their piece are
// packed (sum/packing.hpp).
struct Block : Counted {
  Block(uint64_t size = 0) : bytes(size) {}  // NOLINT(*-explicit-*)

  uint64_t bytes;
};
using Payload = Ref<const Block>;

// ---- Bulk operations: see grid_schedule.hpp ----

// The sender declines its share in these allreduces, which are numbered as in relief.hpp.
struct Lease {
  uint64_t first;
  uint64_t end;

  bool covers(uint64_t number) const { return first <= number && number < end; }
};
// The payload is one piece of the inputs of `ranks` ranks. They are in no other contribution.
struct Contribution {
  uint32_t piece;
  uint32_t ranks;
  // So many more ranks will join at the root, and the levels in between do not wait for them.
  uint32_t direct_ranks;
  uint32_t raw;  // Whether the payload is one rank's own input, rather than a partial.
};
// The payload is a finished piece.
struct Result {
  // What the receiver is to do besides keeping it.
  enum class Duty : uint32_t {
    kNone,
    kOwner,       // Distribute it, or find a substitute who will.
    kSubstitute,  // Distribute it in the sender's stead.
    kRow,
  };

  uint32_t piece;
  Duty duty = Duty::kNone;
};
// What a node says on the way to becoming the straggler, and what it is told: see candidacy.hpp.
struct Standing {
  enum class Word : uint32_t { kAsk, kArrived, kWithdraw, kClaim };

  Word word;
  // In an answer, the asker has been sent nothing for any piece from this one on. In a claim, it
  // declines those.
  uint32_t pieces = 0;
};
// Goes beside an owner's last result: see pace.hpp.
struct Timing {
  Duration held;  // Since the receiver's last contribution came.
};
// The sender has been slow in this operation: see relief.hpp.
struct Warning {
  Duration turnaround;
  Duration queue_delay;  // The mean, in front of its link.
};

// ---- Pieces whose rounding is in doubt: see refetch.hpp ----

struct Refetch {
  uint32_t piece;
};
// The answer. Its payload is as in a Contribution, but never truncated.
struct Refetched {
  uint32_t piece;
  uint32_t ranks;
  uint32_t raw;
};

// ---- Halo exchanges: see halo_exchange.hpp ----

// The `ordinal`-th block that rank `from` sends to rank `to`.
struct HaloBlock {
  Rank from;
  Rank to;
  uint32_t ordinal;

  auto operator<=>(const HaloBlock&) const = default;
};
// The value lists the blocks that the payload, if any, has. Each begins on a cache line, and the
// last takes all the rest, so that it may be of any length.
struct Halo {
  static constexpr uint32_t kMostBlocks = 8;

  struct Entry {
    HaloBlock block;
    uint32_t bytes;
  };
};
// Sent when a halo exchange stalls: the sender still lacks this block.
struct HaloWanted {
  uint64_t bytes;
  HaloBlock block;
  uint32_t padding;
};

// ---- Small values and the commit: see agreement.hpp ----

enum class ReportRoute : uint64_t {
  kToParent,   // For the sender's subtree.
  kToChild,    // For all of the tree but the receiver's subtree.
  kToWitness,  // For all of the tree.
};
// Nodes with `ranks` ranks in all have acknowledged, and the value is their partial.
struct Report {
  NodeId root;  // Of their tree.
  uint32_t ranks;
  ReportRoute route;
};
// The value of a commit, and of the first witness's vote, is the small result.
struct Vote {};
struct Commit {};

// The value is the partial of so many ranks: see straggler_sum.hpp.
struct ForStraggler {
  uint32_t ranks;
};

// ---- Operations that take too long ----

// Sent when an operation stalls, so that the receiver can check that both made the same call.
struct Probe {};

// See absence_query.hpp. The value of an Absent is a list of ranks.
struct Overdue {
  uint32_t round;
};
struct Absent {
  uint32_t round;
};

// What few messages have is kept apart, so that the many that are about pieces stay small.
// Messages that say the same to several nodes share one.
struct Annex : Counted {
  void clear() { value.clear(); }

  Bytes value;
  Observation seen;  // Only with a Report, a Vote or a Commit.
};

struct MergedMessages;

struct Message {
  using Topic =
      std::variant<Lease, Contribution, Result, Halo, HaloWanted, Report, Vote, Commit, Probe,
                   Overdue, Absent, ForStraggler, Refetch, Refetched, Timing, Warning, Standing>;

  ByteView value() const { return annex ? ByteView(annex->value) : ByteView(); }
  const Observation& seen() const;
  // Further messages for the same node, each without a payload or any of these.
  std::span<const Message> merged() const;

  Seq seq = 0;
  // The sender's version. A receiver whose ranks made a different call sees the mismatch here, and
  // never uses the message.
  Operation operation;
  Topic topic;
  Payload payload;
  Ref<const Annex> annex;
  Ref<MergedMessages> more;
};

struct MergedMessages : Counted {
  void clear() { messages.clear(); }

  std::vector<Message> messages;
};

inline std::span<const Message> Message::merged() const {
  return more ? std::span<const Message>(more->messages) : std::span<const Message>();
}

// Makes the parts of messages from those of earlier ones. For one thread at a time.
class MessageParts {
 public:
  Ref<Annex> annex(ByteView value);
  Ref<Annex> annex(ByteView value, const Observation& seen);
  // `first` must not have been copied since it was last added to.
  Message& add_merged(Message& first);
  // As Operation::well_formed, but quick for a run of messages about one.
  bool is_well_formed(const Operation& operation);

 private:
  Operation last_well_formed_;
  RefPool<Annex> annexes_;
  RefPool<MergedMessages> lists_;
};

// Whether `next` may be added to `first.merged()`.
bool may_merge(const Message& first, const Message& next);

// Appends everything but the payload.
void encode(const Message& message, Bytes& out);
// Overwrites everything but the payload. Returns whether the bytes are well formed.
[[nodiscard]] bool decode(ByteView bytes, Message& message, MessageParts& parts);

// If the message is about a piece: whether its operation has that one, and the payload can be it.
bool fits_its_piece(const Message& message, uint32_t rank_count);
// If the message is about a piece of a vector of doubles, the size of that piece.
std::optional<uint64_t> bytes_of_doubles(const Message& message);
std::string_view topic_name(const Message& message);

}  // namespace lc::protocol
