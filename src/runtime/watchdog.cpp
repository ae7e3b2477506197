#include "runtime/watchdog.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "base/spool.hpp"
#include "net/poller.hpp"
#include "runtime/interface_counter.hpp"

namespace lc::runtime {

namespace recovery = protocol::recovery;

namespace {

// More than a socket's buffer holds, so that nobody is judged while its heartbeat waits to be read;
// but a bound, so that a flood cannot keep the timers from running.
constexpr int kMaxDatagramsAtOnce = 4096;

constexpr Duration kReadingPollPeriod = std::chrono::microseconds(200);
constexpr Duration kQuarantinePollPeriod = std::chrono::milliseconds(2);
constexpr Duration kLinePollPeriod = std::chrono::milliseconds(10);
constexpr Duration kRetryPeriod = std::chrono::milliseconds(5);
constexpr const char* kThreadName = "lc-watchdog";
// More than the ranks that one is a proxy for, but only a few descriptors.
constexpr size_t kMostLocalProcessesOpen = 8;

constexpr size_t kGossipHeaderBytes = 24;
static_assert(kGossipHeaderBytes + recovery::max_state_bytes(recovery::kMaxRanks) <=
              net::DatagramSocket::kMaxBytes);

// But for its output, this process would be gone, and so it must seem to its peers. Its other
// threads may be found runnable, but a process without a thread of that name gets no proxy.
void seem_gone_while_exit_waits() {
  ::prctl(PR_SET_NAME, "lc-exiting");
  Spool::sleep_while_exit_waits();
  ::prctl(PR_SET_NAME, kThreadName);
}

std::vector<uint32_t> job_nodes_of(const Watchdog::Registration& registration,
                                   const bootstrap::Roster& roster) {
  const protocol::Layout job(roster.node_of, roster.switches);
  std::vector<uint32_t> job_nodes;
  for (NodeId node = 0; node < registration.layout->node_count(); ++node)
    job_nodes.push_back(
        job.node_of(registration.members[registration.layout->ranks_on(node).front()]));
  return job_nodes;
}

}  // namespace

// Passes an event to the supervisor, and has the thread act on it.
void Watchdog::notify(const auto& event) {
  std::unique_lock lock(mutex_);
  event(supervisor_, monotonic_now());
  lock.unlock();
  wake();
}

Watchdog::Watchdog(const bootstrap::Roster& roster, net::DatagramSocket& socket,
                   const Settings& settings, std::function<void()> doorkeeper)
    : socket_(socket),
      roster_(roster),
      doorkeeper_(std::move(doorkeeper)),
      timing_(settings.timeout, settings.startup_timeout, settings.path_setup),
      wake_fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      supervisor_(
          timing_, *this, monotonic_now(),
          [this](JobRank rank) { return ask_kernel(rank, &ProcessState::is_running); },
          {settings.wait_for_stopped, roster.self, roster.node_of,
           [this](JobRank rank) { return ask_kernel(rank, &ProcessState::is_stopped); },
           [this](uint32_t node, Time now) { return kernel_probes_.poll(node, now); },
           [this](uint32_t node) { kernel_probes_.close(node); }},
          [counter = InterfaceCounter(socket.endpoint().ip)] { return counter.received_bytes(); }),
      start_watch_(roster, timing_, *this, [this, waits = settings.wait_for_stopped](JobRank rank) {
        return waits ? std::nullopt : std::optional(name_of(rank).path());
      }) {
  if (!wake_fd_) throw_errno(LC_ERR_RESOURCE, "create an eventfd");
  if (roster.cards.size() > recovery::kMaxRanks) {
    throw Error(LC_ERR_RESOURCE,
                fmt::format("a job may have {} ranks at most", recovery::kMaxRanks));
  }
  socket.go_first();
  socket.start(
      roster.self, [&roster](JobRank rank) { return roster.cards.at(rank).control; }, roster.key);
  thread_.start(kThreadName, [this] { run(); });
  started_.wait(false);
}

Watchdog::~Watchdog() {
  retry_on_bad_alloc([&] {
    notify([&](recovery::Supervisor& supervisor, Time now) {
      supervisor.begin_exit(now);
      exiting_ = true;
    });
  });
  thread_.join();
}

bool Watchdog::watch(Registration registration) {
  const std::scoped_lock lock(callback_mutex_);
  return begin_watch(std::move(registration));
}

void Watchdog::withdraw(CommId id) {
  const std::scoped_lock lock(callback_mutex_, mutex_);
  supervisor_.withdraw(id);
  do {
    id = recovery::id_after_shrink(id);
  } while (registrations_.erase(id) > 0);
}

bool Watchdog::was_missed_after(CommId id) {
  const std::scoped_lock lock(mutex_);
  return supervisor_.was_missed_after(id);
}

std::optional<recovery::Verdict> Watchdog::await_verdict(CommId id) {
  bool is_awaited = false;
  notify([&](recovery::Supervisor& supervisor, Time now) {
    is_awaited = supervisor.begin_overtime(id, now);
  });
  for (; is_awaited; std::this_thread::sleep_for(kLinePollPeriod)) {
    const std::scoped_lock lock(mutex_);
    if (!supervisor_.is_in_overtime(id)) return supervisor_.verdict(id);
  }
  return std::nullopt;
}

void Watchdog::await_line(CommId id) {
  const auto is_open = [&] {
    const std::scoped_lock lock(mutex_);
    return supervisor_.line_is_open(id);
  };
  const Time limit = monotonic_now() + timing_.path_setup;
  while (monotonic_now() < limit && !is_open()) std::this_thread::sleep_for(kLinePollPeriod);
}

void Watchdog::raise(CommId id, protocol::Complaint complaint) {
  notify([&](recovery::Supervisor& supervisor, Time now) {
    supervisor.raise(id, std::move(complaint), now);
  });
}

void Watchdog::leave(CommId id) {
  {
    const std::scoped_lock lock(callback_mutex_, mutex_);
    registrations_.erase(id);
    if (!supervisor_.leave(id, monotonic_now())) return;
  }
  wake();
}

// The transport reports often on a congested link, so it must not take the mutex: an engine that
// lost its core while holding it would silence this process.
void Watchdog::report_stalled(JobRank peer) {
  stalled_.post(peer);
  wake();
}

void Watchdog::report_lost(JobRank peer, const std::string& reason, Culprit culprit) {
  lost_.post({peer, reason, culprit});
  wake();
}

bool Watchdog::is_in_quarantine(Time now) {
  while (read_at_.load() < now - timing_.longest_unread) {
    wake();
    std::this_thread::sleep_for(kReadingPollPeriod);
  }
  return in_quarantine_;
}

void Watchdog::await_reading(Time now) {
  while (is_in_quarantine(now)) std::this_thread::sleep_for(kQuarantinePollPeriod);
}

// A freeze ends the quarantine, so the ledger is read last.
bool Watchdog::may_return_success(const protocol::Ledger& ledger) {
  if (read_at_.load() < monotonic_now() - timing_.longest_unread) return false;
  return !in_quarantine_ && !(was_paused_ && ledger.frozen());
}

void Watchdog::send(JobRank to, ByteView datagram) {
  if (to < roster_.cards.size()) socket_.send(to, datagram);
}

// With the callbacks' mutex held.
bool Watchdog::begin_watch(Registration&& given) {
  const protocol::Ledger* ledger = given.ledger;
  const auto [entry, is_new] = registrations_.try_emplace(given.id, std::move(given));
  if (!is_new) return entry->second.ledger == ledger;
  const Registration& registration = entry->second;
  try {
    std::vector<uint32_t> job_nodes;
    if (timing_.path_setup > Duration(0)) job_nodes = job_nodes_of(registration, roster_);
    const auto job_node_count = static_cast<uint32_t>(roster_.hosts.size());
    const NodeId seam = recovery::find_seam(job_nodes, job_node_count);
    std::unique_lock lock(mutex_);
    if (supervisor_.remembers(registration.id)) {
      registrations_.erase(entry);
      return false;
    }
    const bool has_work = supervisor_.watch(
        {registration.id, registration.self, registration.layout, registration.members,
         registration.ledger, registration.shared, registration.starting, recovery::kCommitteeSeats,
         seam, std::move(job_nodes), job_node_count, registration.last_use, std::nullopt,
         registration.all_ranks_send});
    lock.unlock();
    if (has_work) wake();
    return true;
  } catch (...) {
    registrations_.erase(entry);  // Or the next attempt would take it for watched.
    throw;
  }
}

void Watchdog::look_through(JobRank rank, Fd proc_folder) {
  const std::scoped_lock lock(mutex_);
  proc_folders_.emplace(rank, std::move(proc_folder));
}

ProcessName Watchdog::name_of(JobRank rank) const {
  const auto folder = proc_folders_.find(rank);
  return {roster_.cards[rank].pid, folder == proc_folders_.end() ? -1 : folder->second.get()};
}

bool Watchdog::ask_kernel(JobRank rank, bool (ProcessState::*question)() const) {
  const ProcessName name = name_of(rank);
  // Only a node's first rank has connections that would close.
  if (name.has_ended()) report_lost(rank, "its process has ended", Culprit::kPeer);
  if (local_processes_.size() > kMostLocalProcessesOpen) local_processes_.clear();
  const auto at = local_processes_.try_emplace(rank, name, kThreadName).first;
  if (at->second.is_open()) return (at->second.*question)();
  local_processes_.erase(at);
  return false;
}

// Best called without the mutex: the thread may take the caller's core at once.
void Watchdog::wake() { eventfd_write(wake_fd_.get(), 1); }

void Watchdog::run() {
  priority_.take();
  // A thread's first allocation needs new address space. Later ones can do with the reserve.
  void* volatile first = std::malloc(1);
  std::free(first);
  started_ = true;
  started_.notify_one();
  for (;;) {
    if (Spool::is_exit_waiting()) seem_gone_while_exit_waits();
    try {
      const std::optional<Time> due_at = work();
      if (!due_at) return;
      if (fork_heartbeats_.are_needed()) show_life_during_a_fork();
      priority_.prepare_to_sleep(monotonic_now(), *due_at);
      sleep_until(*due_at);
    } catch (const std::exception&) {
      // Every step can be repeated. Whoever is using up the memory would take the reserve too, so
      // that is kept a while. If even it does not help, this process looks paused to its peers.
      std::this_thread::sleep_for(kRetryPeriod);
      if (monotonic_now() - read_at_.load() > timing_.longest_gap + timing_.heartbeat) make_room();
    }
  }
}

// The holder may have lost its core. ThreadSanitizer knows a timed lock only by the system's clock.
std::unique_lock<std::timed_mutex> Watchdog::lock_without_falling_silent(std::timed_mutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  while (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + timing_.probe))
    if_memory_allows([&] { show_life_without_the_supervisor(); });
  return lock;
}

// This thread is its own proxy, also to those who have begun to watch it since its last round, as
// all do in a shrink. They show by what they send. No other thread uses the socket.
void Watchdog::show_life_without_the_supervisor() {
  std::set<JobRank> watchers(peers_.begin(), peers_.end());
  while (unhandled_.size() < kMaxDatagramsAtOnce) {
    const std::optional<net::DatagramSocket::Datagram> datagram = socket_.receive();
    if (!datagram) break;
    unhandled_.emplace_back(datagram->from, Bytes(datagram->bytes.begin(), datagram->bytes.end()));
    wake();
    std::optional<recovery::Message> message = recovery::decode_message(datagram->bytes);
    if (!message) continue;
    if (std::holds_alternative<recovery::Heartbeat>(*message)) watchers.insert(datagram->from);
    auto* probe = std::get_if<recovery::IndirectProbe>(&*message);
    if (probe == nullptr || probe->ahead.empty()) continue;
    const JobRank next = probe->take_next_leg();
    send(next, encode(*probe));
  }
  const Bytes heartbeat = encode(recovery::ProxyHeartbeat{roster_.self, monotonic_now()});
  for (const JobRank peer : watchers) send(peer, heartbeat);
}

void Watchdog::show_life_during_a_fork() {
  std::unique_lock lock = lock_without_falling_silent(mutex_);
  const std::vector<JobRank> others = supervisor_.peers_that_may_stall();
  lock.unlock();
  fork_heartbeats_.send_while_forking(socket_, peers_, others);
}

// Returns when to come again, unless the process may exit.
std::optional<Time> Watchdog::work() {
  std::unique_lock lock = lock_without_falling_silent(mutex_);
  const Time began = monotonic_now();
  running_time_.wind(began, in_quarantine_);
  look_for_closed_peers();
  receive();
  start_watch_.advance(supervisor_, monotonic_now());
  take_reports();
  if (monotonic_now() >= next_tick_) {
    doorkeeper_();
    supervisor_.start_round_early();
    const Duration wait = time_to_common_tick(timing_.heartbeat);
    next_tick_ = monotonic_now() + wait;  // Read second, so that it is never before the tick.
  }
  const Time due_at = std::min(supervisor_.advance(monotonic_now()), next_tick_);
  const bool was_paused = supervisor_.was_paused();
  if (was_paused) was_paused_ = true;
  in_quarantine_ = supervisor_.in_quarantine();
  read_at_ = began;
  peers_ = supervisor_.watched_peers();
  if (exiting_ && supervisor_.may_exit()) return std::nullopt;
  auto outcomes = supervisor_.take_outcomes();
  const std::set<CommId> asked_about = supervisor_.take_unknown();
  lock.unlock();
  for (auto& [id, outcome] : outcomes) report(id, std::move(outcome));
  was_paused_ = was_paused;  // It may end just as the outcome comes, which must be known first.
  for (const CommId id : asked_about) handle_join_request(id);
  return due_at;
}

// A rank binds its socket before the others learn of it, and closes it if it dies or its lc_init
// fails. That tells it from one that is only slow to start. Between nodes, a firewall says the
// same.
void Watchdog::look_for_closed_peers() {
  socket_.keep_returned(supervisor_.is_starting());
  const std::optional<JobRank> peer = socket_.take_closed_peer();
  if (!peer) return;
  if (roster_.node_of[*peer] == roster_.node_of[roster_.self]) {
    report_lost(*peer, "it has ended during start-up, or its lc_init has failed");
  } else {
    start_watch_.handle_returned(*peer);
  }
}

void Watchdog::receive() {
  for (; !unhandled_.empty(); unhandled_.pop_front()) {
    const auto& [from, datagram] = unhandled_.front();
    handle_datagram(from, datagram);
  }
  for (int i = 0; i < kMaxDatagramsAtOnce; ++i) {
    const std::optional<net::DatagramSocket::Datagram> datagram = socket_.receive();
    if (!datagram) return;
    handle_datagram(datagram->from, datagram->bytes);
  }
}

void Watchdog::handle_datagram(JobRank from, ByteView datagram) {
  if (!start_watch_.handle_datagram(from, datagram))
    supervisor_.handle_datagram(from, datagram, monotonic_now());
}

void Watchdog::take_reports() {
  supervisor_.handle_data(data_at_.load(std::memory_order_relaxed));
  stalled_.drain([&](JobRank peer) {
    if (!start_watch_.excuses_stalls()) supervisor_.handle_stalled(peer, monotonic_now());
  });
  lost_.drain([&](const auto& loss) {
    const auto& [peer, reason, culprit] = loss;
    supervisor_.handle_lost(peer, reason, monotonic_now(), culprit);
  });
}

void Watchdog::report(CommId id, protocol::Outcome outcome) {
  const std::unique_lock lock = lock_without_falling_silent(callback_mutex_);
  const auto found = registrations_.find(id);
  if (found != registrations_.end()) found->second.on_outcome(std::move(outcome));
}

// Whoever holds the mutex may have lost its core, and the peer will ask again. An early round
// passes the join request on.
void Watchdog::handle_join_request(CommId id) {
  const std::unique_lock lock(callback_mutex_, std::try_to_lock);
  if (!lock || registrations_.contains(id)) return;
  const auto parent = registrations_.find(recovery::id_before_shrink(id));
  if (parent == registrations_.end() || !parent->second.on_join_request) return;
  if (std::optional<Registration> registration = parent->second.on_join_request()) {
    begin_watch(std::move(*registration));
    notify([](recovery::Supervisor& supervisor, Time /*now*/) { supervisor.start_round_early(); });
  }
}

void Watchdog::sleep_until(Time due_at) {
  const timespec timeout = net::to_timespec(std::max(due_at - monotonic_now(), Duration(0)));
  pollfd fds[] = {{socket_.fd(), POLLIN}, {wake_fd_.get(), POLLIN}};
  ppoll(fds, std::size(fds), &timeout, nullptr);
  eventfd_t wakes = 0;
  if (fds[1].revents != 0) eventfd_read(wake_fd_.get(), &wakes);
}

}  // namespace lc::runtime
