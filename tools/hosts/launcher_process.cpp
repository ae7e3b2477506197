#include "hosts/launcher_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <thread>

#include "base/clock.hpp"
#include "base/system_calls.hpp"
#include "bootstrap/identity.hpp"
#include "hosts/channel.hpp"
#include "launch/launcher.hpp"
#include "launch/signals.hpp"
#include "net/socket.hpp"

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using launch::Ends;

// A launcher that was killed leaves its guardian to us, which ends the ranks and then itself.
void await_orphans() {
  const Time deadline = monotonic_now() + 2s;
  for (pid_t pid = 0; (pid = ::waitpid(-1, nullptr, WNOHANG)) >= 0 && monotonic_now() < deadline;) {
    if (pid == 0) std::this_thread::sleep_for(2ms);
  }
}

}  // namespace

LauncherProcess::LauncherProcess() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  void* page =
      ::mmap(nullptr, sizeof(News), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno(LC_ERR_RESOURCE, "map memory");
  news_ = new (page) News;
}

LauncherProcess::~LauncherProcess() {
  if (runs()) ::kill(pid_, SIGKILL);
  await_orphans();
  ::munmap(news_, sizeof(News));
}

std::array<Fd, 3> LauncherProcess::start(const launch::Options& options) {
  reserve_standard_streams();  // Ours are closed if the head has had to call again.
  std::array<Ends, 3> streams = {launch::open_pipe(), launch::open_pipe(), launch::open_pipe()};
  std::swap(streams[STDIN_FILENO].ours, streams[STDIN_FILENO].theirs);
  input_.keep(streams[STDIN_FILENO].ours.get());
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
    ::dup2(input_.fd(), kReportsFd + 1);
    close_descriptors_from(kReportsFd + 2);
    ::_exit(become_launcher(options, kReportsFd));
  }
  pid_ = child;
  has_ranks_ = false;
  has_formed_ = false;
  ranks_left_ = options.ranks;
  is_replacement_ = options.replacement;
  if (is_replacement_) kept_signals_.clear();
  reports_ = without_blocking(std::move(reports.ours));
  return {std::move(streams[0].ours), std::move(streams[1].ours), std::move(streams[2].ours)};
}

int LauncherProcess::become_launcher(launch::Options options, int reports) const {
  const sigset_t warnings = launch::signal_set(launch::kWarningSignals);
  ::sigprocmask(SIG_SETMASK, &warnings, nullptr);
  options.rendezvous = net::to_string(news_->rendezvous.load());
  const auto tell = [reports](const launch::Report& report) {
    net::send_some(reports, to_bytes(report));
  };
  try {
    return launch::run_job(options, read_settings(),
                           {tell, [this] { return news_->rendezvous.load(); },
                            [this] { return news_->has_lost_a_node.load(); }});
  } catch (const std::exception& error) {
    fmt::print(stderr, "latecomer: on {}: {}\n", bootstrap::host_name(), error.what());
    const auto* exec_error = dynamic_cast<const launch::ExecError*>(&error);
    return exec_error != nullptr ? exec_error->exit_code() : EXIT_FAILURE;
  }
}

void LauncherProcess::tell_of_a_lost_node() {
  news_->has_lost_a_node = true;
  if (runs()) ::kill(pid_, SIGCHLD);
}

void LauncherProcess::kill_ranks() {
  if (!runs() || !has_ranks_) return signal(SIGKILL, launch::Route::kHead);
  launch::Signals::send(pid_, SIGKILL, launch::Route::kHead);
  ::kill(pid_, SIGCONT);
  is_stopped_ = false;
}

void LauncherProcess::signal(int number, launch::Route route) {
  if (runs() && has_ranks_ && number != SIGKILL) {
    launch::Signals::send(pid_, number, route);
  } else if (number != SIGKILL && !launch::ends_the_job(number)) {
    if (!runs() || !is_replacement_) kept_signals_.emplace(number, route);
  } else if (runs()) {
    ::kill(pid_, number);
  }
}

std::optional<launch::Report> LauncherProcess::take_report() {
  const std::string bytes = read_some(reports_.get()).value_or("");
  auto report = from_bytes<launch::Report>(std::as_bytes(std::span(bytes)));
  if (!report) return std::nullopt;
  has_formed_ |= std::holds_alternative<launch::Formed>(*report);
  has_ranks_ |= std::holds_alternative<launch::Started>(*report);
  if (std::holds_alternative<launch::Finished>(*report) ||
      std::holds_alternative<launch::Failed>(*report))
    --ranks_left_;
  for (const auto& [number, route] : std::exchange(kept_signals_, {})) signal(number, route);
  return report;
}

std::optional<int> LauncherProcess::reap() {
  int status = 0;
  while (runs() && ::waitpid(pid_, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0) {
    is_stopped_ = WIFSTOPPED(status);
    if (is_stopped_ || WIFCONTINUED(status)) continue;
    pid_ = 0;
    await_orphans();
    return status;
  }
  return std::nullopt;
}

}  // namespace lc::hosts
