#include "runtime/failure_monitor.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"
#include "protocol/recovery/withdrawals.hpp"
#include "runtime/failure_text.hpp"

namespace lc::runtime {

namespace {

protocol::recovery::RecoveryBoard board_of(const Group& group) {
  return {group.memory->recovery(), group.memory->local_ranks(), group.layout().rank_count(),
          group.local_index()};
}

void copy_withdrawals(const Group& parent, const Group& child) {
  const std::span<const Rank> ranks = parent.info.local_ranks();
  for (uint32_t index = 0; index < ranks.size(); ++index) {
    if (!board_of(parent).has_withdrawn(index)) continue;
    const auto found = std::ranges::find(child.members, parent.members[ranks[index]]);
    if (found != child.members.end())
      board_of(child).mark_withdrawn(child.layout().local_index(found - child.members.begin()));
  }
}

}  // namespace

FailureMonitor::~FailureMonitor() {
  process_.strays().note_end(*this, /*is_orderly=*/false);
  if (is_served_) retry_on_bad_alloc([&] { process_.engine().detach(group_->id()); });
  if (id_is_taken_) return;
  retry_on_bad_alloc([&] { process_.watchdog().leave(group_->id()); });
  withdraw();
}

void FailureMonitor::withdraw() {
  if (!has_successor()) return;
  const std::lock_guard lock(mutex_);
  if (std::exchange(successor_taken_, true)) return;
  board_of(*group_).mark_withdrawn(group_->local_index());
  if (successor_) copy_withdrawals(*group_, *successor_->group_);
  retry_on_bad_alloc([&] { process_.watchdog().withdraw(group_->id()); });
}

void FailureMonitor::begin(bool starting) {
  id_is_taken_ = !process_.watchdog().watch(registration(starting));
  if (id_is_taken_) throw Error(LC_ERR_RESOURCE, "the new communicator has the id of an older one");
  have_served();
}

void FailureMonitor::have_served() {
  if (is_served_ || group_->info.single_node()) return;
  process_.engine().attach(group_);
  is_served_ = true;
}

void FailureMonitor::listen(Listener listener) {
  {
    const std::lock_guard lock(listener_mutex_);
    listener_ = listener;
  }
  has_listener_ = listener.notify != nullptr;
  notify_if_failed();
}

void FailureMonitor::notify_if_failed() {
  if (!outcome_known_ || !has_listener_) return;
  const std::lock_guard lock(listener_mutex_);
  const auto [notify, context] = std::exchange(listener_, {});
  if (notify == nullptr) return;
  std::string text;
  if_memory_allows([&] { text = describe_failure(process_, *group_, outcome_); });
  if (tells_of_farewell_and_free(text)) return;  // Any call but a free still gets the mismatch.
  notify(outcome_.agreed ? outcome_.complaint.cause : LC_CAUSE_LOST,
         text.empty() ? "the communicator has failed" : text.c_str(), context);
}

void FailureMonitor::await_late_verdict() {
  const std::lock_guard lock(mutex_);
  if (has_late_verdict_) return;
  if (refusal_) throw Error(*refusal_);
  board_of(*group_).mark_withdrawn(group_->local_index(), false);
  std::optional<protocol::recovery::Verdict> verdict;
  retry_on_bad_alloc([&] { verdict = process_.watchdog().await_verdict(group_->id()); });
  // The system may have refused to read a result.
  const bool lacks_a_result = verdict && failed_ != 0 && failed_.load() <= verdict->shrink_after;
  if (verdict && verdict->continues_from(outcome_, succeeded_) && !lacks_a_result) {
    blamed_late_ = std::move(verdict->complaint.blamed);
    has_late_verdict_ = true;
    if (has_successor()) return;
  }
  board_of(*group_).mark_withdrawn(group_->local_index());
  retry_on_bad_alloc([&] {
    process_.watchdog().withdraw(group_->id());
    refusal_.emplace(LC_ERR_NO_QUORUM, verdict && verdict->shrink_after
                                           ? "the others go on without this rank"
                                           : "this rank reached no quorum, so it may not go on");
  });
  throw Error(*refusal_);
}

// Null without a verdict.
const std::vector<Rank>* FailureMonitor::blamed() const {
  if (has_late_verdict_) return &blamed_late_;
  return outcome_known_ && outcome_.agreed ? &outcome_.complaint.blamed : nullptr;
}

bool FailureMonitor::has_successor() const {
  return blamed() != nullptr && !std::ranges::binary_search(*blamed(), group_->info.rank);
}

std::shared_ptr<FailureMonitor> FailureMonitor::take_successor() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(successor_taken_, true)) return nullptr;
  make_successor();
  return std::move(successor_);
}

bool FailureMonitor::successor_taken() {
  const std::lock_guard lock(mutex_);
  return successor_taken_;
}

std::vector<JobRank> FailureMonitor::survivors() const {
  if (blamed() == nullptr) return group_->members;
  std::vector<JobRank> survivors;
  for (Rank rank = 0; rank < group_->members.size(); ++rank) {
    if (!std::ranges::binary_search(*blamed(), rank)) survivors.push_back(group_->members[rank]);
  }
  return survivors;
}

Watchdog::Registration FailureMonitor::registration(bool starting) {
  shm::CommMemory& memory = *group_->memory;
  const auto on_outcome = [this](protocol::Outcome outcome) {
    if (!outcome.agreed) board_of(*group_).mark_withdrawn(group_->local_index());
    outcome_ = std::move(outcome);
    failed_at_ = monotonic_now();
    outcome_known_ = true;
    group_->memory->header().wait_queue.wake();
    notify_if_failed();
  };
  return {.id = group_->id(),
          .self = group_->info.rank,
          .layout = group_->info.layout,
          .members = group_->members,
          .ledger = &memory.ledger(),
          .shared = memory.recovery(),
          .starting = starting,
          .on_outcome = on_outcome,
          .on_join_request = [this] { return join_successor(); },
          .last_use = &last_use_,
          .all_ranks_send = true};
}

// The watchdog thread must not wait for a program that is shrinking, and may have lost its core.
std::optional<Watchdog::Registration> FailureMonitor::join_successor() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || successor_taken_ || !has_successor()) return std::nullopt;
  try {
    make_successor();
    // The program may shrink much later, or never. Till then the engine answers for its node.
    successor_->have_served();
  } catch (const std::exception&) {
    return std::nullopt;  // The shrink will meet the same error, and report it.
  }
  return successor_->registration(false);
}

void FailureMonitor::make_successor() {
  if (successor_) return;
  const shm::CommMemory::Place& place = group_->memory->place();
  successor_ = std::make_shared<FailureMonitor>(
      process_,
      make_group(process_, protocol::recovery::id_after_shrink(group_->id()), survivors(),
                 {place.file, place.generation + 1}, group_->info.algorithm, group_.get()));
  has_made_its_successor_ = true;
  // A quicker rank may have copied the mark that this one had until it awaited the verdict.
  board_of(*successor_->group_).mark_withdrawn(successor_->group_->local_index(), false);
  copy_withdrawals(*group_, *successor_->group_);
}

}  // namespace lc::runtime
