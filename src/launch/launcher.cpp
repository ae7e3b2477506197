#include "launch/launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/clock.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/hub.hpp"
#include "bootstrap/identity.hpp"
#include "launch/fates.hpp"
#include "launch/guardian.hpp"
#include "launch/mpi_variables.hpp"
#include "launch/output_relay.hpp"
#include "launch/pmi_server.hpp"
#include "launch/process_table.hpp"
#include "launch/seating.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStopCheckPeriod = 1s;

bootstrap::Membership meet_launchers(const Options& options, const Settings& settings) {
  bootstrap::Rendezvous rendezvous{.noun = "node",
                                   .member = options.launcher,
                                   .members = options.launchers,
                                   .ranks = options.ranks,
                                   .nodes = options.emulated_nodes};
  if (options.launchers > 1) {
    const auto address = bootstrap::parse_host_port(options.rendezvous);
    if (!address) throw Error(LC_ERR_ARGUMENT, "several --nodes need --rendezvous HOST:PORT");
    rendezvous.address = *address;
  }
  return bootstrap::form_tree(rendezvous, settings);
}

class Launcher {
 public:
  Launcher(const Options& options, const Settings& settings, bootstrap::Membership membership)
      : options_(options),
        settings_(settings),
        welcome_(std::move(membership.welcome)),
        seats_(seat_ranks(options, welcome_)),
        hub_(std::move(membership.tree), count_ranks(welcome_.nodes),
             fmt::format("the launcher of node {} ({})", options.launcher, host_)),
        pmi_(hub_, welcome_.nodes, [this] { make_node_folders(); }) {}

  int run(const rlimit& open_files) {
    try {
      start_ranks(open_files);
    } catch (const Error& error) {
      hub_.fail(fmt::format("node {} ({}) {}", options_.launcher, host_, error.what()));
      throw;
    }
    while (!running_.empty()) {
      bootstrap::await_events({signals_.fd(), hub_.fd(), pmi_.fd()}, POLLIN,
                              std::min({abort_at_, kill_at_, check_at_}));
      hub_.service();
      while (const auto signal = signals_.take()) handle(*signal);
      pmi_.service();
      handle_timers();
    }
    guardian_.sweep();
    signals_.release();
    if (fates_.failures() > 1) say(fmt::format("on {}: {}", host_, fates_.summary()));
    return fates_.exit_code(abort_code_);
  }

 private:
  void start_ranks(const rlimit& open_files) {
    const std::vector<Cpus> cpus = plan_binding(options_.ranks, options_.binding);
    for (size_t i = 0; i < seats_.size(); ++i) {
      start_rank(seats_[i],
                 {.command = options_.command, .cpus = cpus[i], .open_files = open_files});
    }
    // Opened last, so that what a rank wrote comes out before what we say about it.
    voice_ = relay_.open(STDERR_FILENO, "latecomer: ");
    relay_.start();
  }

  void start_rank(const Seat& seat, ProcessSpec spec) {
    const Fd streams[] = {Fd(seat.rank == 0 ? -1 : ::open("/dev/null", O_RDONLY | O_CLOEXEC)),
                          open_output(seat.rank, STDOUT_FILENO),
                          open_output(seat.rank, STDERR_FILENO)};
    std::ranges::transform(streams, spec.streams.begin(), &Fd::get);
    Ends link = open_socket_pair();
    Ends pmi = open_socket_pair();
    spec.inherited_fds = {link.theirs.get(), pmi.theirs.get()};
    spec.variables = seat_variables(seat, welcome_);
    spec.variables.merge(guardian_.mark());
    spec.variables.merge(mpi_variables(seat, count_ranks(welcome_.nodes), pmi.theirs.get(),
                                       guardian_.scratch(), options_.ranks > allowed_cpu_count()));
    spec.variables[bootstrap::kLauncherFdVariable] = std::to_string(link.theirs.get());
    running_[spawn(spec)] = seat.rank;
    hub_.add_leaf(bootstrap::Link(std::move(link.ours)));
    pmi_.add_rank(seat.rank, std::move(pmi.ours));
  }

  void make_node_folders() const {
    if (::mkdir(guardian_.scratch().c_str(), S_IRWXU) != 0) return;
    for (const Seat& seat : seats_) {
      ::mkdir((guardian_.scratch() / std::to_string(seat.node)).c_str(), S_IRWXU);
    }
  }

  // Rank 0 has a terminal to itself if it needs no label, so that prompts and progress bars work.
  Fd open_output(JobRank rank, int stream) {
    const bool labelled =
        options_.labels == Labels::kAll || (options_.labels == Labels::kOthers && rank != 0);
    if (!labelled && rank == 0 && ::isatty(stream) != 0) return {};
    return relay_.open(stream, labelled ? fmt::format("[{}] ", rank) : "");
  }

  void say(const std::string& text) const {
    const std::string line = text + "\n";
    std::ignore = ::write(voice_.get(), line.data(), line.size());
  }

  void handle(Signals::Signal signal) {
    if (signal.number == SIGCHLD) return reap();
    const bool ends_job = signal.number != SIGUSR1 && signal.number != SIGUSR2;
    if (ending_ && signal.from_terminal) {
      kill_at_ = monotonic_now();  // A second Ctrl-C.
      return;
    }
    if (!signal.from_terminal) guardian_.signal(signal.number);
    if (ends_job) begin_ending();
  }

  void begin_ending() {
    if (std::exchange(ending_, true)) return;
    guardian_.signal(SIGCONT);  // A stopped rank would not see its signal.
    kill_at_ = monotonic_now() + options_.grace;
  }

  void reap() {
    pmi_.service();  // A rank's last request may explain its end.
    int status = 0;
    for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (const auto ended = running_.extract(pid)) handle_end(ended.mapped(), pid, status);
    }
  }

  // The other ranks are left to run: they will be told, and may well go on without this one.
  void handle_end(JobRank rank, pid_t pid, int status) {
    const std::string news =
        fmt::format("rank {} (pid {} on {}) {}", rank, pid, host_, describe_status(status));
    if (status != 0 && (fates_.failures() == 0 || (WIFSIGNALED(status) && !ending_))) say(news);
    fates_.record(rank, status, ending_);
    hub_.fail(news);
    // MPI's survivors would wait for ever. Any that use Latecomer first get time to report it.
    if (pmi_.in_session(rank) && !ending_) {
      const auto delay = std::min<Duration>(settings_.timeout + 1s, 24h);
      hub_.abort({std::max(exit_code_of(status), EXIT_FAILURE), static_cast<uint32_t>(delay / 1ms),
                  news + " before MPI_Finalize"});
    }
  }

  void handle_abort(const bootstrap::Abort& abort, Time now) {
    if (!abort_code_) {
      abort_code_ = abort.exit_code;
      abort_at_ = now + std::chrono::milliseconds(abort.delay_ms);
    }
    if (now < abort_at_) return;
    abort_at_ = kNever;
    if (ending_) return;
    say("ending the job: " + abort.reason);
    guardian_.signal(SIGTERM);
    begin_ending();
  }

  void handle_timers() {
    const Time now = monotonic_now();
    if (hub_.aborted()) handle_abort(*hub_.aborted(), now);
    // The hub fails when the first rank of the job ends, on whichever machine.
    if (hub_.failure() && check_at_ == kNever) check_at_ = now + kStopCheckPeriod;
    if (now >= check_at_) {
      check_at_ = now + kStopCheckPeriod;
      check_for_stopped_ranks(now);
    }
    if (now >= kill_at_) {
      kill_at_ = kNever;
      guardian_.signal(SIGKILL);
    }
  }

  // A job that is stopped as a whole may be resumed at any time; one that has left ranks behind
  // is unlikely to come back for them.
  void check_for_stopped_ranks(Time now) {
    const ProcessTable table;
    const auto stopped = [&](const auto& rank) { return table.stopped_within(rank.first); };
    if (!std::ranges::all_of(running_, stopped)) {
      all_stopped_since_ = kNever;
      return;
    }
    all_stopped_since_ = std::min(all_stopped_since_, now);
    if (ending_ || running_.empty() || now - all_stopped_since_ < options_.grace) return;
    for (const auto& [pid, rank] : running_) {
      say(fmt::format("rank {} (pid {} on {}) is still stopped; killing it", rank, pid, host_));
    }
    ending_ = true;
    kill_at_ = now;
  }

  const Options& options_;
  const Settings& settings_;
  const std::string host_ = bootstrap::host_name();
  const bootstrap::Welcome welcome_;
  const std::vector<Seat> seats_;
  Signals signals_;
  OutputRelay relay_;
  Fd voice_;
  Guardian guardian_;
  bootstrap::Hub hub_;
  PmiServer pmi_;
  std::map<pid_t, JobRank> running_;
  Fates fates_;
  bool ending_ = false;  // We have told the ranks to end.
  std::optional<int> abort_code_;
  Time abort_at_ = kNever;
  Time kill_at_ = kNever;
  Time check_at_ = kNever;
  Time all_stopped_since_ = kNever;
};

// Otherwise one of our pipes would take the number of a stream that we were started without.
void open_standard_streams() {
  for (int stream = 0; stream < 3; ++stream) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

}  // namespace

int run_job(const Options& options, const Settings& settings) {
  open_standard_streams();
  rlimit open_files{};  // The ranks get the limit that we were given.
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  net::raise_open_file_limit();
  return Launcher(options, settings, meet_launchers(options, settings)).run(open_files);
}

}  // namespace lc::launch
