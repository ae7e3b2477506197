#include "engine/staging_order.hpp"

#include <utility>

#include "engine/rules.hpp"

namespace lc::engine {

namespace {
// Beyond these limits, looking at the other ranks costs as much as the copies that it saves.
constexpr uint64_t kLeastBytes = scaled(128 * kKiB);
constexpr uint32_t kLeastRounds = 2;
constexpr uint32_t kMostKeepers = 12;
}  // namespace

StagingOrder::StagingOrder(const protocol::Layout& layout, Rank rank, uint32_t ticket,
                           const protocol::Operation& operation, bool may_keep)
    : ticket_(ticket), piece_count_(operation.piece_count()), oldest_kept_(piece_count_) {
  const NodeId node = layout.node_of(rank);
  const uint32_t ranks = layout.ranks_on(node).size();
  const uint32_t index = layout.local_index(rank);
  // Where the driver is spared from sums, its core has the messages to handle instead.
  const uint32_t spared = layout.node_count() > 1 && spares_driver(ranks) ? 1 : 0;
  keepers_ = ranks - spared;
  const bool worthwhile = ranks > 1 && keepers_ <= kMostKeepers &&
                          piece_count_ >= kLeastRounds * keepers_ &&
                          operation.bytes() >= kLeastBytes;
  keeping_ = may_keep && worthwhile && index >= spared && !operation.call.gathers() &&
             operation.plan.straggler != node;
  if (keeping_) oldest_kept_ = index - spared;
}

StagingOrder::Step StagingOrder::next(OpView* view) {
  const bool keeps_next =
      passed_ < piece_count_ && passed_ >= oldest_kept_ && (passed_ - oldest_kept_) % keepers_ == 0;
  if (keeps_next) ++passed_;
  const bool at_end = passed_ == piece_count_;
  if (keeping_ && (keeps_next || at_end) && view != nullptr && view->all_agree())
    look_at_others(*view);

  const bool can_fold = keeping_ && view != nullptr && oldest_kept_ < passed_by_all_;
  if (oldest_kept_ >= passed_ || (keeping_ && !can_fold && !at_end)) return {passed_++};
  const uint32_t position = std::exchange(oldest_kept_, oldest_kept_ + keepers_);
  if (!can_fold) return {position};
  view->mechanisms().count(protocol::Mechanism::kDirectFolds);
  return {position, view->board().claim_direct(position)};
}

void StagingOrder::look_at_others(OpView& view) {
  uint32_t finished = 0;
  passed_by_all_ = piece_count_;
  for (uint32_t ticket = 0; ticket < view.local_ranks(); ++ticket) {
    if (ticket == ticket_) continue;
    finished += view.ready_pieces(ticket) == piece_count_;
    passed_by_all_ = std::min(passed_by_all_, view.passed_pieces(ticket));
  }
  const bool only_last_left = passed_ == piece_count_ && oldest_kept_ + keepers_ >= piece_count_;
  if (finished > view.local_ranks() - keepers_ && !only_last_left) keeping_ = false;
}

}  // namespace lc::engine
