#include "hosts/head.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>

#include "bootstrap/change_watcher.hpp"
#include "hosts/hearsay.hpp"
#include "hosts/places.hpp"
#include "hosts/remote_host.hpp"
#include "hosts/site.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using enum Machine::State;

constexpr Duration kSlowStart = 6s;  // Before the head says what it is waiting for.
// For a host that was cut off from all others while they finished.
constexpr Duration kOutageAtTheEnd = 30s;

// For each host: four pipes to the relay, an end of two more, and an epoll set.
void require_descriptors(size_t hosts) {
  const rlim_t needed = 11 * hosts + 32;
  rlimit open_files{};
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  if (open_files.rlim_cur >= needed) return;
  throw Error(
      LC_ERR_RESOURCE,
      fmt::format("{} hosts need `ulimit -n` to be at least {} here, but the hard limit is {}",
                  hosts, needed, open_files.rlim_max));
}

class Head {
 public:
  Head(const Job& job, const Settings& settings) : job_(job), settings_(settings) {
    rlimit open_files{};  // The remote shells get the limit that we were given.
    ::getrlimit(RLIMIT_NOFILE, &open_files);
    net::raise_open_file_limit();
    require_descriptors(job.hosts.size());
    for (const Host& host : job.hosts) {
      RemoteHost& remote = remotes_.emplace_back(host.name, job.shell, relay_, open_files);
      const auto send = [this, &remote](const Message& message) {
        if (std::holds_alternative<Start>(message)) remote.send(peers());
        remote.send(message);
      };
      watcher_.watch(remote.fd());
      links_.emplace(remote.fd(), Link{machines_.emplace_back(Machine{host.name, send}), remote});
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
      for (const int fd : watcher_.take_changed()) listen_to(links_.at(fd), now);
      for (auto& [fd, link] : links_) look_after(link, now);
      watch_start(listened);
      watch_silence(listened, now);
      if (!is_ending()) places_.advance(now);
      for (auto& [fd, link] : links_) {
        if (link.machine.state >= kEnded && link.remote.is_drained()) link.remote.close_outputs();
      }
      pass_input_on(now);
    }
    return conclude();
  }

 private:
  struct Link {
    Machine& machine;
    RemoteHost& remote;
    Time heard_of_at{0};   // Directly, or through another daemon.
    Duration missed{0};    // For how long it has been silent with nothing else to wait for.
    Time held_back_at{0};  // When its output last had to wait for our reader.
  };

  bool is_ending() const { return ending_since_ != kNever; }

  bool is_over() const {
    if (places_.node_0() == nullptr || (places_.cannot_start() && !is_ending()))
      return places_.cannot_start() || is_ending();
    return std::ranges::none_of(links_, [&](const auto& each) {
      return places_.awaits(each.second.machine) || !each.second.remote.is_drained();
    });
  }

  Peers peers() const {
    Peers peers;
    for (const Machine& each : machines_) {
      if (each.rendezvous.port != 0) peers.daemons.push_back({each.rendezvous});
    }
    return peers;
  }

  void say(const std::string& text) { voice_.write(text + "\n"); }

  void pass_input_on(Time now) {
    const std::optional<Data> data = input_.poll_data();
    if (!data) return;
    while (const auto signal = signals_.take()) handle(*signal, now);  // One may have ended it.
    places_.reader()->send(*data);
  }

  void listen_to(Link& link, Time now) {
    while (const std::optional<Message> message = link.remote.receive()) {
      // That one says that the daemon is gone.
      if (!std::holds_alternative<Goodbye>(*message))
        link.heard_of_at = link.machine.heard_at = now;
      if (link.machine.state != kGone)
        std::visit([&](const auto& each) { handle(link.machine, each); }, *message);
    }
  }

  void look_after(Link& link, Time now) {
    Machine& machine = link.machine;
    link.remote.handle_timers(now);
    if (!link.remote.is_drained()) link.held_back_at = now;
    const bool was_connected = std::exchange(machine.is_connected, link.remote.is_connected());
    if (was_connected || machine.is_connected) machine.connected_at = now;
    if (machine.state == kGone || machine.is_connected) return;
    if (!link.remote.is_over()) {
      if (was_connected)
        say(fmt::format("the connection to {} has ended; calling again", machine.name));
      return;
    }
    places_.lose(machine,
                 machine.state == kConnecting ? "cannot start on" : "lost the connection to");
  }

  void handle(Machine& machine, const Hello& hello) {
    if (hello.version == LATECOMER_VERSION) return;
    places_.lose(machine,
                 fmt::format("this is version {}, but {} is on", LATECOMER_VERSION, hello.version));
  }
  void handle(Machine& machine, const HostKey& key) {
    site_.host = machine.name;
    machine.send(sealed(site_, key));
  }
  void handle(Machine& machine, const Ready& ready) {
    machine.state = kIdle;
    machine.rendezvous = ready.rendezvous;
    machine.saved_output = ready.saved_output;
    for (const Machine& each : machines_) {
      if (each.runs()) each.send(Peers{{{ready.rendezvous}}});
    }
  }
  static void handle(Machine& machine, const Pulse& pulse) {
    machine.is_stopped = pulse.launcher_is_stopped;
    machine.listens_for_peers = pulse.listens_for_peers;
    machine.is_just_after_a_finish = pulse.is_just_after_a_finish;
  }
  void handle(Machine& witness, const HeardOf& news) {
    for (auto& [fd, link] : links_) {
      if (link.remote.daemon() == news.daemon && !is_ending()) link.heard_of_at = witness.heard_at;
    }
  }
  void handle(Machine& machine, const Taken& taken) {
    if (&machine == places_.reader()) input_.handle(taken);
  }
  void handle(Machine& machine, const launch::Report& report) { places_.handle(machine, report); }
  void handle(Machine& machine, const Ended& ended) { places_.handle(machine, ended); }
  void handle(Machine& machine, const Signal& signal) {
    Places::handle(machine, signal);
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
    for (const Machine& machine : machines_) {
      if (machine.runs() || !ends) machine.send(Signal{is_last ? SIGKILL : signal.number});
    }
  }

  void watch_start(Duration listened) {
    const Machine* node_0 = places_.node_0();
    const auto turns_slow = [&](Duration& spent) {
      return std::exchange(spent, spent + listened) < kSlowStart && spent >= kSlowStart;
    };
    if (node_0 != nullptr && turns_slow(meeting_for_) && !node_0->has_started_ranks &&
        node_0->role != bootstrap::Role::kReplacement) {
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

  // A silent host may be working on. So it is given up only when no other is at work, and one that
  // has ended can be heard, but does not hear of it either.
  void watch_silence(Duration listened, Time now) {
    bool may_give_up = is_ending();
    // Another job may have taken a witness's port. Then only its failure bears out a loss.
    bool is_borne_out = is_ending();
    for (const Machine& each : machines_) {
      if (each.state != kEnded || !places_.has_a_place(each) || !each.is_heard(now)) continue;
      may_give_up = true;
      is_borne_out |= each.listens_for_peers || each.exit_code != 0;
    }
    const Duration in_doubt = is_borne_out ? Duration(0) : settings_.startup_timeout;
    for (const auto& [fd, link] : links_)
      may_give_up &= !link.machine.carries_job() || now - link.heard_of_at >= kUnheardAfter;
    const bool hears_the_job = std::ranges::any_of(machines_, [&](const Machine& each) {
      return places_.has_a_place(each) && each.is_heard(now);
    });
    for (auto& [fd, link] : links_) {
      // One that has been replaced is known not to be working.
      const bool counts = may_give_up || (link.machine.state == kOusted && hears_the_job);
      const bool is_missed = counts && link.heard_of_at != now && places_.awaits(link.machine);
      link.missed = is_missed ? link.missed + listened : Duration(0);
      if (may_give_up && is_missed && link.missed - in_doubt >= patience_with(link))
        places_.lose(link.machine, "giving up on the silent host");
    }
  }

  // The rows of "Silent hosts" in docs/hosts.md.
  Duration patience_with(const Link& link) const {
    if (link.machine.state == kOusted && link.held_back_at + kUnheardAfter < link.machine.heard_at)
      return 2 * kUnheardAfter;
    Time last_end{0};
    size_t failed = 0;
    for (const Machine& each : machines_) {
      if (each.state != kEnded || !places_.has_a_place(each)) continue;
      last_end = std::max(last_end, each.ended_at);
      if (each.exit_code != 0) ++failed;
    }
    const Duration least = std::max(job_.options.grace, 2 * kUnheardAfter);
    if (is_ending()) return least;
    if (link.heard_of_at > last_end) return least + settings_.startup_timeout;
    return 2 * failed >= job_.hosts.size() - job_.spares ? least : least + kOutageAtTheEnd;
  }

  int conclude() {
    const Time now = monotonic_now();
    for (RemoteHost& remote : remotes_) remote.send(Goodbye{});
    for (auto& [fd, link] : links_)
      link.remote.await_end(
          now + (now - link.machine.heard_at < kUnheardAfter ? kTimeToHangUp : kPulsePeriod));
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
  Site site_ = site_of_job(job_.shell.is_slurm());
  launch::Signals signals_;
  launch::OutputRelay relay_;
  Outlet voice_;
  InputFeed input_{job_.spares > 0};
  bootstrap::ChangeWatcher watcher_;
  std::deque<Machine> machines_;
  std::deque<RemoteHost> remotes_;
  std::map<int, Link> links_;  // By descriptor.
  Places places_{job_, settings_, machines_, input_, [this](const auto& text) { say(text); }};
  Duration connecting_for_{0};
  Duration meeting_for_{0};
  Time ending_since_ = kNever;  // By a signal.
  Time hangs_up_at_ = kNever;
};

}  // namespace

int run_head(const Job& job, const Settings& settings) { return Head(job, settings).run(); }

}  // namespace lc::hosts
