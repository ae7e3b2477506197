#include "engine/op_view.hpp"

#include <bit>

#include "engine/rules.hpp"
#include "protocol/schedule/refetch.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::engine {

using protocol::Fold;
using protocol::Mechanism;

bool is_scheduled(const protocol::Layout& layout, protocol::Algorithm algorithm,
                  const protocol::Operation& operation) {
  return layout.node_count() == 1 ? operation.is_bulk()
                                  : protocol::is_scheduled(algorithm, operation);
}

bool passes_through(const protocol::Layout& layout, NodeId node, protocol::Algorithm algorithm,
                    const protocol::Operation& operation) {
  return layout.ranks_on(node).size() == 1 && layout.node_count() > 1 &&
         is_scheduled(layout, algorithm, operation) && !operation.call.gathers();
}

// Enough for a truncated sum.
uint64_t domain_sum_bytes(const protocol::Operation& operation, uint32_t local_ranks) {
  if (!may_have_domains(local_ranks) || operation.bytes() < scaled(kMiB) ||
      operation.call.gathers())
    return 0;
  return round_up(operation.piece(0).count * (operation.element_bytes() + 4), kCacheLineBytes);
}

OpView::OpView(const protocol::Layout& layout, NodeId node, protocol::Algorithm algorithm,
               protocol::Mechanisms& mechanisms, Seq seq, const protocol::Operation& operation,
               protocol::FoldBoard board)
    : layout_(layout),
      node_(node),
      mechanisms_(mechanisms),
      seq_(seq),
      operation_(operation),
      piece_count_(operation.piece_count()),
      local_ranks_(layout.ranks_on(node).size()),
      scheduled_(is_scheduled(layout, algorithm, operation)),
      passes_through_(engine::passes_through(layout, node, algorithm, operation)),
      folds_early_(follows_arrivals(algorithm) && operation.count > 0 &&
                   !operation.call.gathers() && mechanisms.allows(Mechanism::kEarlyFolds)),
      can_refetch_(scheduled_ && layout.node_count() > 1 && can_refetch(algorithm, operation) &&
                   mechanisms.try_use(Mechanism::kTruncation)),
      order_(operation, layout.node_count(), node, algorithm),
      board_(board) {}

sum::Truncation OpView::truncation(const protocol::Ledger& ledger) const {
  if (!can_refetch_) return sum::Truncation::kNever;
  return seq_ < ledger.truncation_resumes() ? sum::Truncation::kAccepted : sum::Truncation::kWanted;
}

uint32_t OpView::ready_in_all() const {
  uint32_t ready = piece_count_;
  for (uint32_t ticket = 0; ticket < local_ranks_; ++ticket)
    ready = std::min(ready, ready_pieces(ticket));
  return ready;
}

// Every waiting rank asks all the time. So it reads all entries only once the rank that it has last
// had to wait for has moved.
std::optional<Fold> OpView::claim_final() {
  if (ready_pieces_ < piece_count_) {
    if (!all_agree() || passes_through_) return std::nullopt;
    skips_ahead_ = last_passes_through();
    for (uint32_t asked = 0; asked < local_ranks_ && ready_pieces(laggard_) > ready_pieces_;
         ++asked)
      laggard_ = (laggard_ == 0 ? local_ranks_ : laggard_) - 1;
    if (ready_pieces(laggard_) > ready_pieces_) ready_pieces_ = ready_in_all();
  }
  return board_.claim_final(ready_pieces_, skips_ahead_);
}

std::optional<Fold> OpView::claim_early(Time now, Duration fold_delay) {
  if (domain_board_) {
    if (const auto sum = domain_board_->claim_neglected(now, domain_patience(fold_delay)))
      return sum;
  }
  if (!folds_early_) return std::nullopt;
  while (ready_inputs_ < local_ranks_ && ready_inputs_ < count_entries() &&
         ready_pieces(ready_inputs_) == piece_count_) {
    ++ready_inputs_;
    ready_since_ = ready_inputs_ < local_ranks_ ? now : kNever;
    early_scan_ = 0;
  }
  if (now < early_due(fold_delay)) return std::nullopt;
  const std::optional<Fold> fold = board_.claim_early(ready_inputs_, early_scan_);
  if (fold) {
    mechanisms_.count(Mechanism::kEarlyFolds);
  } else if (early_scan_ >= piece_count_) {
    ready_since_ = kNever;
  }
  return fold;
}

Time OpView::neglect_due(Duration fold_delay) const {
  return domain_board_ ? domain_board_->neglected_at(domain_patience(fold_delay)) : kNever;
}

bool OpView::divide(const Fold& fold) {
  if (!domain_board_ || too_wide_to_divide_ || fold.divided || fold.direct ||
      !is_source(order_.piece_at(fold.position)))
    return false;
  uint32_t domains = 0;
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket)
    domains |= 1U << domain_of(ticket);
  const uint32_t count = std::popcount(domains);
  if (count < 2 || fold.inputs - fold.before.inputs < count * kLeastDomainRanks / 2) return false;
  return mechanisms_.try_use(Mechanism::kDomainFolds) && domain_board_->open(fold, domains);
}

std::optional<Fold> OpView::publish(const Fold& fold, uint32_t bytes) {
  too_wide_to_divide_ |= fold.is_domain_sum() && bytes == 0;
  if (fold.is_domain_sum()) return domain_board_->finish(fold, bytes);
  if (fold.divided) domain_board_->close(fold);
  return board_.publish(fold, bytes);
}

void OpView::reconsider(const Fold& fold, Time now) {
  if (fold.inputs >= ready_inputs_ || ready_inputs_ == local_ranks_) return;
  early_scan_ = std::min(early_scan_, fold.position);
  ready_since_ = std::min(ready_since_, now);
}

}  // namespace lc::engine
