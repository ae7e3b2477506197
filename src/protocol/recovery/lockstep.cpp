#include "protocol/recovery/lockstep.hpp"

#include <bit>

namespace lc::protocol::recovery {

namespace {

// A neighbour that stays paused must have room for the alarm.
constexpr uint32_t kMostUnanswered = 6;

// One for each binary digit of the longest distance round the ring.
uint32_t most_hops(const Membership& member) {
  return std::bit_width(member.layout->node_count() / 2);
}

}  // namespace

void Lockstep::find_neighbours(const Membership& member) {
  if (!neighbours_.empty()) return;
  const uint32_t count = member.layout->node_count();
  std::vector<Neighbour> found;
  for (uint32_t distance = 1; distance <= count / 2; distance *= 2) {
    for (const uint32_t offset : {distance, count - distance}) {
      const Rank rank = member.layout->ranks_on((member.node() + offset) % count).front();
      if (found.empty() || found.back().rank != rank) found.push_back({rank});
    }
  }
  neighbours_ = std::move(found);
}

void Lockstep::begin(const Membership& member, Time since, Time real_now) {
  if (since <= began_at_) return;
  find_neighbours(member);
  began_at_ = real_now;
  clear_at_step_ = steps_ + 2 * most_hops(member) + 1;
  goal_ = std::max(goal_, *clear_at_step_);
  announce();
}

void Lockstep::handle(const Membership& member, Rank from, const Step& step) {
  find_neighbours(member);
  const auto neighbour = std::ranges::find(neighbours_, from, &Neighbour::rank);
  if (neighbour == neighbours_.end()) return;
  neighbour->steps = std::max(neighbour->steps, step.steps);
  neighbour->needs_news |= step.wants_reply;
  neighbour->unanswered = 0;
  // One that is at its goal must pass a new one on. The others do so with their next step.
  if (steps_ == goal_ && step.goal > goal_) announce();
  goal_ = std::max(goal_, step.goal);
}

void Lockstep::announce() {
  for (Neighbour& neighbour : neighbours_) neighbour.needs_news = true;
}

Time Lockstep::advance(const Membership& member, const Timing& timing, Courier& courier, Time now) {
  if (neighbours_.empty() || member.ledger->frozen()) return kNever;
  const auto holds_up = [&](const Neighbour& each) {
    return steps_ < goal_ && each.steps < steps_;
  };
  if (steps_ < goal_ && std::ranges::none_of(neighbours_, holds_up)) {
    ++steps_;
    announce();
  }
  if (clear_at_step_ == steps_) {
    member.board().inquiries().all_clear_at = began_at_;
    member.board().inquiries().busy_until = Time(0);
    clear_at_step_.reset();
  }
  for (Neighbour& each : neighbours_) {
    const bool asks = holds_up(each) && now - each.sent_at >= timing.first_retry;
    if (!asks && !each.needs_news) continue;
    if (each.unanswered >= kMostUnanswered && now - each.sent_at < timing.quarantine) continue;
    courier.send(member.members[each.rank], member.id,
                 encode(Step{member.id, steps_, goal_, asks}));
    each.needs_news = false;
    ++each.unanswered;
    each.sent_at = now;
  }
  if (steps_ == goal_) return kNever;
  return std::ranges::any_of(neighbours_, holds_up) ? now + timing.first_retry : now;
}

}  // namespace lc::protocol::recovery
