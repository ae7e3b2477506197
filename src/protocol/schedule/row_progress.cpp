#include "protocol/schedule/row_progress.hpp"

#include <algorithm>

#include "protocol/schedule/delegation.hpp"

namespace lc::protocol {

RowProgress::RowProgress(const std::vector<uint32_t>& ranks, uint32_t self, uint32_t pieces_owned)
    : self_(self), pieces_owned_(pieces_owned) {
  nodes_.reserve(ranks.size());
  for (const uint32_t count : ranks) {
    others_ += nodes_.size() == self ? 0 : count;
    nodes_.push_back({count});
  }
}

// A node that sends sums ahead still has a whole vector to go. So those count for nothing, and the
// raw piece that follows counts for all its ranks.
void RowProgress::note_received(uint32_t from, const Addend& addend, bool contributing) {
  Node& node = nodes_[from];
  const bool raw = addend.form == sum::Form::kRaw;
  const uint32_t ranks = raw ? node.ranks : addend.ranks < node.ranks ? 0 : addend.ranks;
  // A node that sends a raw input had a late rank, so it has no lead and cannot be a delegate.
  if (raw && node.ranks > 1 && contributing) node.lead = 0;
  node.received += ranks;
  received_ += ranks;
  really_received_ += addend.ranks;
}

double RowProgress::share_of(uint64_t ranks) const {
  return std::min(1.0, received_ / std::max(1.0, 1.0 * ranks * pieces_owned_));
}

// The weighted counts fall short if a stand-in has mixed sums that went ahead with others.
bool RowProgress::has_all_of(uint64_t ranks) const {
  return really_received_ > 0 && really_received_ >= ranks * pieces_owned_;
}

bool RowProgress::others_have_arrived() const {
  return std::ranges::all_of(nodes_, [&](const Node& node) {
    return node.received > 0 || node.ranks == 0 || &node == &nodes_[self_];
  });
}

std::optional<double> RowProgress::lead_to_tell(uint32_t late) {
  const uint64_t ranks = others_ - nodes_[late].ranks;
  const double lead = has_all_of(ranks) ? 1 : share_of(ranks);
  double& told = nodes_[late].told_lead;
  if (told == 1 || lead < std::min(1.0, told + Delegation::kLeastLead)) return std::nullopt;
  return told = lead;
}

void RowProgress::note_lead(uint32_t from, double lead) {
  nodes_[from].lead = std::max(nodes_[from].lead, lead);
}

double RowProgress::unseen(uint32_t position) const {
  const Node& node = nodes_[position];
  return position == self_ ? 0 : std::max(0.0, 1.0 * pieces_owned_ * node.ranks - node.received);
}

// A stand-in has brought other nodes' parts with its own, so not all that is unseen is still to
// come.
void RowProgress::judge_lead(uint32_t of) {
  const double expected = 1.0 * pieces_owned_ * nodes_[of].ranks;
  if (of == self_ || expected == 0) return;
  double all_unseen = 0;
  for (uint32_t position = 0; position < nodes_.size(); ++position) all_unseen += unseen(position);
  const double to_come = has_all_of_others() ? 0 : 1.0 * others_ * pieces_owned_ - received_;
  const double share = std::max(0.0, to_come) / std::max(1.0, all_unseen);
  note_lead(of, 1 - share * unseen(of) / expected);
}

std::vector<double> RowProgress::leads() const {
  std::vector<double> leads;
  leads.reserve(nodes_.size());
  for (const Node& node : nodes_) leads.push_back(node.lead);
  return leads;
}

}  // namespace lc::protocol
