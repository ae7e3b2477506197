#include "hosts/remote_host.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/clock.hpp"

namespace lc::hosts {

RemoteHost::RemoteHost(const std::string& name, const RemoteShell& shell,
                       launch::OutputRelay& relay, rlimit open_files)
    : noise_(relay.open(STDERR_FILENO, name + ": ")),
      outputs_{Sink(STDOUT_FILENO, relay.open(STDOUT_FILENO, "")),
               Sink(STDERR_FILENO, relay.open(STDERR_FILENO, ""))} {
  auto [their_input, our_output] = launch::open_pipe();
  auto [our_input, their_output] = launch::open_pipe();
  const Fd their_errors = relay.open(STDERR_FILENO, name + ": ");
  const std::vector<std::string> command = shell.command_for(name);
  launch::ProcessSpec spec{.command = command,
                           .streams = {their_input.get(), their_output.get(), their_errors.get()},
                           .open_files = open_files,
                           .is_detached = true};
  ::getrlimit(RLIMIT_LOCKS, &spec.file_locks);
  pid_ = launch::spawn(spec);
  channel_ = Channel(std::move(our_input), std::move(our_output));
  // `sh` may read ahead, so nothing else is sent before the daemon has spoken.
  channel_.out().write(daemon_script());
}

RemoteHost::~RemoteHost() {
  hang_up();
  terminate();
}

std::vector<int> RemoteHost::fds() {
  return {channel_.in_fd(), channel_.out().fd(), noise_.fd(), outputs_[0].fd(), outputs_[1].fd()};
}

std::optional<Message> RemoteHost::receive() {
  std::optional<Message> message;
  while ((message = channel_.receive()) && std::holds_alternative<Data>(*message)) {
    const Data& data = std::get<Data>(*message);
    outputs_[data.stream == STDOUT_FILENO ? 0 : 1].handle(data);
  }
  for (Sink& output : outputs_) {
    if (const std::optional<Taken> taken = output.poll_taken()) send(*taken);
  }
  noise_.write(channel_.take_noise());
  channel_.out().flush();
  return message;
}

bool RemoteHost::is_drained() const { return std::ranges::all_of(outputs_, &Sink::is_idle); }

// It is not reaped before `await_end`, so its number is still its group's.
void RemoteHost::terminate() const {
  if (pid_ != 0) ::kill(-pid_, SIGTERM);
}

void RemoteHost::await_end(Time deadline) {
  siginfo_t ended{};
  while (::waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid == 0) {
    if (monotonic_now() >= deadline) ::kill(-pid_, SIGKILL);
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  ::waitpid(std::exchange(pid_, 0), nullptr, 0);
}

}  // namespace lc::hosts
