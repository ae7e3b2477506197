#include "hosts/head.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>

#include "bootstrap/change_watcher.hpp"
#include "hosts/places.hpp"
#include "hosts/site.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using enum Machine::State;

constexpr Duration kSlowStart = 6s;     // Before the head says what it is waiting for.
constexpr Duration kTimeToHangUp = 3s;  // For a daemon to tidy up, and its remote shell to end.

class Head {
 public:
  Head(const Job& job, const Settings& settings) : job_(job), settings_(settings) {
    rlimit open_files{};  // The remote shells get the limit that we were given.
    ::getrlimit(RLIMIT_NOFILE, &open_files);
    net::raise_open_file_limit();
    for (const Host& host : job.hosts) {
      auto remote = std::make_unique<RemoteHost>(host.name, job.shell, relay_, open_files);
      Machine& machine = machines_.emplace_back(Machine{host.name, std::move(remote)});
      for (const int fd : machine.remote->fds()) {
        watcher_.watch(fd);
        machine_at_[fd] = &machine;
      }
    }
    // Opened last, so that what a host wrote comes out before what we say about it.
    voice_ = Outlet(relay_.open(STDERR_FILENO, "latecomer: "));
    relay_.start();
  }

  int run() {
    for (Time now = monotonic_now(); !is_over() && now < hangs_up_at_;) {
      bootstrap::await_events({watcher_.fd(), signals_.fd(), input_.fd()}, POLLIN,
                              now + kPulsePeriod);
      // If we have been paused, we have not listened.
      const Time before = std::exchange(now, monotonic_now());
      const Duration listened = std::min(now - before, 2 * kPulsePeriod);
      while (const auto signal = signals_.take()) handle(*signal, now);
      for (const int fd : watcher_.take_changed()) listen_to(*machine_at_.at(fd), now);
      watch_start(listened);
      watch_silence(listened, now);
      if (!is_ending()) places_.advance(now);
      if (const std::optional<Data> data = input_.poll_data())
        places_.node_0()->remote->send(*data);
    }
    return conclude();
  }

 private:
  bool is_ending() const { return ending_since_ != kNever; }

  bool is_over() const {
    if (places_.node_0() == nullptr || (places_.cannot_start() && !is_ending()))
      return places_.cannot_start() || is_ending();
    return std::ranges::none_of(machines_, [](const Machine& machine) {
      return machine.runs() || !machine.remote->is_drained();
    });
  }

  void say(const std::string& text) { voice_.write(text + "\n"); }

  void listen_to(Machine& machine, Time now) {
    while (const std::optional<Message> message = machine.remote->receive()) {
      machine.heard_at = now;
      if (machine.state != kGone)
        std::visit([&](const auto& each) { handle(machine, each); }, *message);
    }
    if (machine.remote->is_open() || machine.state == kGone) return;
    places_.lose(machine,
                 machine.state == kConnecting ? "cannot start on" : "lost the connection to");
  }

  void handle(Machine& machine, const Hello& hello) {
    if (hello.version != LATECOMER_VERSION) {
      return places_.lose(machine, fmt::format("this is version {}, but {} is on",
                                               LATECOMER_VERSION, hello.version));
    }
    site_.host = machine.name;
    machine.remote->send(site_);
  }
  static void handle(Machine& machine, const Ready& ready) {
    machine.state = kIdle;
    machine.rendezvous = ready.rendezvous;
  }
  static void handle(Machine& machine, const Pulse& pulse) {
    machine.is_stopped = pulse.launcher_is_stopped;
  }
  void handle(Machine& machine, const Taken& taken) {
    if (&machine == places_.node_0()) input_.handle(taken);
  }
  void handle(Machine& machine, const launch::Report& report) { places_.handle(machine, report); }
  void handle(Machine& machine, const Ended& ended) { places_.handle(machine, ended); }
  void handle(Machine& machine, const Signal& signal) {
    if (!is_ending())
      say(fmt::format("the daemon on {} was {}", machine.name,
                      launch::describe_status(signal.number)));
  }
  static void handle(Machine&, const auto& /*from a head*/) {}

  void handle(launch::Signals::Signal signal, Time now) {
    if (signal.number == SIGCHLD) return;
    const bool ends = launch::ends_the_job(signal.number);
    // It waits neither for the ranks nor for a reader of their output that has stalled.
    const bool is_last =
        ends && is_ending() && (signal.from_terminal || now - ending_since_ > job_.options.grace);
    if (ends) ending_since_ = std::min(ending_since_, now);
    if (is_last) hangs_up_at_ = std::min(hangs_up_at_, now + kTimeToHangUp);
    for (Machine& machine : machines_) {
      if (machine.runs() && (ends || machine.has_started_ranks)) {
        machine.remote->send(Signal{is_last ? SIGKILL : signal.number});
      } else if (!ends) {
        machine.held_signals.insert(signal.number);
      }
    }
  }

  void watch_start(Duration listened) {
    const Machine* node_0 = places_.node_0();
    const auto turns_slow = [&](Duration& spent) {
      return std::exchange(spent, spent + listened) < kSlowStart && spent >= kSlowStart;
    };
    if (node_0 != nullptr && turns_slow(meeting_for_) && !node_0->has_started_ranks &&
        !node_0->is_replacement) {
      say(
          fmt::format("the hosts have yet to meet at {} ({}). If some cannot reach that, choose "
                      "by --interface and --ports",
                      net::to_string(node_0->rendezvous), node_0->name));
    }
    const bool is_news = turns_slow(connecting_for_);
    std::vector<std::string_view> names;
    for (Machine& machine : machines_) {
      if (machine.state != kConnecting) continue;
      names.push_back(machine.name);
      if (connecting_for_ >= settings_.startup_timeout)
        places_.lose(machine, "no answer within the start-up timeout from");
    }
    if (is_news && !names.empty()) say(fmt::format("still waiting for {}", fmt::join(names, ", ")));
  }

  // A silent host may be working on, so it is given up only when nothing else is left to wait for.
  // If all are silent, the fault may be in our own link.
  void watch_silence(Duration listened, Time now) {
    const auto is_heard = [&](const Machine& each) { return each.is_heard(now); };
    const auto works = [&](const Machine& each) { return each.carries_job() && is_heard(each); };
    const bool can_hear = is_ending() || std::ranges::any_of(machines_, is_heard);
    const bool is_done = std::ranges::none_of(machines_, works);
    for (Machine& machine : machines_) {
      machine.missed =
          machine.heard_at == now || !can_hear ? Duration(0) : machine.missed + listened;
      if (is_done && machine.runs() && machine.missed >= patience_)
        places_.lose(machine, "giving up on the silent host");
    }
  }

  int conclude() {
    const Time now = monotonic_now();
    for (const Machine& machine : machines_) {
      machine.remote->hang_up();
      if (machine.state == kConnecting || !machine.is_heard(now)) machine.remote->terminate();
    }
    for (const Machine& machine : machines_) machine.remote->await_end(now + kTimeToHangUp);
    if (input_.error()) say("rank 0's standard input is cut short: " + *input_.error());
    // One more Ctrl-C should not cut the report short, but must end a wait for a stalled reader.
    if (!relay_.finish_within(2s)) signals_.release();
    const bool all_written = relay_.finish();
    if (const auto signal = signals_.take_ending()) return 128 + *signal;
    const int code = places_.exit_code();
    return code == 0 && (input_.error() || !all_written) ? EXIT_FAILURE : code;
  }

  const Job& job_;
  const Settings& settings_;
  Site site_ = site_of_job(job_.shell.passes_variables());
  launch::Signals signals_;
  launch::OutputRelay relay_;
  Outlet voice_;
  InputFeed input_{job_.spares > 0};
  bootstrap::ChangeWatcher watcher_;
  std::deque<Machine> machines_;
  std::map<int, Machine*> machine_at_;  // By descriptor.
  Places places_{job_, settings_, machines_, input_, [this](const auto& text) { say(text); }};
  Duration connecting_for_{0};
  Duration meeting_for_{0};
  Time ending_since_ = kNever;  // By a signal.
  Time hangs_up_at_ = kNever;
  const Duration patience_ = std::max(job_.options.grace, 2 * kUnheard);  // With a silent host.
};

}  // namespace

int run_head(const Job& job, const Settings& settings) { return Head(job, settings).run(); }

}  // namespace lc::hosts
