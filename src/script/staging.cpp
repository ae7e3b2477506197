#include "base/xp.hpp"
#include "script/staging.hpp"

namespace lc::script {

using Kind = Staging::Step::Kind;

Staging::Step Staging::next(Presums* presums, Time now) {
  if (presums != nullptr && presums->find_groups(now)) {
    if (const std::optional<uint32_t> group = presums->own_group())
      return next_as_member(*presums, *group, now);
  }
  if (XP(hold, 0) && has_ring_ && !(presums != nullptr && presums->find_groups(now)) && now - own_.entered < Duration(XP(hold, 0) * 1000)) return {Kind::kWait};
  const uint32_t position = own_.passed.load();
  return {position < pieces_ ? Kind::kStage : Kind::kEnd, position};
}

Staging::Step Staging::next_as_member(Presums& presums, uint32_t group, Time now) {
  if (XP(keep, 1) != 1 && !(has_ring_ && presums.ring_depth(group) > 0) && own_.ring_from.load() == Giver::kNone) {
    if (XP(keep, 1) == 0 || presums.one_is_through(group)) {
      if (own_.kept_from.load() < own_.passed.load()) {
        if (const Step step = next_kept(presums, group); step.kind != Kind::kEnd && step.position < own_.passed.load()) return step;
      }
      own_.kept_from = Giver::kNone;
      const uint32_t position = own_.passed.load();
      return {position < pieces_ ? Kind::kStage : Kind::kEnd, position};
    }
  }
  if (own_.kept_from.load() == Giver::kNone) {
    own_.kept_from = own_.passed.load();
    has_ring_ = has_ring_ && presums.ring_depth(group) > 0;
    if (has_ring_) own_.ring_from = own_.passed.load();
  }
  if (waiting_since_ != kNever) patience_ -= now - std::exchange(waiting_since_, kNever);

  if (const auto presum = presums.claim_own(true)) return {Kind::kPresum, presum->position};
  if (own_.passed.load() < pieces_ && presums.is_own(own_.passed.load())) ++own_.passed;
  return own_.passed.load() < pieces_ ? next_to_pass(presums, group, now)
                                      : next_kept(presums, group);
}

Staging::Step Staging::next_to_pass(const Presums& presums, uint32_t group, Time now) {
  const uint32_t position = own_.passed.load();
  if (!has_ring_) return {Kind::kStage, position};
  const uint32_t depth = presums.ring_depth(group);
  if (position < own_.ring_from.load() + depth || presums.is_done({group, position - depth}))
    return {Kind::kStageInRing, position, position % depth};
  if (patience_ > Duration::zero()) {
    waiting_since_ = now;
    return {Kind::kWait};
  }
  own_.ring_end = position;
  has_ring_ = false;
  return {Kind::kStage, position};
}

// Others cannot claim a kept piece, so those before the first that is free are done.
Staging::Step Staging::next_kept(Presums& presums, uint32_t group) {
  const std::optional<Presums::Presum> first_free = presums.next_own();
  uint32_t position = first_free ? first_free->position : pieces_;
  while (position < std::min(pieces_, own_.kept_from.load()))
    position += presums.members(group).size();
  return {position < pieces_ ? Kind::kStage : Kind::kEnd, position};
}

void Staging::publish(const Step& step) {
  LC_CHECK(step.kind == Kind::kStage || step.kind == Kind::kStageInRing);
  (step.position < own_.passed.load() ? own_.kept_from : own_.passed) = step.position + 1;
}

}  // namespace lc::script
