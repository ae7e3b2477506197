#include "runtime/progress_engine.hpp"

#include <sys/prctl.h>

#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "engine/rules.hpp"
#include "engine/turn.hpp"
#include "runtime/turn_timer.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;
using engine::kLinkCheckPeriod;

// Of a turn that only posts its long reads and writes, and of one of those or a sum.
constexpr Duration kLongestTurn = 25us;
constexpr Duration kLongestWork = 2ms;
constexpr Duration kSlotCheckPeriod = 100us;
constexpr int kMostTurnsInARow = 16;
// Long enough that faulting the pages in again is never a noticeable share of the time.
constexpr Duration kTrimEvery = 10s;

protocol::Pacing pacing_from(const Settings& settings) {
  if (const auto pacing = protocol::Pacing::parse(settings.pacing)) return *pacing;
  throw Error(LC_ERR_ARGUMENT, "LATECOMER_PACING must be auto, off or a size such as 256K");
}

protocol::Pacer::Backlog backlog_of(const Settings& settings) {
  using enum protocol::Pacer::Backlog;
  return settings.over_tcp() ? kUntilLeft : kUntilAcknowledged;
}

bool may_share_slots(const ProgressEngine::Dependencies& deps) {
  const std::vector<uint32_t>& node_of = deps.roster.node_of;
  const uint32_t local_ranks = std::ranges::count(node_of, node_of[deps.roster.self]);
  return engine::shares_slots(deps.core_budget.own_core, local_ranks) &&
         deps.self.slots().has_room();
}

}  // namespace

ProgressEngine::ProgressEngine(Dependencies dependencies, std::unique_ptr<net::Transport> transport,
                               std::unique_ptr<DatagramCarrier> datagrams)
    : deps_(dependencies),
      shares_slots_(may_share_slots(deps_)),
      players_(deps_.watchdog, deps_.paths, std::move(datagrams),
               SlotFabric::of(deps_.settings, deps_.roster), deps_.self.doorbell_fd()),
      pacer_(pacing_from(deps_.settings), backlog_of(deps_.settings),
             deps_.core_budget.spare_cores ? protocol::Pacer::Driver::kHasOwnCore
                                           : protocol::Pacer::Driver::kSharesCore),
      transport_(std::move(transport)) {
  if (shares_slots_) {
    transport_->take_slabs_from([&slots = deps_.self.slots()](size_t bytes) {
      const std::shared_ptr<const shm::Mapping> slab = slots.add_slab(bytes);
      return net::Slab{{slab->data(), bytes}, slab};
    });
  }
  // A reader that stages, or shares its core, is away for long. A full buffer drops segments.
  if (deps_.tuning.scripted.long_sums) transport_->expect_bursts(protocol::kOperationBytes);
  const bootstrap::Roster& roster = deps_.roster;
  transport_->start(
      roster.self, [&roster](JobRank rank) { return roster.cards.at(rank).transport; }, roster.key,
      players_.wake_fd());
  transport_->know_nodes({roster.node_of, [this](JobRank peer) { return members_with(peer); }});
  enlist_for_exit();
}

ProgressEngine::~ProgressEngine() {
  delist_for_exit();
  if (!thread_.joinable()) return;
  io_threads_.clear();
  stopping_ = true;
  hand_back();
  deps_.self.wake_engine();
  thread_.join();
}

void ProgressEngine::attach(std::shared_ptr<const Group> group) {
  const CommId id = group->id();
  submit({id, std::move(group)});
}

void ProgressEngine::detach(CommId id) { submit({id, nullptr}); }

void ProgressEngine::start() {
  thread_.start("lc-standby", [this] {
    prepare_thread();
    stand_by();
    if (!has_served_) return;
    ::prctl(PR_SET_NAME, "lc-engine");
    run();
  });
}

void ProgressEngine::submit(Command command) {
  const std::lock_guard lock(mutex_);
  commands_.push_back(std::move(command));
  commands_waiting_ = true;
  has_served_ = true;
  deps_.self.wake_engine();
}

void ProgressEngine::prepare_thread() const {
  // The thread may use any of the node's cores: its own rank's core is the busy one when that rank
  // is late.
  ::sched_setaffinity(0, sizeof(cpu_set_t), &deps_.core_budget.node_cpus);
  ::prctl(PR_SET_TIMERSLACK, 1000);
  // With local completion every core computes, while other nodes wait for what this one has to
  // send.
  prefer_short_time_slices();
}

void ProgressEngine::run() {
  Spinner spinner(deps_.core_budget.spare_cores, engine::spin_time(deps_.core_budget.spare_cores));
  for (bool naps = false; !stopping_;) {
    const Time now = monotonic_now();
    const bool leased = is_leased(now);
    naps = leased ? naps && lease_.allows_nap(now) : work(spinner);
    if (naps) {
      lease_given_back_.sleep_unless([&] { return !lease_.allows_nap(now); },
                                     engine::DriverLease::kNap);
    } else if (leased) {
      const bool attended = pieces_are_attended();
      lease_given_back_.sleep_unless(
          [&] { return !is_leased(now) || attended != pieces_are_attended(); },
          attended ? kLongestWork : lease_.time_to_next_look(now));
    }
  }
  try {
    const std::lock_guard lock(turn_mutex_);
    if (!failure_) drain();
  } catch (const std::exception&) {
    // The watchdog also tells the peers that this process has ended.
  }
}

// Ranks usually wait again just after they have staged. A turn that wrote all they have left would
// keep them from the engine for milliseconds, so the thread then does one write at a time.
bool ProgressEngine::take_threads_turn(bool may_sleep) {
  if (failure_) return run_commands(), false;
  is_driven_ = false;
  if (lenders_have_left_.exchange(false)) {
    transport_->defer_io(true);
    const bool progressed = run_turn(monotonic_now(), /*may_sleep=*/false);
    post_io();
    if (run_io() || progressed) lenders_have_left_ = true;
    return true;
  }
  transport_->defer_io(false);
  while (run_io()) continue;
  if (may_sleep) deps_.self.set_engine_asleep(true);
  const bool progressed = run_turn(monotonic_now(), may_sleep);
  if (may_sleep) deps_.self.set_engine_asleep(false);
  return progressed;
}

template <typename Work>
bool ProgressEngine::drive(Time now, Work work) {
  // The caller's wait may have a limit, so it leaves a quarantine to the engine's own thread.
  if (deps_.watchdog.is_in_quarantine(now)) return false;
  lease_.renew(now);
  const std::unique_lock lock(turn_mutex_, std::try_to_lock);
  if (!lock) {
    deps_.self.wake_engine();
    return false;
  }
  try {
    if (failure_) return run_commands(), false;
    is_driven_ = true;
    if (!is_driver()) driver_ = std::this_thread::get_id();
    return work();
  } catch (const std::exception& error) {
    abort_all(error);
    return false;
  }
}

bool ProgressEngine::take_turns(Time now, bool is_spared) {
  return drive(now, [&] {
    transport_->defer_io(io_threads_at_work_ > 0);
    const bool progressed = run_turn(now, /*may_sleep=*/false);
    int more = progressed && is_spared && !over_tcp_ ? kMostTurnsInARow : 1;
    while (--more > 0 && run_turn(monotonic_now(), /*may_sleep=*/false)) lease_.extend(now_);
    return post_io() || progressed;
  });
}

bool ProgressEngine::send_rows(Time now) {
  return drive(now, [&] {
    now_ = now;
    const bool had_rows = players_.has_unsent() && pace_rows();
    return send_envelopes() || had_rows;
  });
}

// No more than the cores will soon take, since each keeps its connection from any other use.
bool ProgressEngine::post_io() {
  const uint32_t most = std::min(io_threads_at_work_ + 1, net::IoBoard::kPlaces);
  bool posted = false;
  for (; io_board_.waiting() < most; posted = true) {
    net::DeferredIo* io = transport_->claim_io();
    if (io == nullptr) break;
    io_board_.post(*io);
  }
  return posted;
}

bool ProgressEngine::is_unattended(Time now) const {
  return !lease_.is_held(now + engine::DriverLease::kLength - kLongestTurn);
}

// With all cores at long sums or writes, the thread would only get in their way.
bool ProgressEngine::is_leased(Time now) const {
  return lease_.is_held(io_threads_at_work_ > 0 || pieces_are_attended() ? now - kLongestWork
                                                                         : now);
}

bool ProgressEngine::start_io_threads(const Group& group) {
  const std::span<const Rank> ranks = group.info.local_ranks();
  const CoreBudget& budget = deps_.core_budget;
  std::optional<cpu_set_t> free_cpus;
  if (budget.node_cores >= 2 * std::ssize(ranks)) free_cpus = budget.node_cpus;
  const std::lock_guard lock(io_threads_mutex_);
  try {
    for (uint32_t i = 1; !io_threads_refused_ && i < ranks.size() && i < engine::kMostCoresAtLink;
         ++i) {
      io_threads_.try_emplace(group.members[ranks[i]], static_cast<IoThread::Engine&>(*this),
                              deps_.roster.self, group.memory->local_process(i), free_cpus);
    }
  } catch (const std::exception&) {
    io_threads_refused_ = true;
  }
  return !io_threads_refused_ && ranks.size() > 1;
}

// Their turns have kept the engine's thread away.
void ProgressEngine::end_io() {
  lenders_have_left_ = true;
  if (--io_threads_at_work_ > 0) return;
  const std::unique_lock lock(turn_mutex_, std::try_to_lock);
  if (!lock || has_work()) hand_back();
}

// The transport and the pacer may be in the middle of a change, and a message may have been lost,
// even one for a communicator that is yet to be made. So the engine stops for good: it only fails
// the communicators that it is given, and accuses nobody else. To its peers it looks paused.
void ProgressEngine::abort_all(const std::exception& error) noexcept {
  retry_on_bad_alloc([&] {
    if (!failure_) failure_ = describe(error);
    for (CommDriver& driver : drivers_.all()) driver.engine().abort(*failure_);
    for (const auto& [id, group] : groups_) {
      if (group->info.scripted.any() && group->local_index() >= group->info.engines)
        deps_.watchdog.raise(id, {LC_CAUSE_ABORTED, {group->info.rank}, *failure_});
    }
  });
}

// The last of the I/O threads will, if need be.
void ProgressEngine::hand_back() {
  if (io_threads_at_work_ > 0) return;
  lease_.give_back();
  lease_given_back_.wake();
}

void ProgressEngine::leave_plays(bool keeps_lease) {
  if (players_.needs_thread()) {
    if (lets_plays_wait()) return;
    if (!keeps_lease || players_.has_unsent()) {
      hand_back();
    } else if (players_.has_pieces()) {
      lease_given_back_.wake();  // Its sleep was meant for a rank that stays.
    }
    wake();
  } else if (players_.needs_reader() && !players_.leave_to_socket()) {
    wake();
  }
}

// The steps of one engine::Turn.
struct ProgressEngine::TurnHost {
  bool poll_engines() const { return self.poll_engines(); }
  bool send_envelopes() const {
    const bool had_writes = self.players_.post_writes(self.now_);
    const bool had_rows = self.pace_rows() || had_writes;
    const bool sent = self.send_envelopes();
    self.publish_backlog();
    return had_rows || sent;
  }
  void tell_ranks_of_commits() const {
    for (CommDriver& driver : self.drivers_.awake()) driver.engine().tell_ranks_of_commit();
  }
  bool help() const {
    // A rank that drives for a communicator without scripts plays none by itself.
    const bool plays = !self.is_driven_ || self.players_.needs_thread();
    const bool helped =
        (plays && self.players_.take_turn(monotonic_now(), Players::Caller::kEngine)) ||
        std::ranges::any_of(self.drivers_.awake(),
                            [&](CommDriver& driver) { return driver.help(self.now_); });
    if (helped) self.now_ = monotonic_now();
    return helped;
  }
  bool receive(bool idle) const {
    const bool sleeps = may_sleep && idle && !self.stopping_ && !self.is_leased(now);
    if (sleeps) self.players_.prepare_to_sleep();
    if (!sleeps) return self.receive(0ns);
    const Duration longest = self.time_to_sleep(now);
    return self.receive(self.players_.watches_slots() ? std::min(kSlotCheckPeriod, longest)
                                                      : longest);
  }

  ProgressEngine& self;
  Time now;
  bool may_sleep;
};

bool ProgressEngine::run_turn(Time now, bool may_sleep) {
  const TurnTimer timer(tally_);
  now_ = now;
  TurnHost host{*this, now, may_sleep};
  engine::Turn turn;
  while (!turn.over()) turn.take_step(host);
  has_backlog_.store(pacer_.has_envelopes() || transport_->backlog_bytes() > 0,
                     std::memory_order_relaxed);
  return turn.progressed();
}

bool ProgressEngine::poll_engines() {
  deps_.watchdog.await_reading(now_);
  if (commands_waiting_) run_commands();
  if (flushes_done_ != flushes_wanted_) flush_in_turn();
  if (std::exchange(lost_a_completion_, false)) throw std::bad_alloc();
  bool progressed = !completed_sends_.empty();
  while (!completed_sends_.empty()) {
    const auto [id, seq] = completed_sends_.pop();
    if (CommDriver* driver = drivers_.find(id)) driver->engine().handle_sent(now_, seq);
  }
  if (next_trim_ <= now_) trim_memory();
  players_.handle_timeout(now_);
  return drivers_.poll(now_) || progressed;
}

void ProgressEngine::trim_memory() {
  for (CommDriver& driver : drivers_.all()) driver.trim_memory();
  players_.trim_memory();
  next_trim_ = now_ + kTrimEvery;
}

bool ProgressEngine::receive(Duration timeout) {
  const Time start = over_tcp_ ? monotonic_now() : now_;
  has_timed_arrival_ = false;
  const net::Transport::Activity activity = transport_->poll(*this, timeout);
  if (!activity.unread) pacer_.handle_caught_up(start);
  if (activity.received) deps_.watchdog.note_data(start);
  if (activity.woken) deps_.self.drain_doorbell();
  return activity.progressed;
}

Duration ProgressEngine::time_to_sleep(Time now) {
  const bool awaits_room = pacer_.awaits_backlog() || players_.has_unsent();
  const bool is_idle = is_bystander() && !sends_short_parcels_ && !players_.has_open_exchanges();
  Time wake = now + (awaits_room ? kLinkCheckPeriod : is_idle ? kLongestIdleSleep : kLongestSleep);
  wake = std::min({wake, pacer_.poll_timeout(), players_.poll_timeout()});
  for (CommDriver& driver : drivers_.awake())
    wake = std::min({wake, driver.engine().poll_timeout(), driver.landings().poll_timeout()});
  return std::max(wake - now, 0ns);
}

void ProgressEngine::run_commands() {
  if (!commands_waiting_) return;
  std::unique_lock lock(mutex_);
  commands_waiting_ = false;
  const std::vector<Command> commands = std::exchange(commands_, {});
  lock.unlock();

  for (const Command& command : commands) {
    try {
      command.group ? begin_serving(command.group) : stop_serving(command.id);
    } catch (const std::exception& error) {
      if (!command.group) continue;
      stop_serving(command.id);
      retry_on_bad_alloc([&] {
        deps_.watchdog.raise(command.id,
                             {LC_CAUSE_ABORTED, {command.group->info.rank}, describe(error)});
      });
    }
  }
  has_drivers_ = drivers_.size() > 0;
  const size_t served = std::max(drivers_.size(), groups_.size());
  transport_->leave_time_for_verdicts(deps_.watchdog.timing().time_for_work(served));
}

void ProgressEngine::begin_serving(const std::shared_ptr<const Group>& group) {
  if (failure_) throw Error(LC_ERR_RESOURCE, *failure_);
  transport_->share_limits(std::min(group->info.engines, group->memory->local_ranks()));
  // A stall that began under a failed communicator must not cut short the new one's time.
  transport_->forgive([this](JobRank peer) { return group_in_use_with(peer) == nullptr; });
  survey_.forget();
  groups_[group->id()] = group;
  for (uint32_t number = 0; number < group->info.engines; ++number) {
    if (group->engine_of(group->info.node(), number) == deps_.roster.self)
      add_driver(group, number);
  }
}

void ProgressEngine::add_driver(const std::shared_ptr<const Group>& group, uint32_t number) {
  const protocol::Participant::Options options{.algorithm = group->info.algorithm,
                                               .deadline = deps_.settings.deadline,
                                               .tuning = deps_.tuning,
                                               .role = {number, group->info.engines},
                                               .stats = &group->memory->header().stats};
  const CommDriver::Services services{pacer_,
                                      tally_,
                                      deps_.watchdog,
                                      deps_.paths,
                                      deps_.core_budget,
                                      *transport_,
                                      deps_.settings.over_tcp(),
                                      players_};
  CommDriver& driver = drivers_.add(std::make_unique<CommDriver>(group, services, options));
  const CommId id = driver.id();
  std::erase_if(unexpected_, [&](Unexpected& unexpected) {
    if (unexpected.id == id)
      driver.handle_message(monotonic_now(), unexpected.from, std::move(unexpected.message));
    return unexpected.id == id;
  });
}

void ProgressEngine::stop_serving(CommId id) {
  if (const Group* group = find_group(id); group != nullptr && group->info.scripted.any()) {
    pacer_.cancel(id);
    players_.forget_frames(id);
  }
  groups_.erase(id);
  drivers_.remove_if([&](const CommDriver& driver) {
    const bool goes = driver.group().id() == id;
    if (goes) pacer_.cancel(driver.id());
    return goes;
  });
}

CommDriver* ProgressEngine::find(CommId id) {
  // A peer can learn that this process has made a communicator before this thread does.
  if (CommDriver* driver = drivers_.find(id)) return driver;
  run_commands();
  return drivers_.find(id);
}

const Group* ProgressEngine::find_group(CommId id) const {
  const auto found = groups_.find(id);
  return found != groups_.end() ? found->second.get() : nullptr;
}

void ProgressEngine::drain() {
  transport_->defer_io(false);
  while (run_io()) continue;
  const Time limit = monotonic_now() + deps_.settings.timeout / 16;
  deps_.self.drain_doorbell();
  pace_rows();
  send_envelopes();
  while (!transport_->drained() && monotonic_now() < limit) transport_->poll(*this, 1ms);
}

}  // namespace lc::runtime
