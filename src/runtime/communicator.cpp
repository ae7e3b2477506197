#include "runtime/communicator.hpp"

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "engine/rules.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/failure_text.hpp"
#include "runtime/scripts/staging_turns.hpp"
#include "shm/memory_budget.hpp"
#include "sum/work_timer.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;
using protocol::Kind;
using protocol::Operation;

}  // namespace

Communicator::Communicator(std::shared_ptr<Process> process,
                           std::shared_ptr<FailureMonitor> monitor, bool starting)
    : process_(std::move(process)),
      monitor_(std::move(monitor)),
      group_(monitor_->group()),
      memory_(*group_->memory),
      most_bytes_in_flight_(
          shm::most_bytes_in_flight(memory_.local_ranks(), memory_.file().capacity_bytes())),
      exchange_(memory_, group_->info),
      reducer_(memory_, group_->info, process_->paths()),
      stager_(*process_, *group_, exchange_, reducer_, [this] { return copy_ahead(); }),
      copier_(*group_, exchange_),
      first_shapes_(first_shapes(group_->layout(), process_->tuning(), group_->info.algorithm)) {
  keep_memory_reserve();
  monitor_->begin(starting);
  if (group_->info.scripted.any() && !group_->info.single_node() && group_->local_index() == 0) {
    learner_ = std::make_unique<protocol::Learner>(group_->layout(), memory_.ledger(),
                                                   process_->tuning(), group_->info.algorithm);
  }
  if (group_->info.scripted.any()) player_ = process_->engine().players().attach(group_);
}

Communicator::~Communicator() {
  if (!closed_) {
    abort("the communicator was dropped");
    outcome();
  }
  process_->hurry_recordings(!closed_ || failure_);
  if (streamer_.joinable()) {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    lock.unlock();
    backlog_or_stop_.notify_one();
    streamer_.join();
  }
  if (player_) process_->engine().players().detach(group_->id());
  monitor_.reset();
  status::CallPattern calls = history_.pattern();
  calls.waited_elsewhere = process_->waited_elsewhere();
  if_memory_allows([&] { process_->summary().add(memory_.place(), calls, closed_); });
}

void Communicator::discard() noexcept {
  abort("it could not finish making the communicator");
  closed_ = true;
}

void Communicator::start(Request& request) {
  request.blocks = false;
  request.keeper = keeper_;
  std::unique_lock lock(mutex_);
  const bool puts_off =
      request.call.kind == Kind::kHalo && !request.stages && may_put_off_agreements();
  const Exchanges::PutOff put_off(puts_off ? &player_->exchanges() : nullptr);
  enqueue(request);
  leave_to_others();
  lock.unlock();
  if (puts_off) send_parcels();
}

uint64_t Communicator::refuse() {
  const std::lock_guard lock(mutex_);
  refused_.remove_if([](const Request& request) { return !request.pending(); });
  Request& request = refused_.emplace_back();
  request.call.kind = Kind::kRefused;
  enqueue(request);
  leave_to_others();
  return request.number;
}

void Communicator::enqueue(Request& request) {
  const Time now = monotonic_now();
  memory_.file().sweep(now);
  monitor_->note_use(now);
  request.comm = this;
  request.number = request.internal ? calls_ : calls_ + 1;
  try {
    take_buffers(request);
    queue_.push(&request);
  } catch (const std::bad_alloc&) {
    buffer_table::remove(request);
    input_guard_.forget(request);
    throw;
  }
  if (queue_.size() == completed_ + 1) restart_deadline(now);
  calls_ = request.number;
  if (!request.internal) history_.note_entered(request.number, request.call, now);
  while (has_backlog() && progress(now, WorkScope::kOwnRequests)) {
  }
  protect_unread_input(request);
  if (!process_->settings().summary || !History::is_long_sum(request.call)) return;
  const bool shared = process_->heap().offset_of({request.in, 1}).has_value();
  history_.note_long_sum(shared ? Duration(0) : monotonic_now() - now);
}

// Called before returning to the user's computation, which must not hold up other ranks.
void Communicator::leave_to_others() {
  if (group_->info.single_node()) wake_if_all_arrived();
  if (!has_backlog()) return;
  try {
    if (!streamer_.joinable()) streamer_.start("lc-stream", [this] { stream_backlog(); });
  } catch (const std::exception& error) {
    abort(error);
  }
  backlog_or_stop_.notify_one();
}

void Communicator::wake_if_all_arrived() {
  if (in_flight_.empty() || in_flight_.back().exchanged) return;
  const Seq seq = in_flight_.back().seq;
  if (memory_.slot(seq).tickets.load() % memory_.local_ranks() != 0) return;
  memory_.header().left_to_others.store(seq, std::memory_order_relaxed);
  memory_.header().wait_queue.wake(1);
}

Duration Communicator::fold_delay() const {
  return engine::early_fold_delay(memory_.local_ranks(), process_->core_budget().node_cores);
}

bool Communicator::progress(Time now, WorkScope scope) {
  if (queue_.size() == completed_) return false;
  if (monitor_->outcome() != nullptr) {
    follow_outcome(now);
    return true;
  }
  try {
    sum::WorkTimer timer(sum::TimedWork::kLook);
    if (timer.note(sum::TimedWork::kCall, complete_next(now) || deliver_next() || post_next(now)))
      return true;
    if (has_backlog()) stager_.note_held_back(queue_.size() - unposted_);
    if (player_ && scope >= WorkScope::kOwnResults && play(now)) return true;
    if (scope == WorkScope::kOwnResults && copy_ahead()) return true;
    if (scope >= WorkScope::kIdleDriver && timer.note(sum::TimedWork::kHelp, help(now, scope)))
      return true;
    check_health(now);
  } catch (const std::exception& error) {
    // This rank cannot do its part, and the others must not wait for it.
    abort(error);
  }
  return false;
}

// Nothing unless the operation has succeeded. Empty if its result comes in pieces.
std::optional<ByteView> Communicator::small_result_of(const Posted& posted) {
  protocol::Ledger& ledger = memory_.ledger();
  const protocol::Outcome* outcome = monitor_->outcome();
  const bool by_verdict =
      outcome != nullptr && outcome->lets_succeed(posted.seq, ledger.promises().acked);
  if (posted.exchanged) {
    if (!exchange_.decide(posted.seq) && posted.seq > ledger.committed() && !by_verdict)
      return std::nullopt;
    // The ledger may lag, except for an operation with tickets, and for the watchdog's first and
    // last look at it.
    const Request& request = *posted.request;
    if (!only_exchanges() || request.internal || request.call.kind == Kind::kFree)
      ledger.commit_through(exchange_.last_decided());
    return exchange_.result(posted.seq, posted.operation);
  }
  const bool is_committed = posted.seq <= ledger.committed();
  if (!is_committed && !by_verdict) return std::nullopt;
  // Before the result is read: this process's engine may have written it, and another process have
  // committed. Only this lock shows that order to ThreadSanitizer.
  if (player_) {
    Players& players = process_->engine().players();
    players.let_go();
    if (players.has_unsent()) process_->engine().leave_plays();
  }
  if (is_committed) return ledger.result(posted.seq);
  return outcome->small_result(posted.seq, posted.operation.small_result_bytes());
}

bool Communicator::only_exchanges() const {
  return std::ranges::all_of(in_flight_, &Posted::exchanged);
}

bool Communicator::complete_next(Time now) {
  if (in_flight_.empty()) return false;
  Posted& posted = in_flight_.front();
  const std::optional<ByteView> small_result = small_result_of(posted);
  if (!small_result) return false;
  // The engine of a stripe has told another process that it has finished. Only these loads show
  // that order to ThreadSanitizer.
  memory_.header().stripes.all_have_finished(posted.seq,
                                             group_->info.engines_for(posted.operation));
  if (delivered_ > 0) {
    --delivered_;
  } else {
    deliver(posted, *small_result);
  }
  // No local rank can enter the operation a window later before this one has completed.
  if (learner_ && posted.seq <= memory_.ledger().committed())
    learner_->follow(posted.seq, posted.operation, memory_.header().stats);
  copier_.complete(posted);

  Request& request = *posted.request;
  const bool last = posted.seq == request.last_seq;
  bytes_in_flight_ -= posted.operation.bytes();
  in_flight_.erase(in_flight_.begin());
  restart_deadline(now);
  if (last) {
    closed_ = request.call.kind == Kind::kFree;
    if (!request.internal) history_.note_ended(request.number, true, now);
    ++completed_;
    request.ready = true;
    // A single node is its own quorum, so nobody gives up.
    if (group_->info.single_node()) succeed_up_to(request.last_seq);
  }
  return true;
}

void Communicator::deliver(const Posted& posted, ByteView small_result) {
  if (group_->runs_engine() &&
      engine::hands_back_to_copy(copier_.bytes_to_copy(posted), memory_.ledger(), posted.seq))
    process_->engine().hand_back();
  copier_.deliver(posted, small_result);
  if (posted.seq != posted.request->last_seq) return;
  if (posted.request->stages) posted.request->stages->finish();
  buffer_table::remove(*posted.request);
  input_guard_.note_delivered(posted.request->number);
}

bool Communicator::deliver_next() {
  if (delivered_ == in_flight_.size()) return false;
  Posted& posted = in_flight_[delivered_];
  Request& request = *posted.request;
  if (request.number > awaited_locally_ || !copier_.has_output(posted)) return false;
  deliver(posted, memory_.ledger().early_result(posted.seq).value_or(ByteView()));
  ++delivered_;
  if (posted.seq == request.last_seq) request.ready = true;
  return true;
}

bool Communicator::post_next(Time now) {
  if (!has_backlog() || raised_) return false;
  if (!stager_.slot_free() || memory_.ledger().frozen()) return false;
  Request& request = *queue_[unposted_];
  if (request.held) return false;
  if (request.stages && request.stages->next_is_due) {
    if (!in_flight_.empty()) return false;
    begin_next_stage(request);
  }
  const uint32_t ranks = group_->layout().rank_count();
  if (request.next_element == 0) {
    if (request.reads_earlier_output && delivered_ < in_flight_.size()) return false;
    call_shapes_ = memory_.ledger().shapes_for(stager_.last_posted() + 1);
    if (call_shapes_.front() == protocol::Shape{}) call_shapes_ = first_shapes_;
  }
  Operation operation = plan_operation(request.call, request.next_element, group_->layout(),
                                       process_->tuning(), group_->info.algorithm, call_shapes_,
                                       memory_.ledger().stragglers_for(stager_.last_posted() + 1));
  operation.counts_hash = request.counts_hash;
  const uint64_t vector_bytes = request.call.vector_elements(ranks) * operation.element_bytes();
  if (!engine::fits_window(bytes_in_flight_, operation.bytes(), vector_bytes,
                           most_bytes_in_flight_))
    return false;

  if (!group_->info.single_node()) {
    process_->engine().note_call(request.blocks &&
                                 (!operation.is_bulk() || operation.is_butterfly()));
  }
  // Once it is posted the others may succeed, so there must be room to remember it. Pieces of its
  // result may be copied out even while it is staged.
  Posted& posted = in_flight_.emplace_back(Posted{stager_.last_posted() + 1, operation, &request});
  try {
    Posted made = post(request, operation, now);
    made.copied_pieces = posted.copied_pieces;
    posted = made;
  } catch (const std::exception&) {
    in_flight_.pop_back();
    throw;
  }
  bytes_in_flight_ += operation.bytes();
  if (!request.blocks && !group_->info.single_node() && group_->info.scripted.covers(operation)) {
    sends_while_staging(*process_, *group_, operation)
        ? process_->engine().leave_plays(/*keeps_lease=*/true)
        : leave_plays();
    memory_.wake_engine(0);
  }
  if (!request.internal && request.number <= awaited_locally_)
    memory_.ledger().await_locally(stager_.last_posted());
  request.next_element += operation.count;
  if (request.next_element < request.call.vector_elements(ranks)) return true;
  if (request.stages && request.stages->has_next) {
    request.stages->next_is_due = true;
  } else {
    request.last_seq = stager_.last_posted();
    ++unposted_;
    if (!request.read_in_place) buffer_table::remove_inputs(request);
    request.kept_input = std::vector<std::byte>();
  }
  return true;
}

Posted Communicator::post(Request& request, const Operation& operation, Time now) {
  const Seq seq = stager_.last_posted() + 1;
  const bool is_scripted = group_->info.scripted.covers(operation);
  shm::Exchange* parcels = nullptr;
  if (operation.call.kind == Kind::kHalo) {
    next_input(request, operation);
    parcels = &player_->exchanges().open(seq, operation.call, request.lists());
    stager_.note_use(parcels->bytes(), now);
    if (parcels->has_short_shipments()) process_->engine().note_short_parcel();
  }
  size_t rows = 0;
  if (is_scripted && !exchange_.carries(operation)) {
    CommPlayer::Call call = player_->prepare(seq, operation);
    if (parcels != nullptr && parcels->script()) call.exchange = parcels;
    call.spins = request.blocks && process_->core_budget().own_core;
    rows = call.pieces ? call.pieces->rows().size() : 0;
    process_->engine().players().post(*player_, std::move(call));
  }
  Posted posted = stager_.post(request, operation, rows, now);
  posted.parcels = parcels;
  return posted;
}

bool Communicator::play(Time now) {
  Players& players = process_->engine().players();
  if (!players.take_turn(now, Players::Caller::kRank)) return false;
  if (players.has_unsent()) process_->engine().wake();
  return true;
}

bool Communicator::help(Time now, WorkScope scope) {
  if (exchange_.in_use() && only_exchanges()) return false;
  const Seq last = stager_.last_posted();
  return std::ranges::any_of(engine::kWorkOrder, [&](engine::WorkKind work_kind) {
    if (scope == WorkScope::kIdleDriver && !engine::suits_idle_driver(work_kind)) return false;
    switch (work_kind) {
      case engine::WorkKind::kOnwardTake:
        return !group_->info.single_node() && reducer_.run_take(engine::TakeOrder::kOnward);
      case engine::WorkKind::kStayingTake:
        return !group_->info.single_node() && reducer_.run_take(engine::TakeOrder::kStaying);
      case engine::WorkKind::kTask:
        return group_->info.single_node() ? reducer_.commit(last) : reducer_.run_task();
      case engine::WorkKind::kFinalFold:
        return reducer_.fold_final(last);
      case engine::WorkKind::kCopyResult:
        return copy_ahead();
      case engine::WorkKind::kEarlyFold:
        return reducer_.fold_early(last, now, fold_delay());
    }
    return false;
  });
}

void Communicator::check_health(Time now) {
  if (const protocol::Complaint* complaint = reducer_.complaint(stager_.last_posted()))
    raise([&] { return *complaint; });
  if (const auto complaint = in_flight_.empty() || raised_
                                 ? std::nullopt
                                 : exchange_.complaint(in_flight_.front().seq))
    raise([&] { return *complaint; });

  if (player_) check_entries();

  const Duration deadline = process_->settings().deadline;
  if (deadline > 0s && process_->watchdog().running_time(now) > oldest_since_ + deadline)
    enforce_deadline();
}

void Communicator::check_entries() {
  const Seq seq = memory_.ledger().committed() + 1;
  if (seq > stager_.last_posted()) return;
  if (const auto complaint = shm::mismatch_in_script(memory_, group_->info, seq))
    raise([&] { return *complaint; });
}

void Communicator::restart_deadline(Time now) {
  if (process_->settings().deadline > 0s) oldest_since_ = process_->watchdog().running_time(now);
}

void Communicator::declare_overdue(const Request& request) {
  const std::lock_guard lock(mutex_);
  if (!request.pending()) return;
  if (!in_flight_.empty()) memory_.ledger().declare_overdue(in_flight_.front().seq);
  enforce_deadline();
}

// The watchdogs find ranks that are stopped. Between nodes, the engines find those that are absent,
// but they know nothing of an operation that still waits for its slot.
void Communicator::enforce_deadline() {
  if (memory_.ledger().frozen()) return;  // Even a punctual rank cannot enter any more.
  const Seq overdue = in_flight_.empty() ? stager_.last_posted() + 1 : in_flight_.front().seq;
  if (process_->settings().wait_for_stopped) {
    protocol::recovery::RecoveryBoard(memory_.recovery(), memory_.local_ranks(),
                                      group_->members.size(), group_->local_index())
        .note_overdue(overdue);
  }
  if (!group_->info.single_node() && !in_flight_.empty()) return;
  std::vector<Rank> absent = group_->absent_ranks(overdue);
  if (!absent.empty()) raise([&] { return protocol::deadline_missed(absent); });
}

template <typename MakeComplaint>
void Communicator::raise(MakeComplaint make) noexcept {
  if (!raised_.exchange(true))
    retry_on_bad_alloc([&] { process_->watchdog().raise(group_->id(), make()); });
}

void Communicator::abort(const char* reason) noexcept {
  // A frozen communicator is failing already, and this rank is not to blame.
  if (memory_.ledger().frozen()) return;
  raise([&] { return protocol::Complaint{LC_CAUSE_ABORTED, {group_->info.rank}, reason}; });
}

void Communicator::abort(const std::exception& error) noexcept {
  if (!raised_ && !memory_.ledger().frozen())
    retry_on_bad_alloc([&] { abort(lc::describe(error).c_str()); });
}

void Communicator::report_lost(Rank rank, const char* reason) noexcept {
  if (memory_.ledger().frozen()) return;
  raise([&] { return protocol::Complaint{LC_CAUSE_LOST, {rank}, reason}; });
}

uint64_t Communicator::calls() const {
  const std::lock_guard lock(mutex_);
  return calls_;
}

bool Communicator::release(const void* shared_result) {
  const std::lock_guard lock(mutex_);
  return copier_.release(shared_result);
}

std::string Communicator::dump() {
  const std::lock_guard lock(mutex_);
  return dump_locked(monotonic_now());
}

std::string Communicator::dump_locked(Time now) {
  std::string text =
      fmt::format("latecomer: {}, communicator {:016x}:\n{}", name_self(*process_, *group_),
                  group_->id(), history_.to_text(now));
  memory_.ledger().commit_through(memory_.ledger().last_decided_alone());
  if (stager_.last_posted() > memory_.ledger().committed()) {
    text += fmt::format("  {}\n", describe_wait(*process_, *group_));
  }
  return text;
}

}  // namespace lc::runtime
