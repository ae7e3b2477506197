#pragma once

// One node's record of what it has acknowledged, voted for and committed on one communicator. It
// lives in memory that the node's ranks share. Any of them may act on it, and any of them may be
// paused at any instruction, so it has no locks. The three fields that the agreement's safety rests
// on share one word, and change by compare-and-swap:
//
//   acked      every local rank has entered the operations up to here, and the node holds their
//              results, except the small ones, which come with the commit or the verdict;
//   voted      this node is a witness and knows that every node has acknowledged up to here;
//   frozen     a failure is suspected: neither number will ever move again.
//
// `committed` says that all witnesses have voted, and is what lets a rank return success.
//
// On a single node, a rank that has seen everyone's small input may decide that operation alone,
// without updating the ledger. This is Dekker's pattern. The rank writes its decision and then
// reads `closing`. Whoever freezes the ledger sets `closing` and then commits all decisions. So at
// least one of the two sees the other: either the frozen ledger includes the operation, or the rank
// defers to the ledger.
//
// All-zero bytes are a valid new ledger.

#include <algorithm>
#include <array>
#include <atomic>

#include "base/small_limits.hpp"
#include "base/types.hpp"
#include "protocol/core/link_health.hpp"
#include "protocol/core/mechanisms.hpp"
#include "protocol/core/observation.hpp"
#include "protocol/core/shape.hpp"

namespace lc::protocol {

// Results up to this size are always *small*: the commit message carries them.
inline constexpr uint32_t kSmallBytes = 256;
// Between nodes, a plan may treat results up to this size as small.
inline constexpr uint32_t kLongestSmallBytes = 4096;

// The window of operations in flight: no node acknowledges more than this many beyond its
// `committed`.
inline constexpr uint32_t kWindow = kSmallLimits ? 4 : 16;
// The small results in that window are limited too, each counted by window_share. So one verdict
// datagram can carry every result that a node may lack.
inline constexpr uint32_t kWindowResultBytes = 1088;
// So a window holds one long result at most, and a few scalars beside it.
inline constexpr uint32_t kLargestWindowShare = 1024;
constexpr uint32_t window_share(size_t result_bytes) {
  return std::min<size_t>(result_bytes, kLargestWindowShare);
}
constexpr uint32_t most_carried_bytes(uint32_t longest_result_bytes) {
  return kWindowResultBytes + longest_result_bytes - window_share(longest_result_bytes);
}
// A communicator's first operation. No rank can pass it until every process has made the
// communicator, so only its messages can come earlier. All others for an unknown one are too late.
inline constexpr Seq kFirstSeq = 1;
// On a node with more ranks than this, none decides alone.
inline constexpr uint32_t kMostRanksDecidingAlone = 128;

class Ledger {
 public:
  struct Promises {
    Seq acked;
    Seq voted;
    bool frozen;
  };

  Promises promises() const;
  bool frozen() const { return promises().frozen; }
  Seq committed() const { return committed_.load(); }

  // Whether `seq` is the next to be acknowledged, and its small result fits the window.
  bool may_acknowledge(Seq seq, size_t result_bytes) const;
  // Each moves its number up by one, to `seq`, and returns false instead if the node is frozen.
  // A single node's results need no verdict to carry them, and so take no room.
  [[nodiscard]] bool acknowledge(Seq seq, size_t result_bytes = 0);
  [[nodiscard]] bool vote(Seq seq);
  void freeze();

  // By a rank that has completed all before `seq`. Returns whether it may succeed.
  [[nodiscard]] bool decide_alone(uint32_t local_index, Seq seq) {
    decided_[local_index].seq.store(seq);
    return !closing_.load();
  }
  Seq last_decided_alone() const;
  // Catches up with a decision, unless frozen. Anybody may, at any time.
  void commit_through(Seq decided);

  // One writer at a time records every operation's small result (empty for the other operations)
  // before the vote or the commit. Readers may look at any of the last kWindow up to either.
  void record_result(Seq seq, ByteView result);
  ByteView result(Seq seq) const;
  // A straggler may know a small result before the commit, for ranks that complete locally.
  void record_early_result(Seq seq, ByteView result);
  std::optional<ByteView> early_result(Seq seq) const;
  // For prefetching.
  const void* result_place(Seq seq) const { return &results_[seq % results_.size()]; }
  // What is chosen at the commit of one operation applies a window later. No rank can enter that
  // one before the commit, so all plan it alike.
  void record_shapes(Seq committing, const Shapes& shapes, const Stragglers& stragglers) {
    store_if_changed(shapes_[committing % kWindow], shapes);
    store_if_changed(stragglers_[committing % kWindow], stragglers);
  }
  const Shapes& shapes_for(Seq seq) const { return shapes_[seq % kWindow]; }
  const Stragglers& stragglers_for(Seq seq) const { return stragglers_[seq % kWindow]; }
  // Where ranks play scripts, whoever commits records this first, for the node's Learner.
  void record_observation(Seq seq, const Observation& seen) { observations_[seq % kWindow] = seen; }
  const Observation& observation(Seq seq) const { return observations_[seq % kWindow]; }
  // The players' latest sample, for the node's next report.
  void note_round_trip(Duration time) { round_trip_.store(time, std::memory_order_relaxed); }
  Duration round_trip() const {
    const Duration time = round_trip_.load(std::memory_order_relaxed);
    return time > Duration(0) ? time : Observation::kUnknown;
  }

  // Moves its number up by one. A frozen node still honours commits.
  void commit(Seq seq);

  // A baseline commits without agreement, perhaps while it is still sending. It first records the
  // oldest such operation here, or zero for none.
  void set_oldest_sending(Seq seq) { oldest_sending_.store(seq); }
  // Of the operations up to `done`, which are committed: up to where their memory may be reused.
  Seq reusable(Seq done) const {
    const Seq sending = oldest_sending_.load();
    return sending == 0 || sending > done ? done : sending - 1;
  }

  // Some local rank wants its output of `seq` without waiting for the commit. Any rank may say so.
  void await_locally(Seq seq);
  bool awaited_locally(Seq seq) const { return awaited_locally_[seq % kWindow].load() == seq; }
  // Zero if this node's ranks have never used local completion.
  Seq last_awaited_locally() const;

  // Some local rank's own deadline for `seq` has passed. Any rank may say so.
  void declare_overdue(Seq seq) { overdue_.store(seq); }
  bool is_overdue(Seq seq) const { return overdue_.load() == seq; }

  // Operations before this one should not truncate their partial sums (refetch.hpp). Only speed
  // depends on it.
  void resume_truncation_at(Seq seq) { truncation_resumes_.store(seq, std::memory_order_relaxed); }
  Seq truncation_resumes() const { return truncation_resumes_.load(std::memory_order_relaxed); }

  // Only speed depends on these too, so even a reader of the ledger may count.
  Mechanisms& mechanisms() const { return mechanisms_; }
  LinkHealth& link_health() const { return link_health_; }

 private:
  // Every rank reads these lines for every call, and keeps them unless they are written.
  template <typename Value>
  static void store_if_changed(Value& place, const Value& value) {
    if (place != value) place = value;
  }

  struct alignas(kCacheLineBytes) Result {
    uint64_t bytes;
    std::array<std::byte, kSmallBytes> data;  // Unless it is too long.
  };

  struct alignas(2 * kCacheLineBytes) Decision {
    std::atomic<Seq> seq;
  };

  // In one line: a single node changes both at once, and then every rank reads both.
  alignas(kCacheLineBytes) std::atomic<uint64_t> promises_;
  std::atomic<Seq> committed_;
  std::atomic<Seq> oldest_sending_;
  std::atomic<Duration> round_trip_;
  std::array<std::atomic<uint16_t>, kWindow> shares_;  // Of those that are acknowledged.
  // Twice the window, so that a writer who has not yet noticed a freeze overwrites nothing needed.
  std::array<Result, 2 * kWindow> results_;
  std::array<Result, kWindow> early_results_;
  std::array<std::atomic<Seq>, kWindow> early_seqs_;  // Stored last.
  std::array<Shapes, kWindow> shapes_;
  alignas(kCacheLineBytes) std::array<std::atomic<Seq>, kWindow> awaited_locally_;
  std::array<Stragglers, kWindow> stragglers_;
  std::atomic<Seq> truncation_resumes_;
  std::atomic<Seq> overdue_;
  mutable Mechanisms mechanisms_;
  mutable LinkHealth link_health_;
  alignas(2 * kCacheLineBytes) std::atomic<bool> closing_;
  std::array<Decision, kMostRanksDecidingAlone> decided_;
  std::array<Observation, kWindow> observations_;
  // Apart, so that a program without such results never touches their pages.
  std::array<std::array<std::byte, kLongestSmallBytes>, 2 * kWindow> long_results_;
};

}  // namespace lc::protocol
