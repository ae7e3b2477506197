#pragma once

// How a node's threads share its work and its cores. The runtime obeys these rules, and the
// simulator plays them.

#include <algorithm>
#include <array>

#include "protocol/core/ledger.hpp"
#include "protocol/plan/planner.hpp"

namespace lc::engine {

// What a waiting rank does for its node, once it has nothing of its own to finish or post.
enum class WorkKind : uint8_t {
  kOnwardTake,
  kTask,
  kFinalFold,
  kStayingTake,
  kCopyResult,
  kEarlyFold
};
// In order of how soon somebody needs the work.
inline constexpr std::array kWorkOrder{WorkKind::kOnwardTake, WorkKind::kTask,
                                       WorkKind::kFinalFold,  WorkKind::kStayingTake,
                                       WorkKind::kCopyResult, WorkKind::kEarlyFold};

// The local index of the rank in whose process an engine runs.
constexpr uint32_t host_of(uint32_t number, uint32_t local_ranks) { return number % local_ranks; }

// Whether pieces pass through an engine, by whether an allreduce in flight is divided. The rank of
// a stripe's engine drives it only then, and that of the main engine is then not spared.
constexpr bool carries_pieces(uint32_t number, bool divided) { return (number > 0) == divided; }

// Whether a rank drives its engine while it waits. That saves two switches between threads
// for each message. But with a long vector in flight, a thread on a spare core does more good.
constexpr bool rank_drives(bool core_for_each_rank, bool spare_cores, uint64_t bytes_in_flight) {
  return core_for_each_rank && (!spare_cores || bytes_in_flight < scaled(512 * kKiB));
}

// Whether the waiting rank that drives the engine leaves the sums to the other ranks. A sum would
// keep it from the link, which costs more than losing one core among several. It still copies its
// own result. Among many, so does the driver of an engine without pieces: it has many halos then.
constexpr bool spares_driver(uint32_t awake_ranks, bool carries_pieces = true) {
  return awake_ranks >= (carries_pieces ? 5 : 24);
}
// What it does all the same, after a turn with nothing to do. These are short, and a rank that is
// free has claimed them by then.
constexpr bool suits_idle_driver(WorkKind kind) {
  return kind == WorkKind::kOnwardTake || kind == WorkKind::kStayingTake ||
         kind == WorkKind::kCopyResult;
}

// Whether the node's ranks can read the engine's slots. On shared cores, a hand-off would wait for
// a time slice.
constexpr bool shares_slots(bool core_for_each_rank, uint32_t local_ranks) {
  return core_for_each_rank && local_ranks > 1;
}
// Whether the engine then leaves a body that has landed to the waiting ranks. The one that drives
// it would gain nothing by a hand-off to itself.
constexpr bool ranks_take(uint32_t awake_ranks, bool driven) {
  return awake_ranks > (driven ? 1 : 0);
}
// Whether it wakes those that sleep, for the bodies that will follow. They count as asleep until
// they run, so it does not do that again at once.
constexpr bool wakes_takers(uint32_t local_ranks, Duration since_last_time) {
  return local_ranks > 1 && since_last_time > std::chrono::milliseconds(1);
}

// Whether ranks that have fallen asleep over a late one are woken by the first piece of a result.
// Otherwise they would copy all of it after the commit, and lend no core meanwhile.
inline bool wakes_to_copy(const protocol::Operation& operation, bool core_for_each_rank) {
  return core_for_each_rank && !operation.call.shared_result &&
         operation.bytes() >= scaled(256 * kKiB);
}

// Over TCP, whether waiting ranks lend their cores to the engine (runtime/io_thread.hpp). It gains
// nothing on a very slow link, and a tunnel needs those cores itself. Two nodes have only one peer
// each, and so less to do side by side.
constexpr bool lends_cores(bool core_for_each_rank, bool fast_link, uint32_t nodes,
                           uint64_t bytes_in_flight) {
  return core_for_each_rank && fast_link && nodes > 1 &&
         bytes_in_flight >= scaled((nodes == 2 ? 512 : 256) * kKiB);
}
// Cores that may work at the link, the driver's included. More would queue for the engine's lock.
inline constexpr uint32_t kMostCoresAtLink = 8;
// Enough for each of those cores to find a connection that no other is using.
constexpr uint32_t connections_to_each_peer(uint32_t local_ranks, uint32_t nodes) {
  return ceil_div(std::min(local_ranks, kMostCoresAtLink), nodes - 1);
}

// A baseline's operation can end while its node still has payloads to send. A rank that then goes
// off to compute hands the engine back at once, or other nodes would wait out the lease.
inline bool sends_after_commit(const protocol::Ledger& ledger) {
  const Seq committed = ledger.committed();
  return ledger.reusable(committed) < committed;
}
// A rank hands the engine back before a long copy of its result, if the node has more to do.
inline bool hands_back_to_copy(uint64_t bytes, const protocol::Ledger& ledger, Seq seq) {
  return bytes >= scaled(256 * kKiB) && (seq > ledger.committed() || sends_after_commit(ledger));
}
// It does when a wait returns while more of a vector is open: the program has other work first.
constexpr bool hands_back_to_return(uint64_t bytes_in_flight) {
  return bytes_in_flight >= scaled(128 * kKiB);
}
// It also does before staging a long input, whose first pieces are folded long before that ends.
constexpr bool hands_back_to_stage(uint64_t bytes) { return bytes > scaled(kMiB); }
// Nothing wakes the engine when a socket's link has room again, so it looks this often.
inline constexpr Duration kLinkCheckPeriod = std::chrono::microseconds(100);

// How long a thread with nothing to do polls before it sleeps. On a core of its own it polls for
// so long that waking, at tens of microseconds, adds little. On a shared core it polls for about as
// long as sleeping and waking cost, so that spinning never wastes more than sleeping would.
constexpr Duration spin_time(bool has_own_core) {
  return has_own_core ? Duration(std::chrono::milliseconds(3)) : std::chrono::microseconds(50);
}

// Whether ranks that share the cores of a single node poll for as long as if each had its own,
// yielding at every look. A few that wait for a short value would all sleep, and waking an idle
// core costs more than their turns do. With more ranks or more work, the turns are in the way.
constexpr bool takes_turns(int ranks_to_a_core, uint64_t bytes_in_flight) {
  return ranks_to_a_core <= 4 && bytes_in_flight < 64 * kKiB;
}

// A user-space tunnel, such as a VPN's daemon, needs cores for its packets. A waiting rank then has
// a core to itself only if some are spare.
constexpr bool rank_has_own_core(bool core_for_each_rank, bool spare_cores, bool tunnelled) {
  return core_for_each_rank && (spare_cores || !tunnelled);
}

// How long no input must have come before an early fold, since ranks that come together need just
// one pass. Ranks that share cores come one after another, with nobody late.
constexpr Duration early_fold_delay(uint32_t local_ranks, uint32_t cores) {
  return local_ranks > cores ? Duration(std::chrono::milliseconds(1))
                             : std::chrono::microseconds(10);
}

// Whether a rank with `bytes_in_flight` may post an operation of `bytes` of a call's vector. Two
// operations keep a pipeline full. A longer vector may have more, so that the early ranks can get
// further ahead, as long as all its copies stay within three times its own size. The small values
// that come with a vector should not push it out of the window.
constexpr bool fits_window(uint64_t bytes_in_flight, uint64_t bytes, uint64_t vector_bytes,
                           uint64_t most_bytes = UINT64_MAX) {
  const uint64_t window_bytes =
      std::min(std::max(2 * protocol::kOperationBytes, vector_bytes / 2), most_bytes);
  return bytes <= protocol::kSmallBytes ||
         bytes_in_flight + bytes <= window_bytes + protocol::kWindow * protocol::kSmallBytes;
}

}  // namespace lc::engine
