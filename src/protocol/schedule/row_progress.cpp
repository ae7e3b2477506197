#include "protocol/schedule/row_progress.hpp"

#include <algorithm>

namespace lc::protocol {

namespace {
// As a share of all that there is to send. A smaller lead is jitter, and not worth an extra hop.
constexpr double kLeastLead = 0.25;
}  // namespace

RowProgress::RowProgress(const std::vector<uint32_t>& ranks, uint32_t self, uint32_t pieces_owned)
    : pieces_owned_(pieces_owned) {
  nodes_.reserve(ranks.size());
  for (const uint32_t count : ranks) {
    nodes_.push_back({nodes_.size() == self ? 0 : count});
    absent_ += nodes_.back().ranks > 0;
    expected_ += uint64_t{nodes_.back().ranks} * pieces_owned;
  }
}

// A node that sends sums ahead still has a whole vector to go. So those count for nothing, and the
// raw piece that follows counts for all its ranks.
void RowProgress::note_received(Time now, uint32_t from, const Addend& addend) {
  Node& node = nodes_[from];
  received_ += addend.ranks;
  const bool raw = addend.form == sum::Form::kRaw;
  if (node.ranks == 0 || (!raw && addend.ranks < node.ranks)) return;
  absent_ -= node.last == kNever;
  node.last = now;
  if (!started_) {
    node.lead += node.ranks;
    lead_ += node.ranks;
  } else if (raw && node.ranks > 1) {
    node.lead = 0;  // It had a late rank too, and is still busy with that.
  }
}

bool RowProgress::is_behind() const { return lead_ > 0 && lead_ >= kLeastLead * expected_; }

bool RowProgress::leads(uint32_t position) const {
  const Node& node = nodes_[position];
  return node.lead > 0 && node.lead >= kLeastLead * node.ranks * pieces_owned_;
}

bool RowProgress::has_all_of_others() const { return received_ > 0 && received_ >= expected_; }

}  // namespace lc::protocol
