#include "hosts/remote_host.hpp"

#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <thread>

#include "bootstrap/rejoin_host.hpp"
#include "hosts/redial.hpp"

namespace lc::hosts {

RemoteHost::RemoteHost(std::string name, const RemoteShell& shell, launch::OutputRelay& relay,
                       rlimit open_files)
    : name_(std::move(name)),
      shell_(shell),
      open_files_(open_files),
      noise_(relay.open(STDERR_FILENO, name_ + ": ")),
      outputs_{Sink(STDOUT_FILENO, relay.open(STDOUT_FILENO, "")),
               Sink(STDERR_FILENO, relay.open(STDERR_FILENO, ""))},
      shells_errors_(relay.open(STDERR_FILENO, name_ + ": ")) {
  for (const int fd : {noise_.fd(), outputs_[0].fd(), outputs_[1].fd()}) watcher_.watch(fd);
  dial();
}

void RemoteHost::dial() {
  if (!heard_at_) daemon_ = bootstrap::random_id();
  auto [their_input, our_output] = launch::open_pipe();
  auto [our_input, their_output] = launch::open_pipe();
  const std::vector<std::string> command = shell_.command_for(name_);
  if (process_) process_->let_go();
  process_.emplace(
      launch::ProcessSpec{.command = command,
                          .streams = {their_input.get(), their_output.get(), shells_errors_.get()},
                          .open_files = open_files_},
      our_output.get());
  // `sh` may read ahead, so nothing else is sent before the daemon has spoken.
  channel_.connect(std::move(our_input), std::move(our_output), /*speaks_first=*/false);
  for (const int fd : {channel_.in_fd(), channel_.out().fd()}) watcher_.watch(fd);
  channel_.out().write(daemon_script(heard_at_ ? kRedialVariable : kDaemonVariable, daemon_));
  dialled_at_ = monotonic_now();
  has_spoken_ = false;
}

std::optional<Message> RemoteHost::receive() {
  watcher_.take_changed();
  std::optional<Message> message;
  while ((message = channel_.receive())) {
    note_heard();
    const auto* data = std::get_if<Data>(&*message);
    if (data == nullptr) break;
    outputs_[data->stream == STDOUT_FILENO ? 0 : 1].handle(*data);
  }
  if (message && std::holds_alternative<Pulse>(*message)) send(Pulse{});
  if (message && std::holds_alternative<Goodbye>(*message)) has_said_goodbye_ = true;
  if (message && std::holds_alternative<Ready>(*message))
    slurm_step_ = std::get<Ready>(*message).slurm_step;
  for (Sink& output : outputs_) {
    if (const std::optional<Taken> taken = output.poll_taken()) send(*taken);
  }
  noise_.write(channel_.take_noise());
  channel_.out().flush();
  if (!channel_.is_open()) {
    channel_.disconnect();
    const Time now = monotonic_now();
    const bool may_live = !has_said_goodbye_ && !shell_.is_slurm();
    if (std::exchange(has_spoken_, false))
      redials_until_ = may_live ? now + time_to_redial(now - *heard_at_) : Time(0);
  }
  return message;
}

void RemoteHost::note_heard() {
  heard_at_ = monotonic_now();
  has_spoken_ = true;
  is_poked_ = false;
}

void RemoteHost::send(const Message& message) {
  channel_.send(message);
  const auto* goodbye = std::get_if<Goodbye>(&message);
  if (goodbye == nullptr) return;
  is_lost_ |= goodbye->reason == Goodbye::Reason::kLost;
  has_said_goodbye_ = true;
  if (!heard_at_) process_.reset();
}

void RemoteHost::handle_timers(Time now) {
  if (!channel_.is_open()) {
    if (now < redials_until_ && now - dialled_at_ >= 2 * kPulsePeriod) dial();
  } else if (has_spoken_) {
    // Only a write shows a connection that was reset at the other end alone.
    if (now - *heard_at_ >= kUnheardAfter && !std::exchange(is_poked_, true)) send(Pulse{});
  } else if (shell_.is_slurm() && !has_said_goodbye_ && now - dialled_at_ >= patience_) {
    // On a busy machine, srun can fail to connect a step's streams, and then waits for ever.
    patience_ *= 2;
    noise_.write("the step has not answered, and is started again\n");
    process_->terminate();
    dial();
  }
}

bool RemoteHost::is_drained() const { return std::ranges::all_of(outputs_, &Sink::is_idle); }

void RemoteHost::await_end(Time deadline) {
  const bool may_end = process_ && (has_spoken_ || !channel_.is_open());
  while (may_end && monotonic_now() < deadline && (channel_.is_open() || !process_->has_ended())) {
    while (receive()) continue;
    if (channel_.out().flush()) {
      process_->end_sentinel();
      channel_.out() = Outlet();
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  while (receive()) continue;  // Other hosts may have used up the time.
  if (process_ && channel_.is_open() && shell_.is_slurm()) {
    if (is_lost_ && !slurm_step_.empty()) return leave_step_to_end();
    process_->terminate();  // An srun that is killed leaves its step running.
    const Time limit = monotonic_now() + kPulsePeriod;
    while (channel_.is_open() && bootstrap::await_events({fd()}, POLLIN, limit)) {
      while (receive()) continue;
    }
  }
  if (process_ && !channel_.is_open()) process_->let_go();
  process_.reset();
}

// Slurm would end the step by SIGKILL, so that no rank could save its state, nor the daemon their
// output. Instead srun stays, and delivers our last messages when the outage is over. A daemon that
// is silent because it is stopped would never read them, so it is resumed.
void RemoteHost::leave_step_to_end() {
  // The shell ends at once, and its words are dropped: the step may have ended already.
  const std::vector<std::string> command = {
      "/bin/sh", "-c", R"(exec >/dev/null 2>&1; scancel --ctld --signal=CONT "$0" &)", slurm_step_};
  launch::ProcessSpec spec{.command = command, .open_files = open_files_, .is_detached = true};
  ::getrlimit(RLIMIT_LOCKS, &spec.file_locks);
  ::waitpid(launch::spawn(spec), nullptr, 0);
  process_->let_go();
  process_.reset();
}

}  // namespace lc::hosts
