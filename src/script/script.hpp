#pragma once

// A *script* is one node's part in an operation, worked out before the call: a table of *rows*.
// Each row has one *outcome*. It says which earlier rows it needs, how many ranks the outcome must
// count, what it does, and which nodes get the outcome. A message that the node expects is a row
// too. README.md shows a whole script, and player.hpp plays them.
//
// A script depends only on the layout, the node and the operation's plan, so any node can build any
// other's. It never changes once it is built.

#include <bit>
#include <optional>

#include "base/cache.hpp"
#include "base/hash.hpp"
#include "base/inplace_vector.hpp"
#include "protocol/core/layout.hpp"
#include "protocol/core/urgency.hpp"

namespace lc::script {

using protocol::Urgency;
using RowId = uint32_t;
// A bit for each of Layout::witnesses.
using Votes = uint8_t;

// An agreement begins with the node's report.
inline constexpr RowId kReportRow = 0;

// An operation has one script of each topic at most.
enum class Topic : uint8_t {
  kPieces,     // Brings every node the pieces of a long result.
  kAgreement,  // Agrees that the operation has succeeded. A short result travels in its messages.
  kExchange,   // Brings one rank its blocks from other nodes: see exchange_script.hpp.
};

// Names an outcome within its operation. It stays the same when the outcome is passed on.
struct Label {
  NodeId origin = 0;  // The node that has made it.
  uint16_t piece = 0;
  uint8_t stage = 0;  // A builder numbers these as it likes.
  Topic topic = Topic::kPieces;

  auto operator<=>(const Label&) const = default;
};

enum class Action : uint8_t {
  // A message fills these three.
  kNotice,  // Which node of a row is out (stepping_out.hpp). It has no body.
  kTake,
  kKeep,  // It is the piece's result.

  // These four reduce the outcomes of all the rows that they need.
  kFold,    // And the local ranks' inputs. The outcome is exact, as is that of a sum.
  kReport,  // A fold, after which the node acknowledges the operation.
  kSum,
  kRound,  // Makes the piece's result. If it needs no row, it reads the local ranks' inputs.

  // These three have the outcome of the first row that they need, and only wait for the others.
  kPass,    // So that another player shares the sending.
  kVote,    // The node records the result, and votes.
  kCommit,  // The node commits, and its ranks may return.

  kDecide,  // Whether this node steps out. If it does, the outcome is its notice.
  kSignal,  // Only waits. Its outcome is empty, and counts no rank.
};

struct Send {
  NodeId to;
  Urgency urgency;
};

// That a node is out, or that it is not.
struct Premise {
  static constexpr uint16_t kNone = 0;  // It always holds.
  static constexpr uint16_t kAnyone = UINT16_MAX;

  RowId notice = 0;         // The row that tells. For this node, that is its kDecide.
  uint16_t member = kNone;  // The node's place in its row of nodes, from one.
  bool is_out = false;
};

// A row or a send is *in force* only if both premises hold.
struct Guard {
  Premise own;    // On whose behalf this node acts: its own, or as a stand-in.
  Premise other;  // About the node at the other end of a message.

  bool is_empty() const { return own.member == Premise::kNone && other.member == Premise::kNone; }
  bool waits_for(RowId notice) const {
    return (own.is_out && own.notice == notice) || (other.is_out && other.notice == notice);
  }
};

// Every row that is no message stands in one *queue*, in the order of the script. Each local rank
// looks after one, and all after the common one. That only spreads the work: anybody may play any.
using QueueId = uint16_t;
inline constexpr QueueId kCommonQueue = 0;
constexpr QueueId queue_of_rank(uint32_t local_index) { return local_index + 1; }

struct alignas(kCacheLineBytes) Row {
  Label label;
  Action action;
  Votes votes = 0;   // Which the node knows of once this row is done.
  uint8_t hops = 0;  // Of a commit: from this node's report to here, if no other node is later.
  QueueId queue = kCommonQueue;
  uint32_t ranks = 0;  // Whose inputs the outcome counts. Fewer if nodes are out.
  NodeId from = 0;     // Who usually sends it, if it is a message.
  // If more than one, it comes from whichever is out of so many nodes from `from` on.
  uint16_t senders = 1;
  InplaceVector<NodeId, 2> or_from;  // Who else may send a result, if a node is out.
  Guard guard;
  std::span<const RowId> needs;
  std::span<const RowId> followers;  // The rows that need this one.
  std::span<const Send> sends;
  std::span<const Guard> send_guards;  // One for each, or none at all.

  // Whether it is unused unless a node is out.
  bool is_spare() const {
    return action == Action::kNotice || guard.own.is_out || guard.other.is_out;
  }
  bool is_message() const { return action <= Action::kKeep; }
  bool reduces() const { return action >= Action::kFold && action <= Action::kRound; }
  bool forwards() const { return action >= Action::kPass && action <= Action::kCommit; }
  bool reads_inputs() const {
    return action == Action::kFold || action == Action::kReport ||
           (action == Action::kRound && needs.empty());
  }
  bool yields_result() const { return action == Action::kKeep || action == Action::kRound; }
};

// Made by a Writer. The last row needs all others, if only through further rows. So once that is
// done, no row in force is left and nobody writes the operation's memory any more.
class Script {
 public:
  Script(Script&&) = default;

  Topic topic() const { return rows_.back().label.topic; }
  std::span<const Row> rows() const { return rows_; }
  RowId last_row() const { return rows_.size() - 1; }
  // Whether the node is a witness, and this its agreement.
  bool votes() const { return votes_; }

  // Whether the last row needs so many that a player should look at it only when it is idle.
  bool has_long_end() const { return has_long_end_; }

  // There may be fewer than the node has ranks.
  size_t queue_count() const { return queues_.size(); }
  std::span<const RowId> queue(QueueId id) const { return queues_[id]; }
  // Those at its start that fold, and need no row.
  std::span<const RowId> first_folds(QueueId id) const { return queue(id).first(fold_counts_[id]); }

  // The first so many rows are notices, and the node's decision. None unless nodes may step out.
  size_t notice_count() const { return notice_count_; }
  // The notice from the node's own row, which may call on it to stand in.
  std::optional<RowId> summons() const { return summons_; }
  std::optional<RowId> decision() const {
    return summons_ ? std::optional<RowId>(notice_count_ - 1) : std::nullopt;
  }
  // The addends that show that the others of its row are in, by sender.
  std::span<const RowId> signs() const { return signs_; }

  // All that a player reads of it.
  void prefetch() const {
    const auto fetch = [](const auto& items) {
      lc::prefetch(items.data(), std::span(items).size_bytes());
    };
    fetch(rows_), fetch(links_), fetch(sends_), fetch(places_);
  }

  // The rows that messages fill, in the order of their labels.
  std::span<const RowId> messages() const { return messages_; }
  std::optional<RowId> find_message(Label label) const {
    const size_t mask = places_.size() - 1;
    for (size_t at = hash_of(label);; ++at) {
      const auto& [there, id] = places_[at & mask];
      if (id == kNoRow) return std::nullopt;
      if (there == label) return id;
    }
  }

 private:
  friend class Writer;
  static constexpr RowId kNoRow = UINT32_MAX;

  Script() = default;
  static size_t hash_of(Label label) { return mix(std::bit_cast<uint64_t>(label)); }

  std::vector<Row> rows_;
  std::vector<RowId> links_;  // The rows' spans point into these three.
  std::vector<Send> sends_;
  std::vector<Guard> send_guards_;
  std::vector<std::vector<RowId>> queues_;
  std::vector<uint32_t> fold_counts_;  // By queue.
  std::vector<RowId> messages_;
  // A hash table of those, at most half full, so that a search reads one cache line.
  std::vector<std::pair<Label, RowId>> places_;
  bool votes_ = false;
  bool has_long_end_ = false;
  size_t notice_count_ = 0;
  std::optional<RowId> summons_;
  std::vector<RowId> signs_;
};

}  // namespace lc::script
