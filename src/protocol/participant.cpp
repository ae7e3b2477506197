#include "protocol/participant.hpp"

#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "protocol/schedule/divided_schedule.hpp"

namespace lc::protocol {

namespace {

// Nodes whose ranks made different calls may never send each other anything. So after this long
// each node probes the next one: if any two nodes differ, so do two neighbours.
constexpr Duration kStall = std::chrono::milliseconds(250);

// Gaps between messages grow with the time that they take, so an idle period must also last this
// fraction of the time that the node has been sending.
constexpr int kIdleDivisor = 8;

// Ranks that enter a halo exchange within this time of each other share its messages.
constexpr Duration kHaloHold = std::chrono::microseconds(10);

}  // namespace

Participant::Participant(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io,
                         Options options)
    : layout_(layout),
      self_(self),
      node_count_(layout.node_count()),
      rank_count_(layout.rank_count()),
      ledger_(ledger),
      io_(io),
      options_(options),
      agreement_(layout, self, ledger, io),
      absence_query_(layout, self, io, options.stats ? &options.stats->absentees : nullptr),
      learner_(layout, ledger, options.tuning, options.algorithm, options.late_threshold) {}

bool Participant::Active::holds_result() const {
  return arrived && !is_scripted && (!schedule || has_all_pieces()) && (!halo || halo->finished());
}

uint32_t Participant::Active::output_progress() const {
  return halo ? halo->blocks_stored() : schedule && has_all_pieces();
}

// A vector has the most messages, and is usually the newest.
Participant::Active* Participant::find(Seq seq) const {
  for (const auto& active : std::views::reverse(active_)) {
    if (active->context.seq() == seq) return active.get();
  }
  return nullptr;
}

Participant::Active& Participant::at(Seq seq) const {
  Active* active = find(seq);
  LC_CHECK(active != nullptr);
  return *active;
}

void Participant::handle_stripes_finished(Time now, Seq seq, const StripeReport& report) {
  static_cast<DividedSchedule&>(*at(seq).schedule).finish(report.pace);
  longest_queue_ = std::max(longest_queue_, report.longest_queue_delay);
  relief_.take_mean_queue_delay();  // Of halos, which say little.
  relief_.handle_queue_delay(report.mean_queue_delay);
  advance(now);
}

void Participant::handle_halo(Time now, Seq seq, Rank rank, const HaloLists& lists) {
  Active& active = at(seq);
  active.halo->handle_rank(rank, lists);
  active.idle = active.halo->holds_blocks() ? now + kHaloHold : kNever;
  advance(now);
}

void Participant::handle_local(Time now, Seq seq, uint32_t piece, Addend addend) {
  if (!find(seq)) return;  // A faulty peer can have an operation committed before our part is done.
  if (ledger_.frozen()) return;
  Active& active = at(seq);
  active.busy_since = std::min(active.busy_since, now);
  note_activity(now, active);
  active.schedule->handle_local(piece, std::move(addend));
  advance_after_piece(now, active);
}

bool Participant::wants_ahead(Seq seq) const {
  const Active* active = find(seq);
  return active && !active->arrived && active->schedule && active->schedule->wants_ahead();
}

// On a frozen node this sum may be of overwritten inputs. It does no harm, because the piece's last
// input must follow it through handle_local.
void Participant::handle_ahead(Time now, Seq seq, uint32_t piece, Addend addend) {
  Active& active = at(seq);
  note_activity(now, active);
  active.schedule->handle_ahead(piece, std::move(addend));
}

void Participant::handle_arrival(Time now, Seq seq, ByteView partial, const Arrivals& arrivals) {
  Active& active = at(seq);
  active.arrived = true;
  if (active.schedule) active.schedule->handle_arrival();
  if (!options_.role.is_main()) return;
  if (active.context.operation().first == 0) call_arrival_ = now;
  active.arrival = call_arrival_;
  active.arrivals = arrivals;
  active.stall = now + kStall;
  const uint64_t balance = active.halo ? active.halo->balance() : 0;
  assign_bytes(active.partial, active.halo ? std::as_bytes(std::span(&balance, 1)) : partial);
  if (active.straggler_sum) offer_early(seq, active.straggler_sum->handle_arrival(active.partial));
  advance(now);
}

void Participant::handle_message(Time now, NodeId from, Message&& message) {
  if (from >= node_count_ || from == self_) return;
  // A lease outlives the operation in which it was sent.
  if (const auto* lease = std::get_if<Lease>(&message.topic)) return handle_lease(from, *lease);
  // A peer is at most a window ahead of its commits, and those at most a window ahead of ours.
  const Seq committed = ledger_.committed();
  if (message.seq <= committed || message.seq > committed + 2 * kWindow) return;
  if (Agreement::handles(message)) {
    agreement_.handle_message(now, from, message);
    // Committing takes as long as several sends, so the nodes that wait for this one come first.
    if (agreement_.has_passed_on_commit(message.seq)) advance_due_ = now;
  } else if (AbsenceQuery::handles(message)) {
    absence_query_.handle_message(from, message);
  } else if (Active* active = find(message.seq)) {
    deliver(now, *active, from, std::move(message));
    if (active->schedule && !active->mismatch) return advance_after_piece(now, *active);
  } else {
    early_.emplace_back(from, std::move(message));
  }
  advance(now);
}

void Participant::deliver(Time now, Active& active, NodeId from, Message&& message) {
  const Operation& operation = active.context.operation();
  if (message.operation != operation) {
    // Only a probe shows that all ranks of the sender's node made that call.
    if (std::holds_alternative<Probe>(message.topic))
      active.mismatch = {from, message.operation.call};
  } else if (const auto* warning = std::get_if<Warning>(&message.topic)) {
    Relief::handle_warning(active.context, active.relief, *warning);
  } else if (active.halo) {
    active.halo->handle_message(message);
  } else if (active.straggler_sum) {
    offer_early(message.seq, active.straggler_sum->handle_message(from, message));
  } else if (active.schedule) {
    if (!fits_its_piece(message, rank_count_))
      return active.context.report_fault(from, "a message does not fit its piece");
    note_activity(now, active);
    if (!Refetcher::handles(message))
      return active.schedule->handle_message(from, std::move(message));
    if (Refetcher* refetcher = refetcher_of(active))
      refetcher->handle_message(from, std::move(message));
  }
}

void Participant::handle_lease(NodeId from, Lease lease) {
  relief_.handle_lease(from, lease);
  for (const auto& active : active_) {
    // An exception during its entry leaves an operation without a schedule.
    if (active->schedule && active->relief.number > 0 && lease.covers(active->relief.number))
      active->schedule->handle_declined(from);
  }
}

void Participant::decline_share(Seq seq, uint32_t operations) {
  Active* active = find(seq);
  if (active && active->relief.number > 0) relief_.decline(active->context, operations);
}

// Returns null if the operation cannot need a refetch, in which case the request came from a faulty
// peer.
Refetcher* Participant::refetcher_of(Active& active) {
  if (!active.arrived || !can_refetch(options_.algorithm, active.context.operation())) {
    active.context.report_fault(self_, "a piece is wanted again that cannot be refetched");
    return nullptr;
  }
  if (!active.refetcher)
    active.refetcher = std::make_unique<Refetcher>(active.context, *active.schedule);
  return active.refetcher.get();
}

void Participant::offer_early(Seq seq, std::optional<ByteView> small_result) {
  if (!small_result) return;
  ledger_.record_early_result(seq, *small_result);
  io_.output_arrived();
}

void Participant::handle_sent(Time now, Seq seq) {
  if (Active* active = find(seq)) {
    active->context.note_sent();
    note_activity(now, *active);
    if (active->schedule) advance_after_piece(now, *active);
    return;
  }
  note_sent_after_commit(seq);
  advance(now);
}

void Participant::note_sent_after_commit(Seq seq) {
  const auto entry = unsent_after_commit_.find(seq);
  if (entry == unsent_after_commit_.end() || --entry->second > 0) return;
  unsent_after_commit_.erase(entry);
  ledger_.set_oldest_sending(unsent_after_commit_.empty() ? 0
                                                          : unsent_after_commit_.begin()->first);
}

void Participant::handle_task_done(Time now, const ReduceTask& task, Payload output) {
  if (!find(task.seq) || ledger_.frozen()) return;
  Active& active = at(task.seq);
  note_activity(now, active);
  if (task.kind == ReduceTask::Kind::kUnpack) {
    active.context.handle_unpacked(task.piece, output);
  } else if (task.kind == ReduceTask::Kind::kRefetch) {
    active.refetcher->handle_task_done(task, std::move(output));
  } else if (task.final && is_agreed(options_.algorithm) &&
             !active.context.operation().call.gathers() && task.ranks() != rank_count_) {
    active.context.report_fault(self_, "a result is not the sum of all ranks");
  } else if (task.final && output->bytes == 0) {
    if (Refetcher* refetcher = refetcher_of(active)) refetcher->start(task);
  } else {
    active.schedule->handle_task_done(task, std::move(output));
  }
  advance_after_piece(now, active);
}

void Participant::note_activity(Time now, Active& active) const {
  active.context.set_time(now);
  if (!active.schedule || !follows_arrivals(options_.algorithm)) return;
  const Duration busy = now - std::min(now, active.busy_since);
  active.idle = now + std::max(late_threshold(), busy / kIdleDivisor);
}

void Participant::handle_timeout(Time now) {
  advance_due_ = kNever;
  for (const auto& entry : active_) {
    Active& active = *entry;
    const Seq seq = active.context.seq();
    if (active.idle <= now) {
      active.idle = kNever;
      if (active.halo) active.halo->flush();
      if (active.schedule && active.context.drained()) active.schedule->handle_idle();
    }
    if (active.schedule && active.schedule->poll_timeout() <= now) {
      active.context.set_time(now);
      active.schedule->handle_timeout();
    }
    if (active.stall <= now) {
      active.stall = kNever;
      active.context.tell((self_ + 1) % node_count_, Probe{});
      if (active.halo) active.halo->handle_stall();
    }
    if (active.overdue <= now) {
      const Duration left = time_to_deadline(now, active);
      active.overdue = left > Duration::zero() ? now + left : kNever;
      if (active.overdue == kNever) absence_query_.request(seq, 0);
    }
    if (active.next_status_query <= now) {
      active.next_status_query = ledger_.frozen() ? kNever : now + kStatusQueryPeriod;
      if (ledger_.is_overdue(seq)) absence_query_.request(seq, 0);
      if (seq == ledger_.committed() + 1) absence_query_.request(seq, ++active.status_queries);
    }
  }
  advance(now);
}

Time Participant::poll_timeout() const {
  Time earliest = advance_due_;
  for (const auto& active : active_) {
    earliest = std::min(
        {earliest, active->idle, active->stall, active->overdue, active->next_status_query});
    if (active->schedule) earliest = std::min(earliest, active->schedule->poll_timeout());
  }
  return earliest;
}

std::optional<ReduceTask> Participant::Active::poll_task(Priority priority) {
  if (refetcher) {
    if (std::optional<ReduceTask> task = refetcher->poll_task()) return task;
  }
  std::optional<ReduceTask> task = schedule->poll_task(priority);
  if (!task) task = context.poll_unpacking();
  return task;
}

std::optional<ReduceTask> Participant::poll_task(Priority priority) {
  for (const auto& active : active_) {
    if (!active->schedule) continue;
    std::optional<ReduceTask> task = active->poll_task(priority);
    if (!task) continue;
    task->seq = active->context.seq();
    return task;
  }
  return std::nullopt;
}

// Only the last of an operation's pieces brings it any nearer to its commit.
void Participant::advance_after_piece(Time now, const Active& active) {
  if (active.has_all_pieces()) advance(now);
}

// Ranks that wait in an earlier operation are not late for this one. So only the oldest is ever
// overdue, and its time counts from the commit before it.
Duration Participant::time_to_deadline(Time now, const Active& active) {
  note_commits(now);
  if (active.context.seq() > ledger_.committed() + 1) return options_.deadline;
  return std::max(active.deadline, last_commit_at_ + options_.deadline) - io_.running_time(now);
}

void Participant::note_commits(Time now) {
  if (options_.deadline == Duration::zero()) return;
  if (const Seq last = ledger_.committed(); std::exchange(last_commit_, last) != last)
    last_commit_at_ = io_.running_time(now);
}

void Participant::advance(Time now) {
  if (!options_.role.is_main()) return finish_stripes();
  if (advance_due_ != kNever) return;
  while (acknowledge_next(now) || commit_next()) {
  }
  note_commits(now);
  announce_output();
  complain_about_oldest();
}

// Without an agreement, nothing else would show that the operation's payloads have been read.
void Participant::finish_stripes() {
  while (!active_.empty() && active_.front()->holds_result()) {
    const Active& oldest = *active_.front();
    if (!needs_agreement(oldest) && !oldest.context.drained()) return;
    const Seq seq = oldest.context.seq();
    if (oldest.refetcher) truncation_pauses_.note(seq, *oldest.refetcher, ledger_);
    const StripeReport report{oldest.schedule->pace(), relief_.take_mean_queue_delay(),
                              std::exchange(longest_queue_, {})};
    retire(seq);
    io_.stripe_finished(seq, report);
  }
}

// Wakes ranks that wait for local completion. One that begins to wait later checks for itself.
void Participant::announce_output() {
  for (const auto& active : active_) {
    const uint32_t progress = active->output_progress();
    if (std::exchange(active->output_announced, progress) == progress) continue;
    if (ledger_.awaited_locally(active->context.seq())) io_.output_arrived();
  }
}

}  // namespace lc::protocol
