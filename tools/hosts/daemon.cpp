#include "hosts/daemon.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "base/clock.hpp"
#include "base/codec.hpp"
#include "base/environment.hpp"
#include "bootstrap/change_watcher.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/interface.hpp"
#include "hosts/channel.hpp"
#include "hosts/site.hpp"
#include "launch/child_process.hpp"
#include "launch/launcher.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using launch::Ends;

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

// A port that a launcher can listen on, and that the kernel gives to nobody who does not name it.
// It stays after a shutdown only if it was itself taken by number.
Fd reserve_port(net::PortRange range) {
  const uint16_t port = net::local_endpoint(net::listen_tcp(INADDR_ANY, range).get()).port;
  Fd socket = net::listen_tcp(INADDR_ANY, {port, port});
  ::shutdown(socket.get(), SHUT_RD);
  return socket;
}

// It is never unmapped.
std::atomic<net::Endpoint>& endpoint_shared_with_children() {
  void* page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno(LC_ERR_RESOURCE, "map memory");
  return *new (page) std::atomic<net::Endpoint>;
}

// A launcher that was killed leaves its guardian to us, which ends the ranks and then itself.
void await_orphans() {
  const Time deadline = monotonic_now() + 2s;
  for (pid_t pid = 0; (pid = ::waitpid(-1, nullptr, WNOHANG)) >= 0 && monotonic_now() < deadline;) {
    if (pid == 0) std::this_thread::sleep_for(2ms);
  }
}

class Daemon {
 public:
  Daemon() {
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    for (const int fd : {head_.in_fd(), head_.out().fd(), signals_.fd()}) watcher_.watch(fd);
  }
  ~Daemon() {
    signal_launcher(SIGKILL);
    await_orphans();
  }

  void run() {
    head_.send(Hello{LATECOMER_VERSION});
    for (Time pulse_at{0}; service();) {
      if (monotonic_now() >= pulse_at) {
        if (head_.out().flush()) head_.send(Pulse{is_stopped_});
        pulse_at = monotonic_now() + kPulsePeriod;
      }
      bootstrap::await_events({watcher_.fd()}, POLLIN, pulse_at);
      watcher_.take_changed();
    }
  }

 private:
  struct Output {
    Fd pipe;
    bool awaits_answer = false;
  };

  // False once it is time to end.
  bool service() {
    while (const std::optional<Message> message = head_.receive())
      std::visit([this](const auto& each) { handle(each); }, *message);
    while (const auto signal = signals_.take()) {
      if (!launch::ends_the_job(signal->number)) continue;
      head_.send(Signal{signal->number});
      if (launcher_ == 0 && !status_) return false;
      signal_launcher(signal->number);
    }
    reap();
    pass_reports_on();
    if (const std::optional<Taken> taken = input_.poll_taken()) head_.send(*taken);
    bool all_sent = pass_output_on(STDOUT_FILENO);
    all_sent &= pass_output_on(STDERR_FILENO);
    if (status_ && all_sent) head_.send(Ended{*std::exchange(status_, std::nullopt)});
    head_.out().flush();
    return head_.is_open() && head_.out().has_reader();
  }

  void handle(const Site& site) {
    adopt(site);
    const Settings settings = read_settings();
    const std::vector<bootstrap::Interface> interfaces = bootstrap::list_interfaces();
    const uint32_t ip = bootstrap::choose_ip(settings.interface, interfaces,
                                             {.proven_ip = address_in_use(site.host, interfaces),
                                              .default_ip = bootstrap::default_route_ip()});
    port_ = reserve_port(net::parse_port_range(settings.ports));
    head_.send(Ready{{ip, net::local_endpoint(port_.get()).port}});
  }

  void handle(const Start& start) {
    std::array<Ends, 3> streams = {launch::open_pipe(), launch::open_pipe(), launch::open_pipe()};
    std::swap(streams[STDIN_FILENO].ours, streams[STDIN_FILENO].theirs);
    Ends reports = launch::open_socket_pair(SOCK_SEQPACKET);
    const pid_t parent = ::getpid();
    const pid_t child = ::fork();
    if (child < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
    if (child == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (::getppid() != parent) ::_exit(EXIT_FAILURE);
      for (int stream = 0; stream < 3; ++stream) ::dup2(streams[stream].theirs.get(), stream);
      // Descriptors of ours would keep the launcher's input, or our channel, from ending.
      constexpr int kReportsFd = STDERR_FILENO + 1;
      ::dup2(reports.theirs.get(), kReportsFd);
      ::fcntl(kReportsFd, F_SETFD, FD_CLOEXEC);
      ::closefrom(kReportsFd + 1);
      ::_exit(become_launcher(start.options, kReportsFd));
    }
    launcher_ = child;
    has_formed_ = false;
    input_ = Sink(STDIN_FILENO, std::move(streams[STDIN_FILENO].ours));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
      outputs_[stream].pipe = without_blocking(std::move(streams[stream].ours));
    reports_ = without_blocking(std::move(reports.ours));
    for (const int fd : {input_.fd(), outputs_[STDOUT_FILENO].pipe.get(),
                         outputs_[STDERR_FILENO].pipe.get(), reports_.get()}) {
      watcher_.watch(fd);
    }
    if (!start.options.replacement && start.options.launcher != 0) port_ = Fd();
  }

  int become_launcher(launch::Options options, int reports) const {
    sigset_t none;
    sigemptyset(&none);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    options.rendezvous = net::to_string(rendezvous_.load());
    const auto tell = [reports](const launch::Report& report) {
      net::send_some(reports, to_bytes(report));
    };
    try {
      return launch::run_job(options, read_settings(),
                             {tell, [this] { return rendezvous_.load(); }});
    } catch (const std::exception& error) {
      fmt::print(stderr, "latecomer: on {}: {}\n", bootstrap::host_name(), error.what());
      const auto* exec_error = dynamic_cast<const launch::ExecError*>(&error);
      return exec_error != nullptr ? exec_error->exit_code() : EXIT_FAILURE;
    }
  }

  void handle(const Rendezvous& rendezvous) { rendezvous_ = rendezvous.address; }
  void handle(Signal signal) const { signal_launcher(signal.number); }
  void handle(const Recall&) {
    pass_reports_on();
    if (!has_formed_) signal_launcher(SIGKILL);
  }
  void handle(const Data& data) { input_.handle(data); }
  void handle(const Taken& taken) {
    Output& output = outputs_.at(taken.stream);
    output.awaits_answer = false;
    if (!taken.has_reader) output.pipe = Fd();
  }
  void handle(const auto& /*from a daemon*/) const {}

  void signal_launcher(int number) const {
    if (launcher_ != 0) ::kill(launcher_, number);
  }

  void reap() {
    int status = 0;
    while (launcher_ != 0 && ::waitpid(launcher_, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0) {
      is_stopped_ = WIFSTOPPED(status);
      if (is_stopped_ || WIFCONTINUED(status)) continue;
      launcher_ = 0;
      status_ = status;
      await_orphans();
    }
  }

  void pass_reports_on() {
    while (const std::optional<std::string> bytes = read_some(reports_.get())) {
      const auto report = from_bytes<launch::Report>(std::as_bytes(std::span(*bytes)));
      if (!report) break;
      has_formed_ |= std::holds_alternative<launch::Formed>(*report);
      head_.send(*report);
    }
  }

  // Returns whether the head has taken all that there is so far.
  bool pass_output_on(uint8_t stream) {
    Output& output = outputs_[stream];
    if (output.awaits_answer) return false;
    std::string bytes = read_some(output.pipe.get()).value_or("");
    output.awaits_answer = !bytes.empty();
    if (output.awaits_answer) head_.send(Data{stream, std::move(bytes)});
    return !output.awaits_answer;
  }

  launch::Signals signals_;
  bootstrap::ChangeWatcher watcher_;
  Channel head_{Fd(STDIN_FILENO), Fd(STDOUT_FILENO)};
  std::atomic<net::Endpoint>& rendezvous_ = endpoint_shared_with_children();
  Fd port_;

  pid_t launcher_ = 0;
  bool is_stopped_ = false;
  bool has_formed_ = false;
  std::optional<int> status_;  // Of a launcher that has ended, until the head has been told.
  Sink input_;
  std::array<Output, 3> outputs_;  // By stream.
  Fd reports_;
};

}  // namespace

void run_daemon() { Daemon().run(); }

}  // namespace lc::hosts
