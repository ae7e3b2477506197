// How a thread waits on a communicator: what it waits for, and when it spins, drives or sleeps.

#include <ranges>

#include "base/cache.hpp"
#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "engine/rules.hpp"
#include "runtime/communicator.hpp"
#include "runtime/staging_breaks.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;
using Lent = shm::CoreLoan::Lent;

// Enough to fold, commit and complete a small operation for one lock and one look at the clock.
constexpr int kTasksPerStep = 3;
// A rank that leaves an operation to the last arriver still checks this often for failures and
// early folds.
constexpr Duration kLongestPassiveWait = 20us;
// Most agreements end within this, and one rank of many that yields meanwhile delays them all.
constexpr Duration kFirstPassiveWait = 80us;
constexpr int kPollsPerClockRead = 32;
constexpr Duration kLongestIdleHookDelay = 300us;
constexpr Duration kLongestSleepWithIdleHook = 500us;
constexpr Duration kLongestSleepInALongWait = 1s;

}  // namespace

void Communicator::run(Request& request) {
  request.blocks = true;
  {
    const std::lock_guard lock(mutex_);
    enqueue(request);
  }
  block_on(request);
}

void Communicator::run_for(Request& request, Duration patience) {
  request.blocks = request.may_be_left = true;
  request.keeper = keeper_;
  std::unique_lock lock(mutex_);
  enqueue(request);
  lock.unlock();
  wait(request, monotonic_now() + patience);
  if (!group_->info.single_node()) process_->engine().note_return();
  if (!request.pending()) return;
  lock.lock();
  leave_to_others();
}

void Communicator::run_and_hold(Request& first, Request& second) {
  first.blocks = second.blocks = second.held = true;
  {
    const std::lock_guard lock(mutex_);
    enqueue(first);
    retry_on_bad_alloc([&] { enqueue(second); });
  }
  block_on(first);
}

void Communicator::run_held(Request& second) {
  {
    const std::lock_guard lock(mutex_);
    second.held = false;
    restart_deadline(monotonic_now());
  }
  block_on(second);
}

void Communicator::block_on(Request& request) {
  wait(request);
  if (!group_->info.single_node()) process_->engine().note_return();
}

void Communicator::wait(Request& request, Time limit) {
  if (request.ready) {
    const std::lock_guard lock(mutex_);
    if (conclude(request)) return;
  }
  work_until([&] { return conclude(request); }, true, limit);
}

void Communicator::test(Request& request) {
  {
    const std::lock_guard lock(mutex_);
    while (!conclude(request) && progress(monotonic_now(), WorkScope::kWholeNode)) {
    }
  }
  if (request.pending()) let_others_advance();
}

// The caller may do nothing but test, which is then a wait like any other.
void Communicator::let_others_advance() {
  call_idle_hook(&test_is_in_idle_hook_);
  if (!process_->core_budget().own_core) std::this_thread::yield();
}

// An exception from the program's hook must not end a wait: the request would stay in the queue.
void Communicator::call_idle_hook(std::atomic<bool>* in_test) {
  try {
    process_->idle_hook().call(in_test);
  } catch (const std::exception& error) {
    abort(error);
  } catch (...) {
    abort("its idle callback threw an exception");
  }
}

void Communicator::wait_local(Request& request, Time limit) {
  const auto is_ready = [&] { return request.ready || !request.pending(); };
  std::unique_lock lock(mutex_);
  await_locally(request);
  const bool puts_off = may_put_off_agreements();
  lock.unlock();
  if (puts_off) {
    const Exchanges::PutOff put_off(&player_->exchanges());
    work_until(is_ready, true, std::min(limit, monotonic_now() + Exchanges::kPutOffFor));
    if (is_ready()) return;
  }
  work_until(is_ready, true, limit);
  leave_unconfirmed();
}

// An agreement costs more than a short halo, and without a spare core that comes out of the ranks'
// time. So halos that nobody waits for share the messages of the next call that somebody does.
bool Communicator::may_put_off_agreements() const {
  const CoreBudget& budget = process_->core_budget();
  return !group_->info.single_node() && budget.own_core && !budget.spare_cores &&
         process_->settings().over_tcp() && !has_backlog() &&
         in_flight_.size() <= protocol::kWindow / 2 &&
         std::ranges::all_of(in_flight_, &Posted::parcels);
}

// That is quicker than waking the engine's thread.
void Communicator::send_parcels() {
  ProgressEngine& engine = process_->engine();
  const Time now = monotonic_now();
  engine.players().take_turn(now, Players::Caller::kRank);
  if (engine.players().has_unsent()) engine.take_turn(now);
  engine.leave_plays();
}

void Communicator::test_local(Request& request) {
  {
    const std::lock_guard lock(mutex_);
    await_locally(request);
    while (!request.ready && request.pending() &&
           progress(monotonic_now(), WorkScope::kWholeNode)) {
    }
  }
  leave_unconfirmed();
  if (!request.ready && request.pending()) let_others_advance();
}

// Asks to be woken when the output is there. That is pointless for operations before one whose
// commit the rank must wait for anyway.
void Communicator::await_locally(const Request& request) {
  awaited_locally_ = std::max(awaited_locally_, request.number);
  for (const Posted& posted : std::views::reverse(in_flight_)) {
    if (posted.request->number > request.number) continue;
    memory_.ledger().await_locally(posted.seq);
    if (copier_.needs_commit(posted)) break;
  }
}

// The user is returning to its computation, and other nodes and ranks still need this rank's part
// done.
void Communicator::leave_unconfirmed() {
  group_->info.single_node() ? memory_.header().wait_queue.wake() : process_->engine().hand_back();
}

void Communicator::agree() {
  const uint64_t last = calls();
  const auto concluded = [&] {
    if (completed_ < queue_.size() && queue_[completed_]->number <= last) return false;
    return completed_ == 0 || conclude(*queue_[completed_ - 1]);
  };
  work_until(concluded, true);
  const std::lock_guard lock(mutex_);
  if (!failure_ || failure_->sequence > last) return;
  failure_told() = true;
  throw Error(LC_ERR_FAILED, first_error_);
}

void Communicator::stream_backlog() {
  std::unique_lock lock(mutex_);
  while (backlog_or_stop_.wait(lock, [&] { return stopping_ || has_backlog(); }), !stopping_) {
    lock.unlock();
    work_until([&] { return stopping_ || !has_backlog(); }, false);
    memory_.header().wait_queue.wake();
    lock.lock();
  }
}

template <typename Done>
void Communicator::work_until(Done done, bool may_spin, Time limit) {
  Spinner spinner = make_spinner();
  const bool drives = may_spin && takes_over_engine();
  if (drives && confirm_at_once(done)) return;
  shm::CoreLoan* loan = may_spin ? loan_of_core() : nullptr;
  const int most_tasks = group_->info.single_node() ? kTasksPerStep : 1;
  bool finished = false;
  bool engine_idle = false;
  bool work_may_be_left = false;
  uint64_t bytes_left = 0;
  Time hook_due = kNever;
  WorkScope scope = WorkScope::kWholeNode;
  const Duration look_period = engine::look_period(group_->local_index(), memory_.local_ranks());
  Time next_look{};
  Time first_sleep = kNever;
  bool carries = false;  // Its parcels need the engine's turns, though it does not drive.
  const auto step = [&](Time now) {
    const std::lock_guard lock(mutex_);
    const bool looks = now >= next_look;
    scope = !looks   ? WorkScope::kOwnResults
            : drives ? scope_of_driver(engine_idle)
                     : WorkScope::kWholeNode;
    int tasks = 0;
    while (tasks < most_tasks && !done() && progress(now, scope)) ++tasks;
    const bool advanced = tasks > 0;
    if (looks && !advanced) next_look = now + look_period;
    finished = done();
    bytes_left = bytes_in_flight_;
    carries = may_spin && !drives && carries_parcels();
    if (advanced) spinner.note_progress();
    return advanced || finished;
  };
  set_awake(true);
  while (!finished) {  // NOLINT(bugprone-infinite-loop): step sets it.
    may_spin ? watch_only_operation() : mutex_.let_waiters_in();
    const bool has_turns = !(may_spin && watch_agreement(spinner, drives)) && (drives || carries);
    const Time now = monotonic_now();
    const bool is_spared = scope != WorkScope::kWholeNode;
    engine_idle = !has_turns || !drive_engine(now, is_spared);
    if (!engine_idle) spinner.note_progress();
    work_may_be_left = step(now);
    const Lent lent = loan && !finished
                          ? loan->lend_for_a_turn(group_->engine_of(group_->info.node()))
                          : Lent::kNo;
    if (lent == Lent::kUsed) spinner.note_progress();
    if (now >= limit) break;
    if (work_may_be_left) continue;
    if (may_spin) call_idle_hook_if_due(now, spinner, hook_due, limit);
    if (may_spin && (lent == Lent::kNo ? spinner.spin(now) : spinner.goes_on(now))) continue;
    if (loan) loan->end();
    next_look = {};
    first_sleep = std::min(first_sleep, now);
    sleep_unless(step, drives || carries,
                 std::min(time_to_sleep(now, now - first_sleep), limit - now));
  }
  set_awake(false);
  if (loan) loan->end();
  if (carries || (drives && engine::hands_back_to_return(bytes_left)))
    process_->engine().hand_back();
  if (!group_->info.single_node()) {
    leave_work_to_engine();
  } else if (work_may_be_left && !finished) {
    memory_.header().wait_queue.wake();
  }
}

// Other nodes wait for a piece that has just been made, and more rows may be ready. Reading would
// put those off by milliseconds.
bool Communicator::drive_engine(Time now, bool is_spared) {
  ProgressEngine& engine = process_->engine();
  if (engine.has_pieces_to_send() && engine.send_rows(now)) return true;
  return engine.take_turns(now, is_spared) || engine.run_io();
}

Spinner Communicator::make_spinner() const {
  const CoreBudget& budget = process_->core_budget();
  const bool own_core = engine::rank_has_own_core(budget.own_core, budget.spare_cores,
                                                  memory_.header().link_policy.load().needs_cores);
  const std::lock_guard lock(mutex_);
  if (own_core || !group_->info.single_node())
    return {own_core, engine::spin_time(own_core), engine::least_spin_time(bytes_in_flight_)};
  return {false, engine::spin_time(engine::takes_turns(budget.ranks_to_a_core, bytes_in_flight_))};
}

// The hook may take as long as a hop, so it is put off while things move, but not for long. On a
// shared core it is always put off: MPI's yields too, which would cost a second round of turns.
void Communicator::call_idle_hook_if_due(Time now, const Spinner& spinner, Time& due, Time limit) {
  due = std::min(due, now + kLongestIdleHookDelay);
  if (now < due && !spinner.has_waited_long(now)) return;
  due = kNever;
  call_idle_hook(limit == kNever ? nullptr : &test_is_in_idle_hook_);
}

template <typename Step>
void Communicator::sleep_unless(Step step, bool drives, Duration timeout) {
  set_awake(false);
  if (drives) process_->engine().hand_back();
  if (!group_->info.single_node()) process_->engine().leave_plays();
  memory_.header().wait_queue.sleep_unless([&] { return step(monotonic_now()); }, timeout);
  set_awake(true);
}

// Driving the engine just for this would keep the engine's thread away for a whole lease, while
// this rank copies its next input.
template <typename Done>
bool Communicator::confirm_at_once(Done done) {
  const std::lock_guard lock(mutex_);
  while (delivered_ > 0 && !done() && progress(monotonic_now(), WorkScope::kOwnRequests)) {
  }
  return done();
}

bool Communicator::takes_over_engine() {
  if (!group_->runs_engine()) return false;
  const CoreBudget& core_budget = process_->core_budget();
  const std::lock_guard lock(mutex_);
  const bool is_main = group_->local_index() == 0;
  if (!is_main && !group_->all_ranks_send() && !engine_carries_pieces()) return false;
  if (is_main && ranks_lend_cores() && process_->engine().start_io_threads(*group_)) return true;
  if (engine::rank_drives(core_budget.own_core, core_budget.spare_cores, bytes_in_flight_))
    return true;
  process_->engine().hand_back();  // It may have driven for an earlier call.
  return false;
}

bool Communicator::engine_carries_pieces() const {
  const bool divided = std::ranges::any_of(in_flight_, [&](const Posted& posted) {
    return protocol::is_divided(posted.operation, group_->info.engines);
  });
  return engine::carries_pieces(group_->local_index(), divided);
}

bool Communicator::ranks_lend_cores() { return lends_cores(*process_, *group_, bytes_in_flight_); }

shm::CoreLoan* Communicator::loan_of_core() {
  if (group_->info.single_node() || group_->runs_engine()) return nullptr;
  const std::lock_guard lock(mutex_);
  return ranks_lend_cores() ? runtime::loan_of_core(*group_) : nullptr;
}

Communicator::WorkScope Communicator::scope_of_driver(bool idle) {
  const bool spared = engine::spares_driver(memory_.awake_ranks(), engine_carries_pieces());
  return !spared ? WorkScope::kWholeNode : idle ? WorkScope::kIdleDriver : WorkScope::kOwnResults;
}

// With one short operation in flight there is no work to look for. An exchange needs only the
// others' posts. One piece is work for one rank, and the last to arrive is at it already: any other
// that looked at the slot would only take cache lines away from it.
void Communicator::watch_only_operation() {
  if (!group_->info.single_node() || !process_->core_budget().own_core) return;
  std::unique_lock lock(mutex_);
  if (in_flight_.size() != 1 || has_backlog()) return;
  if (in_flight_.front().parcels != nullptr &&
      in_flight_.front().request->number <= awaited_locally_)
    return;
  const Posted& posted = in_flight_.front();
  const Seq seq = posted.seq;
  if (posted.exchanged) {
    lock.unlock();
    return poll_briefly([&] { return exchange_.all_entered(seq); });
  }
  if (posted.operation.piece_count() > 1 || posted.ticket + 1 == memory_.local_ranks()) return;
  lock.unlock();
  const shm::SharedHeader& header = memory_.header();
  poll_briefly(
      [&] { return header.ledger.committed() >= seq || header.left_to_others.load() >= seq; });
}

// While only short scripts are in flight, nothing matters until the next commit but their rows and
// datagrams. This plays them until then, or for a short while. Returns false if the engine's turns
// are needed too.
//
// Each request would wake the engine's thread, just when its rank may come to wait. So a rank that
// waits for one takes a turn of the engine when it is first idle, for the sake of the lease.
bool Communicator::watch_agreement(Spinner& spinner, bool drives) {
  if (!player_ || group_->info.single_node() || player_->expects_frames()) return false;
  std::unique_lock lock(mutex_);
  const auto is_short_script = [&](const Posted& posted) {
    return !posted.operation.is_bulk() && group_->info.scripted.covers(posted.operation) &&
           !awaits_frames(posted);
  };
  if (in_flight_.empty() || !std::ranges::all_of(in_flight_, is_short_script)) return false;
  const Seq seq = in_flight_.front().seq;
  // A request that has completed may be the very one that is awaited.
  const bool may_stay =
      completed_ == 0 && !has_backlog() && process_->core_budget().own_core && !awaits_parcels();
  const bool blocks = in_flight_.front().request->blocks;
  bool wants_lease = drives && !blocks;
  const bool is_new = std::exchange(last_watched_, seq) != seq;
  lock.unlock();
  Players& players = process_->engine().players();
  if (blocks) players.take_socket_back();
  const bool is_patient = is_new && !memory_.header().link_policy.load().needs_cores;
  const Duration longest = is_patient ? kFirstPassiveWait : kLongestPassiveWait;
  Time now = monotonic_now();
  for (Time limit = now + longest; may_stay && now < limit; now = monotonic_now()) {
    if (memory_.ledger().committed() >= seq || players.has_unsent()) break;
    if (players.take_turn(now, Players::Caller::kPatientRank)) {
      spinner.note_progress();
      limit = now + longest;
    } else if (std::exchange(wants_lease, false) && process_->engine().take_turn(now)) {
      return false;
    }
  }
  return !players.has_unsent() && !process_->engine().has_backlog();
}

// Whether this process has frames of a halo to read or write, and a core of its own for that.
bool Communicator::carries_parcels() const {
  if (group_->info.single_node() || !process_->core_budget().own_core) return false;
  ProgressEngine& engine = process_->engine();
  return engine.has_backlog() || engine.players().has_unsent() ||
         std::ranges::any_of(in_flight_, [&](const Posted& each) { return awaits_frames(each); });
}

// Only its sender knows how a parcel comes. So a rank looks for any that its thread would not see.
bool Communicator::awaits_frames(const Posted& posted) const {
  return posted.parcels != nullptr && posted.parcels->has_rows_left() &&
         (posted.parcels->expects_frames() || player_->expects_frames() ||
          process_->engine().thread_is_away(monotonic_now()));
}

// Whether the rank has more to do for a halo than to wait for its commit.
bool Communicator::awaits_parcels() const {
  return std::ranges::any_of(std::span(in_flight_).subspan(delivered_), [&](const Posted& posted) {
    return posted.parcels != nullptr &&
           (!posted.parcels->is_copied() || posted.request->number <= awaited_locally_);
  });
}

template <typename Done>
void Communicator::poll_briefly(Done done) {
  Time limit = kNever;
  for (int poll = 1; !done(); ++poll) {
    relax();
    if (poll % kPollsPerClockRead != 0) continue;
    const Time now = monotonic_now();
    if (now >= limit) return;
    limit = std::min(limit, now + kLongestPassiveWait);
    call_idle_hook(&test_is_in_idle_hook_);
  }
}

void Communicator::set_awake(bool awake) {
  if (!group_->info.single_node()) memory_.team_of(group_->local_index()).awake += awake ? 1 : -1;
  if (player_) process_->engine().players().note_waiting(awake);
}

void Communicator::leave_plays() {
  const auto is_short = [&](const Posted& posted) {
    return !group_->info.scripted.covers(posted.operation) ||
           (!posted.operation.is_bulk() && posted.parcels == nullptr);
  };
  process_->engine().leave_plays(!in_flight_.empty() && std::ranges::all_of(in_flight_, is_short));
}

// Wakes the engine, which may have gone to sleep expecting this rank to make the sums. A body may
// land before any rank has entered its operation.
void Communicator::leave_work_to_engine() {
  if (process_->engine().players().is_busy()) {
    const std::lock_guard lock(mutex_);
    const bool puts_off = !in_flight_.empty() && may_put_off_agreements();
    const Exchanges::PutOff put_off(puts_off ? &player_->exchanges() : nullptr);
    leave_plays();
  }
  for (uint32_t number = 0; number < group_->info.engines; ++number) {
    if (memory_.header().takes[number].has_unclaimed()) memory_.engine_host(number).wake_engine();
  }
  if (memory_.is_open(memory_.ledger().committed() + 1)) {
    if (memory_.awake_ranks() == 0) memory_.wake_engines(group_->info.engines);
  } else if (group_->runs_engine() && engine::sends_after_commit(memory_.ledger())) {
    process_->engine().hand_back();
  }
}

// Commits and failures wake a sleeper. Nothing does for a deadline, or when a quarantine ends. And
// one rank of a node keeps looking for calls that do not match.
Duration Communicator::time_to_sleep(Time now, Duration waited) {
  const std::lock_guard lock(mutex_);
  const bool must_look =
      group_->local_index() == 0 || completed_ > 0 || process_->settings().deadline > 0s;
  const Duration longest =
      must_look ? kLongestSleep : std::clamp(4 * waited, kLongestSleep, kLongestSleepInALongWait);
  Time wake_at = now + (process_->idle_hook().is_wanted() ? kLongestSleepWithIdleHook : longest);
  // One timer for the early folds is enough, so the latest rank to arrive keeps it.
  if_memory_allows([&] {
    for (const Posted& posted : in_flight_) {
      shm::OpState* op_state =
          posted.operation.is_bulk() && !posted.exchanged ? reducer_.op_state(posted.seq) : nullptr;
      if (op_state && op_state->count_entries() == posted.ticket + 1)
        wake_at = std::min(wake_at, op_state->early_due(fold_delay()));
      if (op_state) wake_at = std::min(wake_at, op_state->neglect_due(fold_delay()));
    }
  });
  return std::max<Duration>(wake_at - now, 1us);
}

}  // namespace lc::runtime
