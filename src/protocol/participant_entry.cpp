// How a participant's operations begin, mostly with what an earlier one has left.

#include <utility>

#include "base/check.hpp"
#include "protocol/participant.hpp"
#include "protocol/schedule/divided_schedule.hpp"

namespace lc::protocol {

namespace {
// So many different operations may take turns, and each find its schedule again. On busy cores
// one call alone has about 20 plans: see journal/bugs/steady-step-allocated.md.
constexpr size_t kOperationsKept = 32;
}  // namespace

Participant::Active& Participant::add_active(Seq seq, const Operation& operation) {
  // So that retiring cannot fail.
  retired_.reserve(active_.size() + retired_.size() + 1);
  return *active_.emplace_back(make_active(seq, operation));
}

std::unique_ptr<Participant::Active> Participant::make_active(Seq seq, const Operation& operation) {
  auto kept =
      std::ranges::find(retired_.rbegin(), retired_.rend(), operation,
                        [](const auto& some) -> auto& { return some->context.operation(); });
  const bool is_same = kept != retired_.rend();
  if (!is_same && retired_.size() < kOperationsKept) {
    return std::make_unique<Active>(
        OpContext(layout_, self_, io_, ledger_.mechanisms(), seq, operation, options_.role));
  }
  const auto place = is_same ? std::prev(kept.base()) : retired_.begin();
  std::unique_ptr<Active> active = std::move(*place);
  retired_.erase(place);
  static_cast<Progress&>(*active) = {};
  active->context.restart(seq, operation);
  active->relief.restart();
  if (!is_same) {
    active->schedule.reset();
    active->halo.reset();
    active->straggler_sum.reset();
  }
  if (active->schedule) active->schedule->restart();
  if (active->halo) active->halo->restart();
  if (active->straggler_sum) active->straggler_sum->restart();
  return active;
}

void Participant::handle_entry(Time now, Seq seq, const Operation& operation) {
  LC_CHECK(seq > (active_.empty() ? ledger_.committed() : active_.back()->context.seq()));
  Active& active = add_active(seq, operation);
  start_timers(now, active, now);
  if (is_scheduled(options_.algorithm, operation)) {
    start_schedule(active);
    stand_as_candidate(now, active);
  } else if (operation.call.kind == Kind::kHalo) {
    if (!active.halo) active.halo = std::make_unique<HaloExchange>(active.context);
  } else if (operation.plan.straggler != Plan::kNoStraggler && !active.straggler_sum) {
    active.straggler_sum = std::make_unique<StragglerSum>(active.context);
  }
  deliver_early(now, active);
}

void Participant::handle_slow_script(Time now, Seq seq, const Operation& operation, Time entered) {
  retire_script();
  LC_CHECK(active_.empty() || seq < active_.front()->context.seq());
  Active& active = add_active(seq, operation);
  std::rotate(active_.begin(), active_.end() - 1, active_.end());
  active.is_scripted = true;
  start_timers(now, active, entered);
  deliver_early(now, active);
}

void Participant::start_timers(Time now, Active& active, Time entered) {
  if (options_.deadline > Duration::zero()) {
    active.overdue = entered + options_.deadline;
    active.deadline = io_.running_time(now) + (active.overdue - now);
  }
  if (options_.stats) active.next_status_query = entered + kStatusQueryPeriod;
}

void Participant::start_schedule(Active& active) {
  std::span<const NodeId> declined;
  if (Relief::is_eligible(options_.algorithm, active.context))
    declined = relief_.handle_entry(active.context, active.relief);
  if (!is_divided(active.context.operation(), options_.role.count))
    return add_schedule(active, declined);
  io_.start_stripes(active.context.seq(), declined);
  if (!active.schedule) active.schedule = std::make_unique<DividedSchedule>();
}

void Participant::stand_as_candidate(Time now, Active& active) const {
  if (!ledger_.mechanisms().allows(Mechanism::kStragglerClaims)) return;
  const std::optional<Patience> patience =
      options_.patience ? options_.patience
                        : patience_.patience_for(active.context.operation(), io_.link());
  active.context.set_time(now);
  if (patience) active.schedule->stand_as_candidate(*patience);
}

void Participant::add_schedule(Active& active, std::span<const NodeId> declined) const {
  if (!active.schedule) active.schedule = make_schedule(options_.algorithm, active.context);
  for (const NodeId node : declined) active.schedule->handle_declined(node);
  if (active.context.pieces().contains(0) &&
      Relief::is_eligible(options_.algorithm, active.context))
    active.schedule->measure_pace();
}

void Participant::handle_start(Time now, Seq seq, const Operation& operation,
                               std::span<const NodeId> declined) {
  Active& active = add_active(seq, operation);
  add_schedule(active, declined);
  deliver_early(now, active);
}

// Any for an earlier operation came after this stripe of it was finished.
void Participant::deliver_early(Time now, Active& active) {
  if (early_.empty()) return;
  const Seq seq = active.context.seq();
  for (auto& [from, message] : early_) {
    if (message.seq == seq) deliver(now, active, from, std::move(message));
  }
  std::erase_if(early_, [&](const auto& early) { return early.second.seq <= seq; });
}

}  // namespace lc::protocol
