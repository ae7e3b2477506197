#include "protocol/recovery/lockstep.hpp"

#include <bit>

namespace lc::protocol::recovery {

namespace {

// For each rank of a neighbour. One that stays paused must have room for the alarm.
constexpr uint32_t kMostUnanswered = 6;

// One for each binary digit of the longest distance round the ring.
uint32_t most_hops(const Membership& member) {
  return std::bit_width(member.layout->node_count() / 2);
}

// Returns whether it has risen.
template <typename T>
bool lift(std::atomic<T>& shared, T value) {
  T seen = shared.load();
  while (seen < value && !shared.compare_exchange_weak(seen, value)) {
  }
  return seen < value;
}

}  // namespace

void Lockstep::find_neighbours(const Membership& member) {
  if (!nodes_.empty()) return;
  const uint32_t count = member.layout->node_count();
  std::vector<NodeId> found;
  for (uint32_t distance = 1; distance <= count / 2; distance *= 2) {
    for (const uint32_t offset : {distance, count - distance}) {
      const NodeId node = (member.node() + offset) % count;
      if (found.empty() || found.back() != node) found.push_back(node);
    }
  }
  nodes_ = std::move(found);
}

void Lockstep::begin(const Membership& member, Time since, Time real_now) {
  if (since <= began_at_) return;
  find_neighbours(member);
  RecoveryBoard::Steps& steps = member.board().steps();
  acting_ = true;
  began_at_ = real_now;
  clear_at_step_ = steps.taken + 2 * most_hops(member) + 1;
  lift(steps.goal, *clear_at_step_);
  announce(member);
}

void Lockstep::handle(const Membership& member, Rank from, const Step& step) {
  find_neighbours(member);
  const auto node = std::ranges::find(nodes_, member.layout->node_of(from));
  if (node == nodes_.end()) return;
  acting_ = true;
  Neighbour& neighbour = neighbours(member)[node - nodes_.begin()];
  lift(neighbour.steps, step.steps);
  neighbour.contact = member.layout->local_index(from);
  neighbour.unanswered = 0;
  if (step.wants_reply) neighbour.needs_news = true;
  // One that is at its goal must pass a new one on. The others do so with their next step.
  RecoveryBoard::Steps& steps = member.board().steps();
  const bool at_goal = steps.taken >= steps.goal;
  if (lift(steps.goal, step.goal) && at_goal) announce(member);
}

void Lockstep::announce(const Membership& member) const {
  for (Neighbour& neighbour : neighbours(member)) neighbour.needs_news = true;
}

// The freeze is read last, so that the step shows it to have come after the neighbours' steps.
void Lockstep::try_step(const Membership& member) const {
  RecoveryBoard::Steps& steps = member.board().steps();
  uint64_t taken = steps.taken;
  const auto is_behind = [&](const Neighbour& each) { return each.steps < taken; };
  if (taken >= steps.goal || std::ranges::any_of(neighbours(member), is_behind)) return;
  if (!member.ledger->frozen() && steps.taken.compare_exchange_strong(taken, taken + 1))
    announce(member);
}

std::optional<Duration> Lockstep::advance(const Membership& member, const Timing& timing,
                                          Courier& courier, Time real_now) {
  if (!acting_ || member.ledger->frozen()) return std::nullopt;
  try_step(member);
  const uint64_t taken = member.board().steps().taken;
  const uint64_t goal = member.board().steps().goal;
  if (clear_at_step_ && taken >= *clear_at_step_) {
    lift(member.board().inquiries().all_clear_at, began_at_);
    member.board().inquiries().busy_until = Time(0);
    clear_at_step_.reset();
  }
  bool held_up = false;
  for (size_t i = 0; i < nodes_.size(); ++i) {
    Neighbour& each = neighbours(member)[i];
    const std::span<const Rank> ranks = member.layout->ranks_on(nodes_[i]);
    const bool holds_up = taken < goal && each.steps < taken;
    held_up |= holds_up;
    const Duration waited = real_now - each.sent_at.load();
    const bool asks = holds_up && waited >= timing.first_retry;
    if (!asks && !each.needs_news) continue;
    if (each.unanswered >= kMostUnanswered * ranks.size() && waited < timing.quarantine) continue;
    if (asks && each.unanswered > 0) ++each.contact;
    courier.send(member.members[ranks[each.contact % ranks.size()]], member.id,
                 encode(Step{member.id, taken, goal, asks}));
    each.needs_news = false;
    ++each.unanswered;
    each.sent_at = real_now;
  }
  acting_ = taken < goal;
  if (!acting_) return std::nullopt;
  return held_up ? timing.first_retry : Duration(0);
}

}  // namespace lc::protocol::recovery
