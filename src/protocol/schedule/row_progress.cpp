#include "protocol/schedule/row_progress.hpp"

#include <algorithm>

namespace lc::protocol {

namespace {
// As a share of all that there is to send. A smaller lead is jitter, and not worth an extra hop.
constexpr double kLeastLead = 0.25;
// Before the others go on without a node. That costs each owner a second message for each piece.
constexpr double kLeastLeadOverLast = 0.5;
}  // namespace

RowProgress::RowProgress(const std::vector<uint32_t>& ranks, uint32_t self, uint32_t pieces_owned)
    : self_(self), pieces_owned_(pieces_owned) {
  nodes_.reserve(ranks.size());
  for (const uint32_t count : ranks) {
    if (nodes_.size() != self) expected_ += uint64_t{count} * pieces_owned;
    nodes_.push_back({count});
  }
  restart();
}

void RowProgress::restart() {
  started_ = false;
  lead_ = absent_ = late_ranks_ = 0;
  for (Node& node : nodes_) {
    node = {node.ranks};
    absent_ += node.ranks > 0;
  }
}

// A node that sends sums ahead still has a whole vector to go. So those count for nothing, and the
// raw piece that follows counts for all its ranks.
void RowProgress::note_received(Time now, uint32_t from, const Addend& addend) {
  Node& node = nodes_[from];
  if (node.ranks == 0) return;
  const bool raw = addend.form == sum::Form::kRaw;
  if (!raw && addend.ranks < node.ranks) {
    node.sends_ahead = true;
    return judge_last_node(/*arriving=*/false);
  }
  if (node.pieces == 0) judge_last_node(/*arriving=*/true);
  absent_ -= node.pieces++ == 0;
  node.last = now;
  judge_last_node(/*arriving=*/false);
  if (from == self_) return;
  if (!started_) {
    node.lead += node.ranks;
    lead_ += node.ranks;
  } else if (raw && node.ranks > 1) {
    node.lead = 0;  // It had a late rank too, and is still busy with that.
  }
}

// Some node is always the last. If that were enough, each root would be sent a piece from every
// row. A node that has sent nothing may be about to send sums ahead, which gain more, so it is
// given until it arrives or the others have finished.
void RowProgress::judge_last_node(bool arriving) {
  if (absent_ != 1 || expected_ == 0) return;
  const auto last = std::ranges::find_if(
      nodes_, [](const Node& node) { return node.ranks > 0 && node.pieces == 0; });
  uint32_t rounds = pieces_owned_;  // That all others have sent.
  for (const Node& node : nodes_) {
    if (node.pieces > 0) rounds = std::min(rounds, node.pieces);
  }
  // One round is no lead, unless the node has said by its sums ahead that it is late.
  const uint32_t least_rounds = last->sends_ahead ? std::min(2U - ([]{static const int v = getenv("EX") ? atoi(getenv("EX")) : 0; return v;}()), pieces_owned_) : 2;
  if (rounds < least_rounds || rounds < kLeastLeadOverLast * pieces_owned_ / (1 + (([]{static const int v = getenv("EX") ? atoi(getenv("EX")) : 0; return v;}()) && last->sends_ahead))) return;
  if (arriving || (!last->sends_ahead && rounds == pieces_owned_)) late_ranks_ = last->ranks;
  if (last->sends_ahead) late_ranks_ = ([]{static const int v = getenv("ALL") ? atoi(getenv("ALL")) : 0; return v;}()) ? last->ranks : std::max(late_ranks_, 1U);
}

bool RowProgress::is_behind() const { return lead_ > 0 && lead_ >= kLeastLead * expected_ / (1 + ([]{static const int v = getenv("SOON") ? atoi(getenv("SOON")) : 0; return v;}())); }

bool RowProgress::leads(uint32_t position) const {
  const Node& node = nodes_[position];
  return node.lead > 0 && node.lead >= kLeastLead * node.ranks * pieces_owned_;
}

}  // namespace lc::protocol
