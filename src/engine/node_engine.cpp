#include "engine/node_engine.hpp"

#include <bit>
#include <utility>

#include "engine/link_rules.hpp"
#include "engine/rules.hpp"

namespace lc::engine {

using protocol::Mechanism;
using protocol::Message;
using protocol::Payload;
using protocol::Priority;
using protocol::ReduceTask;

NodeEngine::NodeEngine(Dependencies dependencies, protocol::Participant::Options options)
    : node_(dependencies),
      algorithm_(options.algorithm),
      role_(options.role),
      participant_(node_.layout, node_.self, node_.ledger, *this, options) {}

bool NodeEngine::poll(Time now) {
  if (aborted_) return false;
  bool progressed = poll_entries(now);
  for (Watch& watch : watches_) progressed |= poll_operation(now, watch);
  if (busy()) progressed |= collect_tasks(now);
  progressed |= poll_ledger(now);
  watch_script(now);
  if (participant_timeout() <= now) participant().handle_timeout(now);
  send_held();
  return post_tasks() || progressed;
}

Time NodeEngine::poll_timeout() const {
  return aborted_ ? kNever : std::min(participant_timeout(), script_.next_look);
}

Time NodeEngine::participant_timeout() const {
  if (aborted_) return kNever;
  if (!timeout_) timeout_ = participant_.poll_timeout();
  return *timeout_;
}

bool NodeEngine::help() {
  // A sum keeps the engine from the link, so it leaves them to any rank that can take them.
  if (aborted_ || !busy() || node_.cores.awake_ranks() > 0) return false;
  // Only the main engine knows that none of the operations that it would fold can commit meanwhile.
  const bool helped =
      node_.cores.run_task() || (role_.is_main() && node_.cores.fold_final(entered_));
  node_.tally.add(Event::kOwnWork, helped);
  return helped;
}

void NodeEngine::count(Event event, Event for_vector, const OpView& view) {
  node_.tally.add(event);
  node_.tally.add(for_vector, view.scheduled());
}

// ---- The local ranks ----

bool NodeEngine::poll_entries(Time now) {
  while (!watches_.empty() && over(watches_.front())) {
    std::erase_if(folding_, [&](const auto& fold) { return fold.first == watches_.front().seq; });
    watches_.erase(watches_.begin());
  }
  if (complained_) return false;  // No new operation can succeed.
  const Seq before = entered_;
  if (role_.is_main()) {
    while (OpView* view = find_next()) {
      watch_entered(*view);
      participant().handle_entry(now, entered_, view->operation());
    }
  } else {
    while (const StripeBoard::Start* start = node_.stripes.find_start(starts_)) {
      OpView& view = *node_.memory.find(start->seq);
      watch_entered(view);
      ++starts_;
      participant().handle_start(now, entered_, view.operation(), start->declined());
    }
  }
  return entered_ != before;
}

void NodeEngine::watch_entered(OpView& view) {
  watches_.push_back({view.seq(), &view, view.scheduled(), {view.operation(), role_}});
  entered_ = view.seq();
  count(Event::kEntry, Event::kVectorEntry, view);
}

// Anything that the participant is told may commit the operation, after which its memory is no
// longer ours to read.
bool NodeEngine::poll_operation(Time now, Watch& watch) {
  if (poll_stripes(now, watch)) return true;
  bool progressed = false;
  if (!watch.arrived) {
    progressed |= poll_halo(now, watch);
    progressed |= poll_arrival(now, watch);
    if (watch.scheduled) progressed |= poll_ahead(now, watch);
  }
  if (!watch.arrived || !watch.scheduled || watch.all_reported || over(watch)) return progressed;
  progressed |= watch.keeps_inputs ? poll_kept(now, watch) : poll_unfolded(now, watch);
  progressed |= !over(watch) && poll_folds(now, watch);
  watch.all_reported = !over(watch) && watch.next_unfolded == watch.unfolded_end &&
                       watch.next_folded == watch.view->piece_count() && watch.folding == 0;
  return progressed;
}

bool NodeEngine::poll_halo(Time now, Watch& watch) {
  if (watch.view->operation().call.kind != protocol::Kind::kHalo) return false;
  const uint32_t before = watch.halo_entries;
  for (const uint32_t entries = watch.view->count_entries(); watch.halo_entries < entries;) {
    halo_lists_.sends.clear();
    halo_lists_.receives.clear();
    const Rank rank = node_.memory.halo(watch.seq, watch.halo_entries++, halo_lists_);
    node_.tally.add(Event::kHaloRank);
    participant().handle_halo(now, watch.seq, rank, halo_lists_);
  }
  return watch.halo_entries != before;
}

bool NodeEngine::poll_arrival(Time now, Watch& watch) {
  OpView& view = *watch.view;
  if (!view.all_agree()) return false;
  const bool halo = view.operation().call.kind == protocol::Kind::kHalo;
  if (halo && watch.halo_entries < view.local_ranks()) return false;
  ByteView partial;
  if (!view.scheduled()) {
    const auto folded = view.board().finished(0);
    if (!folded || is_about_to_arrive(watch.seq + 1)) return false;
    partial = node_.memory.small_partial(watch.seq, *folded);
  }
  watch.arrived = true;
  count(Event::kArrival, Event::kVectorArrival, view);
  if (view.last_passes_through()) watch.unfolded_end = watch.next_ahead;
  if (view.passes_through() || watch.keeps_inputs) watch.unfolded_end = view.piece_count();
  watch.next_folded = watch.unfolded_end;
  participant().handle_arrival(now, watch.seq, partial, node_.memory.arrivals(watch.seq));
  return true;
}

// Whether that operation lacks only one short fold. The report for the one before then waits, so
// that the two can share a message.
bool NodeEngine::is_about_to_arrive(Seq seq) {
  const auto watch = std::ranges::find(watches_, seq, &Watch::seq);
  if (watch == watches_.end()) return false;
  OpView& view = *watch->view;
  // A halo whose lists do not match is never folded.
  return !view.scheduled() && view.operation().call.kind != protocol::Kind::kHalo &&
         view.all_agree() && !view.board().finished(0);
}

bool NodeEngine::poll_ahead(Time now, Watch& watch) {
  if (!mechanisms().allows(Mechanism::kSumsAhead)) return false;
  const uint32_t before = watch.next_ahead;
  while (participant_.wants_ahead(watch.seq) && watch.next_ahead < watch.view->piece_count()) {
    const uint32_t position = watch.next_ahead;
    if (!watch.handles(position)) {
      ++watch.next_ahead;
      continue;
    }
    const auto early = watch.view->board().take_ahead(position);
    if (!early) break;
    mechanisms().count(Mechanism::kSumsAhead);
    node_.tally.add(Event::kLocalPiece);
    ++watch.next_ahead;
    participant().handle_ahead(
        now, watch.seq, watch.view->order().piece_at(position),
        {node_.memory.partial(watch.seq, position, *early), sum::Form::kPartial, early->inputs});
  }
  return watch.next_ahead != before;
}

bool NodeEngine::poll_unfolded(Time now, Watch& watch) {
  const uint32_t before = watch.next_unfolded;
  if (before == watch.unfolded_end) return false;
  const uint32_t last = watch.view->local_ranks() - 1;
  const uint32_t end = std::min(watch.unfolded_end, watch.view->ready_pieces(last));
  while (!over(watch) && watch.next_unfolded < end) {
    const uint32_t piece = watch.view->order().piece_at(watch.next_unfolded++);
    if (!watch.pieces.contains(piece)) continue;
    node_.tally.add(Event::kLocalPiece);
    participant().handle_local(now, watch.seq, piece,
                               {node_.memory.input(watch.seq, last, piece), sum::Form::kRaw, 1});
  }
  return watch.next_unfolded != before;
}

bool NodeEngine::poll_folds(Time now, Watch& watch) {
  for (const uint32_t claimed = watch.view->board().claimed(); watch.next_folded < claimed;) {
    const uint32_t position = watch.next_folded++;
    if (!watch.handles(position)) continue;
    folding_.emplace_back(watch.seq, position);
    ++watch.folding;
  }
  const size_t reported = std::erase_if(folding_, [&](const auto& fold) {
    return fold.first == watch.seq && report_if_folded(now, watch, fold.second);
  });
  watch.folding -= reported;
  return reported > 0;
}

bool NodeEngine::report_if_folded(Time now, const Watch& watch, uint32_t position) {
  OpView& view = *watch.view;
  const auto folded = over(watch) ? std::nullopt : view.board().finished(position);
  if (!folded) return false;
  if (const uint32_t piece = view.order().piece_at(position); view.is_source(piece)) {
    node_.tally.add(Event::kLocalPiece);
    Payload sum = node_.memory.partial(watch.seq, position, *folded);
    participant().handle_local(now, watch.seq, piece,
                               final_addend(std::move(sum), folded->ahead, folded->inputs));
  }
  return true;
}

Payload NodeEngine::sum_of_inputs(Seq seq, uint32_t piece) {
  OpView& view = *node_.memory.find(seq);
  uint32_t position = 0;
  while (view.order().piece_at(position) != piece) ++position;
  const auto folded = view.board().finished(position);
  return folded && folded->direct ? node_.memory.partial(seq, position, *folded) : nullptr;
}

void NodeEngine::committed(Seq seq) {
  wakeup_pending_ = true;
  const auto watch = std::ranges::find(watches_, seq, &Watch::seq);
  node_.tally.add(Event::kCommit);
  node_.tally.add(Event::kVectorCommit, watch != watches_.end() && watch->scheduled);
  node_.memory.committed(seq);
}

void NodeEngine::note_first_result(Seq seq) {
  latest_with_result_ = seq;
  const OpView& view = *node_.memory.find(seq);
  const bool own_cores = view.local_ranks() <= node_.core_count;
  wakeup_pending_ |= wakes_to_copy(view.operation(), own_cores) && node_.cores.any_rank_sleeps();
}

void NodeEngine::tell_ranks_of_commit() {
  if (std::exchange(wakeup_pending_, false))
    node_.cores.wake_ranks(node_.layout.ranks_on(node_.self).size());
}

// ---- The node's other engines ----

void NodeEngine::start_stripes(Seq seq, std::span<const NodeId> declined) {
  watches_.back().awaits_stripes = watches_.back().all_reported = true;
  node_.stripes.start(seq, declined);
  for (uint32_t number = 1; number < role_.count; ++number) node_.cores.wake_engine(number);
  mechanisms().count(Mechanism::kStripes);
}

bool NodeEngine::poll_stripes(Time now, Watch& watch) {
  if (!watch.awaits_stripes || !node_.stripes.all_have_finished(watch.seq, role_.count))
    return false;
  watch.awaits_stripes = false;
  participant().handle_stripes_finished(now, watch.seq, node_.stripes.report(watch.seq));
  return true;
}

void NodeEngine::stripe_finished(Seq seq, const protocol::StripeReport& report) {
  finished_ = seq;
  node_.tally.add(Event::kCommit);
  node_.tally.add(Event::kVectorCommit);
  node_.stripes.finish(seq, role_, report);
  node_.cores.wake_engine(0);
}

// ---- Tasks ----

bool NodeEngine::collect_tasks(Time now) {
  const uint64_t finished = occupied_ == 0 ? 0 : node_.tasks.collect();
  for (uint64_t rest = finished; rest != 0; rest &= rest - 1) {
    const uint32_t place = std::countr_zero(rest);
    occupied_ &= ~TaskQueue::bit(place);
    node_.tally.add(Event::kCollectTask);
    ReduceTask& task = posted_[place];
    if (Payload output = node_.cores.take_output(place, task)) {
      participant().handle_task_done(now, task, std::move(output));
    } else {
      abort("a malformed partial sum or packed piece was received");
    }
    task.addends.clear();
  }
  return finished != 0;
}

bool NodeEngine::post_tasks() {
  uint32_t posted = 0;
  while (may_have_tasks_ && busy() && occupied_ != TaskQueue::bit(TaskQueue::kPlaces) - 1) {
    std::optional<ReduceTask> task = participant_.poll_task(Priority::kNeeded);
    // A spare task is posted only when it would be taken next, so that it delays no needed one.
    if (!task && occupied_ != 0 && (posted > 0 || node_.tasks.waiting() > 0)) break;
    if (!task) task = participant_.poll_task(Priority::kSpare);
    may_have_tasks_ = task.has_value();
    if (!task) break;

    const uint32_t place = std::countr_one(occupied_);
    if (place == posted_.size()) posted_.emplace_back();
    node_.cores.prepare_task(place, posted_[place] = std::move(*task));
    occupied_ |= TaskQueue::bit(place);
    node_.tally.add(Event::kPostTask);
    node_.tasks.post(place);
    ++posted;
  }
  if (posted == 0 || !node_.cores.any_rank_sleeps()) return posted > 0;
  // The engine takes one itself, sooner than a sleeper could.
  const uint32_t workers = std::min(node_.tasks.waiting(), node_.core_count);
  if (workers > 1) node_.cores.wake_ranks(workers - 1);
  return true;
}

// ---- The other nodes ----

void NodeEngine::handle_message(Time now, NodeId from, Message&& message) {
  if (aborted_) return;
  if (message.payload) participant_.handle_queue_delay(node_.pacer.queue_delay());
  received_ = message.payload.get();
  const Ref<protocol::MergedMessages> merged = std::move(message.more);
  participant().handle_message(now, from, std::move(message));
  for (size_t i = 0; merged && i < merged->messages.size(); ++i)
    participant().handle_message(now, from, Message(merged->messages[i]));
  send_held();
}

void NodeEngine::handle_sent(Time now, Seq seq) {
  if (aborted_) return;
  node_.tally.add(Event::kRelease);
  participant().handle_sent(now, seq);
  if (!held_.empty()) send_held();
}

void NodeEngine::send(NodeId to, protocol::Urgency urgency, Message&& message) {
  if (message.payload) pack_if_worthwhile(message);
  node_.link.note_sent(to, message);
  const JobRank receiver = node_.link.address_of(to);
  if (protocol::Agreement::handles(message))
    return hold({receiver, node_.comm, urgency, std::move(message)});
  node_.pacer.push(receiver, node_.comm, urgency, std::move(message));
}

// Operations that are issued together are often agreed together, and then share their messages.
void NodeEngine::hold(protocol::Envelope&& envelope) {
  if (held_.empty() || held_.front().message.seq == envelope.message.seq)
    return held_.push_back(std::move(envelope));
  const auto first = std::ranges::find_if(held_, [&](const protocol::Envelope& held) {
    return held.to == envelope.to && held.urgency == envelope.urgency &&
           protocol::may_merge(held.message, envelope.message);
  });
  if (first == held_.end() || !mechanisms().try_use(Mechanism::kMergedMessages))
    return held_.push_back(std::move(envelope));
  parts().add_merged(first->message) = std::move(envelope.message);
}

void NodeEngine::send_held() {
  received_ = nullptr;
  if (packing_.of != nullptr) packing_ = {};
  if (held_.empty()) return;
  for (protocol::Envelope& envelope : held_) node_.pacer.push(std::move(envelope));
  held_.clear();
}

// Doubles travel packed (sum/packing.hpp) on a slow link, and if they seem to be mostly zeros. Each
// sender decides alone, since the size of a payload tells its receiver. Dense results stay plain on
// a fast link: no node then has to unpack them.
void NodeEngine::pack_if_worthwhile(Message& message) {
  if (packing_.of != message.payload.get()) {
    const bool worthwhile = worth_packing(message);
    node_.tally.add(Event::kOwnWork, worthwhile);
    Payload packed = worthwhile ? node_.cores.pack(message.payload) : nullptr;
    packing_ = {message.payload.get(), packed ? message.payload : nullptr, std::move(packed)};
  }
  if (packing_.packed) message.payload = packing_.packed;
}

bool NodeEngine::worth_packing(const Message& message) {
  const auto* part = std::get_if<protocol::Contribution>(&message.topic);
  if (protocol::bytes_of_doubles(message) != message.payload->bytes) return false;
  // An exact partial may have that size by chance.
  const sum::Reduction reduction = message.operation.call.reduction();
  if (part && !part->raw && is_agreed(algorithm_) && sum::adds_floats(reduction.type, reduction.op))
    return false;
  if (link_policy(node_.pacer.link()).packs_everything &&
      mechanisms().try_use(Mechanism::kSlowLinkPacking))
    return true;
  // What is only passed on has been looked at by its sender, and is in no cache of this node.
  return follows_arrivals(algorithm_) && message.payload.get() != received_ &&
         node_.cores.seem_mostly_zeros(message.payload) &&
         mechanisms().try_use(Mechanism::kZeroPacking);
}

void NodeEngine::complain(protocol::Complaint complaint) {
  if (!complained_) node_.link.complain(std::move(complaint));
  complained_ = true;
}

void NodeEngine::abort(std::string reason) {
  aborted_ = true;
  const std::span<const Rank> ranks = node_.layout.ranks_on(node_.self);
  complain({LC_CAUSE_ABORTED, {ranks[host_of(role_.index, ranks.size())]}, std::move(reason)});
}

}  // namespace lc::engine
