#include "launch/launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/log_file.hpp"
#include "bootstrap/allgather_tree.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/marks_file.hpp"
#include "bootstrap/stage.hpp"
#include "launch/meeting.hpp"
#include "launch/mpi_variables.hpp"
#include "launch/output_relay.hpp"
#include "launch/pmi_server.hpp"
#include "launch/rank_environment.hpp"
#include "launch/rank_input.hpp"
#include "launch/reaper.hpp"
#include "launch/rejoin_server.hpp"
#include "launch/shutdown.hpp"
#include "launch/survey.hpp"
#include "net/socket.hpp"

namespace lc::launch {
namespace {

using namespace std::chrono_literals;

// One rank, through all the processes that have been it.
struct RankSlot {
  RankPlacement placement;
  Cpus cpus;
  std::array<Fd, 3> streams;  // Kept only if it may be restarted.
  uint32_t restarts = 0;
  Fd stages;                    // Of its latest start.
  bool was_in_a_world = false;  // Before that.
};

// Of a rank's process.
struct End {
  JobRank rank;
  int status;
  std::string report;
};

class Launcher {
 public:
  Launcher(const Options& options, const Settings& settings, const Overseer& overseer,
           MetLaunchers met, rlimit open_files)
      : options_(options),
        settings_(settings),
        overseer_(overseer),
        open_files_(open_files),
        welcome_(met.rejoin.first_welcome()),
        job_(met.rejoin.job()),
        predecessors_(met.rejoin.predecessors()),
        reaper_(bootstrap::count_ranks(welcome_.nodes), mpi_folders_.tops()),
        allgather_(std::move(met.tree), bootstrap::count_ranks(welcome_.nodes), name_),
        rejoin_(std::move(met.rejoin), settings, overseer, name_),
        pmi_(allgather_, job_, welcome_.nodes),
        lost_output_(running_, [this](const auto& text) { say(text); }),
        shutdown_(reaper_, running_, lost_output_, options.grace,
                  [this](const auto& text) { say(text); }) {}

  int run() {
    if (options_.max_restarts > 0) allgather_.fail("MPI programs cannot run with --max-restarts");
    try {
      start_ranks();
    } catch (const Error& error) {
      allgather_.fail(fmt::format("node {} ({}) {}", options_.launcher, host_, error.what()));
      throw;
    }
    while (!running_.empty() || !restarts_.empty()) await_events();
    allgather_.say_goodbye();
    rejoin_.close(welcome_.first_rank, name_ + " has no rank left");
    rejoin_.leave(own_job_end());
    shutdown_.handle_last_rank_ended(now_);
    while (!shutdown_.has_killed() && !reaper_.processes().empty()) await_events();
    reap();
    reaper_.sweep();
    if (!shutdown_.begun()) lost_output_.handle_job_ended();
    allgather_.await_delivery();
    return conclude();
  }

 private:
  // A loss alone ends no job, since a replacement may come.
  bootstrap::JobEnd own_job_end() const {
    using enum bootstrap::JobEnd;
    if (rejoin_.job_end() == kNone && (!is_job_over_ || shutdown_.begun())) return kNone;
    return has_met_a_loss_ ? kLoss : kFinish;
  }

  // Returns the exit code.
  int conclude() {
    const std::optional<std::string> lost_input = input_.finish();
    if (lost_input) say(*lost_input);
    if (exit_statuses_.failures() > failures_told_)
      say(fmt::format("on {}: {}", host_, exit_statuses_.summary()));
    // One more Ctrl-C should not cut the report short, but must end a wait for a stalled reader.
    if (!relay_.finish_within(2s)) signals_.release();
    const bool all_written = relay_.finish() && !log_losses_.any() && !lost_output_.any();
    if (const auto signal = signals_.take_ending()) return 128 + *signal;
    const int code = exit_statuses_.exit_code(shutdown_.abort_code());
    return code == 0 && (lost_input || !all_written) ? EXIT_FAILURE : code;
  }

  void start_ranks() {
    mpi_folders_.make(welcome_.first_node, options_.emulated_nodes);
    const std::vector<Cpus> cpus = plan_binding(options_.ranks, options_.binding);
    for (const RankPlacement& placement : place_ranks(options_, welcome_)) {
      const JobRank rank = placement.rank;
      slots_.push_back({placement,
                        cpus[slots_.size()],
                        {Fd(rank == 0 ? -1 : ::open("/dev/null", O_RDONLY | O_CLOEXEC)),
                         open_output(rank, STDOUT_FILENO), open_output(rank, STDERR_FILENO)}});
      start_rank(slots_.back());
      if (options_.max_restarts == 0) slots_.back().streams = {};
    }
    // Opened last, so that what a rank wrote comes out before what we say about it.
    voice_ = relay_.open(STDERR_FILENO, "latecomer: ");
    if (const auto obstacle = input_.lasting_obstacle())
      say("no rank can be restarted, since " + *obstacle);
    relay_.start();
    rejoin_.start();
  }

  void start_rank(RankSlot& slot) {
    const RankPlacement& placement = slot.placement;
    input_.prepare(placement.rank, slot.restarts > 0);
    if (slot.restarts > 0) {
      for (const Fd& stream : slot.streams) relay_.end_line(stream);
    }
    ProcessSpec spec{.command = options_.command, .cpus = slot.cpus, .open_files = open_files_};
    std::ranges::transform(slot.streams, spec.streams.begin(), &Fd::get);
    Ends link = open_socket_pair();
    Ends pmi = open_socket_pair();
    spec.inherited_fds = {link.theirs.get(), pmi.theirs.get(), rejoin_.ranks_fd()};
    spec.variables = rank_variables(placement, welcome_);
    reaper_.mark(placement.rank, spec);
    spec.variables.insert(flux_variables_.begin(), flux_variables_.end());
    spec.variables.merge(mpi_folders_.variables(placement.node));
    spec.variables.merge(mpi_variables(placement, job_, bootstrap::count_ranks(welcome_.nodes),
                                       pmi.theirs.get(), options_.ranks > allowed_cpu_count()));
    spec.variables[bootstrap::kLauncherFdVariable] = std::to_string(link.theirs.get());
    spec.variables[bootstrap::kRejoinFdVariable] = std::to_string(rejoin_.ranks_fd());
    spec.variables[LogLosses::kVariable] = log_losses_.address();
    spec.inherited_fds.push_back(log_losses_.ranks_fd());
    const uint32_t earlier_starts = first_restart_count() + slot.restarts;
    spec.variables[bootstrap::kRestartCountVariable] = std::to_string(earlier_starts);
    slot.was_in_a_world |= slot.stages && bootstrap::has_joined_a_stage(slot.stages);
    const Fd earlier = std::exchange(slot.stages, bootstrap::create_stages_file());
    const Fd& stages = slot.stages;
    if (earlier) bootstrap::hand_on_marks(earlier, stages);
    spec.inherited_fds.push_back(stages.get());
    spec.variables[bootstrap::kStagesFdVariable] = std::to_string(stages.get());
    if (options_.max_restarts > 0) {
      spec.variables[bootstrap::kAfterAWorldVariable] = fmt::format("{:d}", slot.was_in_a_world);
      spec.variables[bootstrap::kRestartableVariable] = std::to_string(options_.launchers);
    }
    allgather_.add_leaf(bootstrap::Link(std::move(link.ours)));  // Before the rank can write.
    running_[spawn(spec)] = placement.rank;
    if (slot.restarts > 0 || slots_.size() == 1) overseer_.tell(Started{earlier_starts + 1});
    pmi_.add_rank(placement.rank, std::move(pmi.ours));
  }

  // A machine that has been replaced may be alive, and use up all its restarts unheard.
  uint32_t first_restart_count() const {
    if (options_.earlier_starts == 0 && !options_.founder_may_run) return 0;
    const uint64_t taken = predecessors_ * (options_.max_restarts + uint64_t{1});
    return std::max<uint64_t>(options_.earlier_starts, std::min<uint64_t>(taken, 1 << 30));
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

  void await_events() {
    const Time next_restart = restarts_.empty() ? kNever : restarts_.begin()->first;
    const Time due = std::min(shutdown_.next_timer(), next_restart);
    // Time for which we were suspended is no grace. Only short waits can show how long that was.
    const Time next = std::min({due, survey_.next_timer(), due == kNever ? kNever : now_ + 250ms});
    const Time until = std::max(now_, next);
    bootstrap::await_events({signals_.fd(), reaper_.canaries().fd(), allgather_.fd(), pmi_.fd()},
                            POLLIN, until + suspended_);
    now_ = monotonic_now() - suspended_;
    if (now_ - until > 500ms) suspended_ += std::exchange(now_, until) - until;
    handle_events(now_);
  }

  void handle_events(Time now) {
    allgather_.service();
    // One at a time: passing a signal on is slow, and a stream of them must not hold up the rest.
    const auto signal = signals_.take();
    if (signal && signal->number != SIGCHLD) shutdown_.handle_signal(*signal, now);
    if (signal && ends_the_job(signal->number)) {
      overseer_.tell(Failed{FailureKind::kDeath});
      if (now - first_finish_at_ < SignalMerger::kWindow)
        overseer_.tell(Finished{.is_withdrawn = true});
    }
    if (signal) reap();
    while (const auto seen = reaper_.canaries().take()) shutdown_.handle_signal(*seen, now);
    pmi_.service();
    if ((allgather_.knows_of_a_loss() && options_.max_restarts == 0) ||
        overseer_.job_has_lost_a_node())
      shutdown_.handle_loss(now);
    shutdown_.handle_job_over(rejoin_.job_end() == bootstrap::JobEnd::kLoss, now);
    if (pmi_.any_in_session() && has_lost_a_launcher(now)) {
      end_mpi_job(EXIT_FAILURE, name_ + " has lost another machine's launcher");
    }
    if (allgather_.aborted()) shutdown_.handle_abort(*allgather_.aborted(), now);
    survey_.handle_timers(now);
    shutdown_.handle_timers(now);
    if (!Signals::is_one_on_its_way()) advance_restarts(now);  // Our place may have been lost.
    if (const std::optional<MissedRanks> missed = rejoin_.take_missed()) kill_frozen(*missed, now);
  }

  void kill_frozen(const MissedRanks& missed, Time now) {
    for (const pid_t pid : frozen_.handle(missed, now)) {
      const JobRank rank = running_.at(pid);
      if (!may_restart({rank, SIGKILL}) || input_.obstacle_to_restart(rank)) continue;
      say(fmt::format("killing rank {}, which stays stopped while the others wait to rejoin",
                      rank));
      ::kill(pid, SIGKILL);
    }
  }

  // Ranks that use the library hear of a silent machine by themselves, and may go on without it.
  bool has_lost_a_launcher(Time now) {
    return allgather_.has_lost_a_neighbour() ||
           (allgather_.poll_outage(15 * std::min<Duration>(settings_.timeout, 24h), now) &&
            std::ranges::none_of(slots_, bootstrap::has_made_a_world, &RankSlot::stages));
  }

  void observe(JobRank rank, const std::vector<pid_t>& processes) {
    input_.observe(processes);
    lost_output_.observe(rank, processes);
    bootstrap::note_sightings(slot_of(rank).stages, std::span(processes).subspan(1));
  }

  // Ranks that end while we look for the remains of others are restarted together with those.
  void reap() {
    pmi_.service();  // A rank's last request may explain its end.
    const size_t ranks_before = running_.size();
    for (auto failed = collect(); !failed.empty(); failed = collect())
      reaper_.kill_remains(failed, lost_output_.ever_filters());
    if (running_.size() < ranks_before) lost_output_.handle_orphans(reaper_.processes(running_));
  }

  // Returns the ranks to restart, with their programs' inputs.
  std::map<JobRank, std::optional<Pipe>> collect() {
    std::map<JobRank, std::optional<Pipe>> failed;
    while (const auto child = peek_at_ended_child()) {
      const auto [pid, status] = *child;
      const auto ended = running_.extract(pid);
      if (!ended) lost_output_.handle_orphan_ended(pid, status, !restarts_.empty());
      ::waitpid(pid, nullptr, 0);
      if (ended && handle_end(ended.mapped(), pid, status)) {
        const JobRank rank = ended.mapped();
        failed[rank] = pipe_of(bootstrap::input_of_latest_stage(slot_of(rank).stages));
      }
    }
    return failed;
  }

  // Returns whether the rank is to be restarted.
  bool handle_end(JobRank rank, pid_t pid, int status) {
    const std::string report =
        fmt::format("rank {} (pid {} on {}) {}", rank, pid, host_, describe_status(status));
    const End end{rank, status, report};
    if (!may_restart(end)) {
      handle_final_end(end);
      return false;
    }
    say(fmt::format("{}; restart {} of {}", report, slot_of(rank).restarts + 1,
                    options_.max_restarts));
    bootstrap::end_stages(slot_of(rank).stages);
    restarts_.emplace(now_ + options_.grace, end);
    return true;
  }

  void handle_final_end(const End& end) {
    const auto& [rank, status, report] = end;
    if (status != 0 || bootstrap::has_met_a_loss(slot_of(rank).stages)) {
      has_met_a_loss_ = true;
      shutdown_.handle_loss(now_);
      allgather_.share_loss();
    }
    // Where there are other machines, their ranks would take those that leave here for missing.
    if (status == 0 || options_.launchers == 1) rejoin_.close(rank, report);
    // Once one rank has failed, the survivors' exit statuses can wait for the summary.
    const bool is_news = status != 0 && (exit_statuses_.failures() == 0 || WIFSIGNALED(status));
    if (is_news && !shutdown_.begun()) {
      say(report);
      ++failures_told_;
    }
    const FailureKind kind = kind_of_failure(status, shutdown_.begun());
    if (status != 0) overseer_.tell(Failed{kind});
    if (status == 0 && !shutdown_.begun()) {
      overseer_.tell(Finished{.is_after_a_loss = has_met_a_loss_});
      first_finish_at_ = std::min(first_finish_at_, now_);
    }
    is_job_over_ |= status == 0 || (exit_code_of(status) <= 128 && rejoin_.waited_in_vain(rank));
    exit_statuses_.record(rank, status, kind);
    allgather_.fail(report);
    if (pmi_.in_session(rank)) end_mpi_job(std::max(exit_code_of(status), EXIT_FAILURE), report);
  }

  // MPI's survivors would wait for ever. Any that use Latecomer first get time to report the loss.
  void end_mpi_job(int exit_code, const std::string& loss) {
    const auto delay = std::min<Duration>(settings_.timeout + 1s, 24h);
    allgather_.abort(
        {exit_code, static_cast<uint32_t>(delay / 1ms), loss + " before MPI_Finalize"});
  }

  // A rank that has given up waiting for the others is not restarted, to wait for them again.
  bool may_restart(const End& end) {
    const bool was_killed = exit_code_of(end.status) > 128;  // Also if a script says so.
    return end.status != 0 && slot_of(end.rank).restarts < options_.max_restarts &&
           !shutdown_.begun() && !pmi_.in_session(end.rank) && !rejoin_.closed() &&
           (was_killed || !rejoin_.waited_in_vain(end.rank)) && !may_be_saving(end);
  }

  // SIGUSR1 and SIGUSR2 end a plain script, while the program below it is healthy. A restart would
  // kill that. They need not have come through us: a batch system may signal every process.
  bool may_be_saving(const End& end) const {
    const int signal = exit_code_of(end.status) - 128;
    return (signal == SIGUSR1 || signal == SIGUSR2) && reaper_.by_rank().contains(end.rank);
  }

  // A restart waits for the rank's old filters, since the new ones may write to the same files.
  void advance_restarts(Time now) {
    if (restarts_.empty()) return;
    Reaper::ByRank processes = reaper_.by_rank();
    std::map<JobRank, std::optional<Pipe>> out_of_grace;
    std::vector<End> ready;
    for (auto& [due, end] : std::exchange(restarts_, {})) {
      const std::set<pid_t>& filters = processes[end.rank];
      if (!may_restart(end)) {
        handle_final_end(end);
      } else if (filters.empty() || now >= due) {
        lost_output_.handle_leftovers({filters.begin(), filters.end()});
        if (!filters.empty()) out_of_grace[end.rank] = std::nullopt;
        ready.push_back(std::move(end));
      } else {
        restarts_.emplace(due, std::move(end));
      }
    }
    reaper_.kill_remains(out_of_grace);
    for (const End& end : ready) restart(end);
  }

  void restart(const End& end) {
    ++slot_of(end.rank).restarts;
    lost_output_.handle_restart(end.rank);
    try {
      start_rank(slot_of(end.rank));
    } catch (const Error& error) {
      say(error.what());
      handle_final_end(end);
    }
  }

  RankSlot& slot_of(JobRank rank) { return slots_[rank - welcome_.first_rank]; }

  const Options& options_;
  const Settings& settings_;
  const Overseer& overseer_;
  const std::string host_ = bootstrap::host_name();
  const std::string name_ = fmt::format("the launcher of node {} ({})", options_.launcher, host_);
  const rlimit open_files_;
  const bootstrap::Welcome welcome_;
  const uint64_t job_;
  const uint64_t predecessors_;
  const Variables flux_variables_ = variables_that_choose_flux(options_.command);
  const MpiFolders mpi_folders_;
  const LogLosses log_losses_;
  Signals signals_;
  RankInput input_{options_.max_restarts > 0, options_.command};
  OutputRelay relay_;
  std::vector<RankSlot> slots_;
  Fd voice_;
  Reaper reaper_;
  bootstrap::AllgatherTree allgather_;
  RejoinServer rejoin_;
  PmiServer pmi_;
  RunningRanks running_;
  std::multimap<Time, End> restarts_;  // By the end of their filters' grace.
  Duration suspended_{0};
  Time now_ = monotonic_now();  // When we last woke, less that.
  ExitStatuses exit_statuses_;
  size_t failures_told_ = 0;
  Time first_finish_at_ = kNever;
  bool is_job_over_ = false;     // A rank has finished, or has given up on the others.
  bool has_met_a_loss_ = false;  // A rank has failed for good, or has ended after others' loss.
  LostOutput lost_output_;
  Shutdown shutdown_;
  FrozenRanks frozen_{running_, options_.grace};
  Survey survey_{running_, std::bind_front(&Launcher::observe, this)};
};

}  // namespace

int run_job(const Options& options, const Settings& settings, const Overseer& overseer) {
  // A shell starts background jobs with these ignored, and a spare may wait for hours.
  for (const int number : {SIGINT, SIGQUIT}) std::signal(number, SIG_DFL);
  const sigset_t warnings = signal_set(kWarningSignals);  // They are kept for the ranks.
  ::sigprocmask(SIG_BLOCK, &warnings, nullptr);
  const bootstrap::Rendezvous rendezvous = rendezvous_of(options, settings);
  prepare_environment(options, settings);
  rlimit open_files{};  // The ranks get the limit that we were given.
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  net::raise_open_file_limit();
  Ticket ticket(rendezvous, options, settings);
  MetLaunchers met = meet_launchers(rendezvous, options, settings, overseer, ticket);
  ticket.hold(met.rejoin.job(), met.rejoin.first_welcome().spelling);
  if (options.replacement) {  // Those were for the ranks that had the place. This drops them.
    for (const int number : kWarningSignals) std::signal(number, SIG_IGN);
  }
  return Launcher(options, settings, overseer, std::move(met), open_files).run();
}

}  // namespace lc::launch
