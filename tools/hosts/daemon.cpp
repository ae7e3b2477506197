#include "hosts/daemon.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <sstream>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "bootstrap/change_watcher.hpp"
#include "bootstrap/interface.hpp"
#include "hosts/channel.hpp"
#include "hosts/hearsay.hpp"
#include "hosts/held_output.hpp"
#include "hosts/launcher_process.hpp"
#include "hosts/redial.hpp"
#include "hosts/site.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::hosts {
namespace {

using launch::Route;

constexpr int kMostHearsay = 256;  // For each pulse, since anyone can send us datagrams.

// The address that the user's name for this host stands for, or else the one that ssh has called.
// Many systems map their own name to loopback, and ssh's aliases are unknown here.
uint32_t address_in_use(const std::string& host, std::span<const bootstrap::Interface> interfaces) {
  try {
    const uint32_t ip = net::resolve_host(host.substr(host.find('@') + 1));
    if (!bootstrap::is_loopback(ip) &&
        std::ranges::count(interfaces, ip, &bootstrap::Interface::ip) > 0)
      return ip;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
  std::istringstream connection(environment_value("SSH_CONNECTION").value_or(""));
  std::string server;
  connection >> server >> server >> server;
  const uint32_t ip = bootstrap::parse_ip(server).value_or(0);
  return bootstrap::is_loopback(ip) ? 0 : ip;
}

// A port stays after a shutdown only if it was taken by number.
Fd listen_by_number(net::PortRange range) {
  const uint16_t port = net::local_endpoint(net::listen_tcp(INADDR_ANY, range).get()).port;
  return net::listen_tcp(INADDR_ANY, {port, port});
}

std::string slurm_step() {
  return fmt::format("{}.{}", environment_value("SLURM_JOB_ID").value_or(""),
                     environment_value("SLURM_STEP_ID").value_or(""));
}

class Daemon {
 public:
  explicit Daemon(uint64_t name) : name_(name), redials_(listen_for_redials(name)) {
    for (const int fd : {signals_.fd(), redials_.get()}) watcher_.watch(fd);
    connect(Fd(STDIN_FILENO), Fd(STDOUT_FILENO));
  }

  void run() {
    head_.out().write(to_line(Hello{LATECOMER_VERSION}));
    head_.send(keys_.shown);
    for (Time pulse_at{0}; !is_over_; watcher_.take_changed()) {
      const Time now = monotonic_now();
      listen_to_head(now);
      if (now >= input_ends_at_) launcher_.let_input_end();
      service();
      provide_for_absence(now);
      if (now >= pulse_at) {
        pulse(now);
        pulse_at = now + kPulsePeriod;
      }
      if (!is_over_) bootstrap::await_events({watcher_.fd()}, POLLIN, pulse_at);
    }
  }

 private:
  void connect(Fd in, Fd out) {
    for (const int fd : {in.get(), out.get()}) watcher_.watch(fd);
    head_.connect(std::move(in), std::move(out), /*speaks_first=*/true);
    gives_up_at_ = kNever;
  }

  void listen_to_head(Time now) {
    while (Fd socket = accept_redial(redials_.get())) {
      Fd copy(::dup(socket.get()));
      connect(std::move(socket), std::move(copy));
      send_pulse();
    }
    while (const std::optional<Message> message = head_.receive()) {
      heard_at_ = now;
      std::visit([this](const auto& each) { handle(each); }, *message);
    }
    if (head_.is_open() && head_.out().has_reader()) return;
    head_.disconnect();
    // The head may learn of the reset only when its TCP tries again, which can double an outage.
    const Duration silence = now - heard_at_;
    gives_up_at_ = std::min(gives_up_at_, heard_at_ + 2 * (silence + time_to_redial(silence)));
    if (now < gives_up_at_ && address_.port != 0) return;
    if (std::exchange(redials_, Fd()) && !is_ending_) pass_on(SIGTERM, Route::kHead);
  }

  // Of the head. Output must outlast us, and ranks must not wait for a reader while they save.
  void provide_for_absence(Time now) {
    const bool is_for_good = !redials_;
    const bool may_be_last = is_ending_ || !launcher_.has_ranks_left();
    for (HeldOutput& output : outputs_) {
      if (is_for_good || now - heard_at_ >= kUnheardAfter) {
        output.save(may_be_last ? std::nullopt : std::optional(hosts_),
                    /*may_drop=*/is_for_good);
      }
    }
    is_over_ |= is_for_good && (!launcher_.runs() || (kills_ranks_ && launcher_.is_stopped()));
  }

  void service() {
    while (const auto signal = signals_.take()) {
      if (signal->number == SIGCHLD) continue;
      pass_on(signal->number, Route::kDaemon);
      if (!launch::ends_the_job(signal->number)) continue;
      head_.send(Signal{signal->number, is_just_after_a_finish()});
      is_over_ |= !launcher_.runs() && !status_;
    }
    if (const std::optional<int> status = launcher_.reap()) status_ = status;
    pass_reports_on();
    if (const std::optional<Taken> taken = input_.poll_taken()) head_.send(*taken);
    bool all_sent = pass_output_on(STDOUT_FILENO);
    all_sent &= pass_output_on(STDERR_FILENO);
    if (status_ && all_sent) head_.send(Ended{*std::exchange(status_, std::nullopt)});
    head_.out().flush();
  }

  bool is_just_after_a_finish() const {
    return finished_at_ && monotonic_now() - *finished_at_ < launch::SignalMerger::kWindow;
  }

  void send_pulse() {
    head_.send(Pulse{launcher_.is_stopped(), hearsay_.is_listening(), is_just_after_a_finish()});
  }

  void pulse(Time now) {
    if (head_.is_open() && head_.out().flush()) send_pulse();
    if (now - heard_at_ >= kUnheardAfter) hearsay_.tell_peers(name_);
    for (HeldOutput& output : outputs_) output.flush();
    if (!has_launched_ || launcher_.runs()) return;
    for (int count = 0; count < kMostHearsay; ++count) {
      const std::optional<HeardOf> news = hearsay_.take(address_);
      if (!news) break;
      head_.send(*news);
    }
  }

  void handle(const Site& site) {
    adopt(site, keys_);
    const Settings settings = read_settings();
    const std::vector<bootstrap::Interface> interfaces = bootstrap::list_interfaces();
    const uint32_t ip = bootstrap::choose_ip(settings.interface, interfaces,
                                             {.proven_ip = address_in_use(site.host, interfaces),
                                              .default_ip = bootstrap::default_route_ip()});
    port_ = listen_by_number(net::parse_port_range(settings.ports));
    guard_ = bootstrap::KeptPort(Fd(::dup(port_.get())));
    guard_.stop_listening();
    address_ = {ip, net::local_endpoint(port_.get()).port};
    head_.send(Ready{address_, place_outputs(site.folder), slurm_step()});
  }

  std::string place_outputs(const std::string& working_folder) {
    const std::vector<std::string> folders = folders_for_output(working_folder);
    return fmt::format(
        "{} and {}{}", outputs_[STDOUT_FILENO].place_in(folders, ".stdout"),
        outputs_[STDERR_FILENO].place_in(folders, ".stderr"),
        folders.size() > 1
            ? fmt::format(" (or in its {}, if that disk is short of room)", folders[1])
            : "");
  }

  void handle(const Start& start) {
    const launch::Options& options = start.options;
    // A spare that is not needed for this place may yet become node 0.
    const bool may_be_recalled = options.replacement || options.stands_in;
    if (options.launcher == 0 || !may_be_recalled) guard_ = {};
    if (options.launcher != 0 && !may_be_recalled) port_ = Fd();
    hearsay_.stop_listening();
    has_launched_ = true;
    hosts_ = options.launchers;
    finished_at_.reset();
    input_ends_at_ = kNever;
    std::array<Fd, 3> streams = launcher_.start(options);
    for (const Fd& stream : streams) watcher_.watch(stream.get());
    watcher_.watch(launcher_.reports_fd());
    input_ = Sink(STDIN_FILENO, std::move(streams[STDIN_FILENO]));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
      outputs_[stream].read_from(std::move(streams[stream]));
  }

  void handle(const Rendezvous& rendezvous) { launcher_.move_rendezvous(rendezvous.address); }
  void handle(const Peers& peers) { hearsay_.handle(peers); }
  void handle(const NodeLost&) { launcher_.tell_of_a_lost_node(); }
  void handle(const Oust&) { launcher_.kill_ranks(); }
  void handle(const Goodbye& goodbye) {
    is_over_ |= goodbye.reason == Goodbye::Reason::kEnd;
    if (is_over_) return;
    kills_ranks_ = goodbye.reason == Goodbye::Reason::kReplaced || !is_ending_;
    if (kills_ranks_) launcher_.kill_ranks();
    is_ending_ = true;
    head_.disconnect();
    gives_up_at_ = Time(0);
  }
  void handle(const Signal& signal) { pass_on(signal.number, Route::kHead); }
  void handle(const Recall&) {
    pass_reports_on();
    if (!launcher_.has_formed()) pass_on(SIGKILL, Route::kHead);
  }
  void handle(const Data& data) {
    // A signal may have ended the head's feeder, and must reach the ranks first.
    if (data.bytes.empty()) input_ends_at_ = signals_due_by_;
    input_.handle(data);
  }
  void handle(const Taken& taken) { outputs_.at(taken.stream).handle(taken); }
  void handle(const auto& /*from a daemon*/) const {}

  void pass_on(int signal, Route route) {
    pass_reports_on();
    signals_due_by_ = monotonic_now() + launch::SignalMerger::kWindow;
    is_ending_ |= launch::ends_the_job(signal);
    launcher_.signal(signal, route);
  }

  void pass_reports_on() {
    while (const std::optional<launch::Report> report = launcher_.take_report()) {
      if (std::holds_alternative<launch::Finished>(*report) && !finished_at_)
        finished_at_ = monotonic_now();
      head_.send(*report);
    }
  }

  // Returns whether the head has taken all that there is so far.
  bool pass_output_on(uint8_t stream) {
    if (std::optional<std::string> bytes = outputs_[stream].poll_bytes())
      head_.send(Data{stream, std::move(*bytes)});
    return outputs_[stream].is_confirmed();
  }

  const uint64_t name_;
  const HostKeys keys_;
  launch::Signals signals_;
  bootstrap::ChangeWatcher watcher_;
  Channel head_;
  Fd redials_;  // Closed once we have given the head up.
  Time heard_at_ = monotonic_now();
  Time gives_up_at_ = kNever;
  Hearsay hearsay_;
  net::Endpoint address_;      // Of the rendezvous, if this host were node 0.
  Fd port_;                    // Keeps that from all who do not name it,
  bootstrap::KeptPort guard_;  // and this from those who do.
  bool is_over_ = false;

  LauncherProcess launcher_;
  bool has_launched_ = false;
  uint32_t hosts_ = 1;
  bool is_ending_ = false;           // By a signal.
  bool kills_ranks_ = false;         // After a Goodbye.
  std::optional<int> status_;        // Of a launcher that has ended, until the head has been told.
  std::optional<Time> finished_at_;  // Its first rank.
  Sink input_;
  Time signals_due_by_{0};  // At the ranks.
  Time input_ends_at_ = kNever;
  std::array<HeldOutput, 3> outputs_;  // By stream.
};

std::optional<uint64_t> take_name(const char* variable) {
  const auto name = parse_number<uint64_t>(environment_value(variable).value_or(""));
  ::unsetenv(variable);
  return name;
}

}  // namespace

void run_daemon() {
  if (const auto earlier = take_name(kRedialVariable)) return relay_to(*earlier);
  std::signal(SIGHUP, SIG_DFL);  // It was ignored for the remote shell's sake, not the ranks'.
  Daemon(take_name(kDaemonVariable).value_or(::getpid())).run();
}

}  // namespace lc::hosts
