#include "support/command.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "net/socket.hpp"

namespace lc::testing {
namespace {

Fd open_log() {
  Fd log(::memfd_create("log", MFD_CLOEXEC));
  ::fcntl(log.get(), F_SETFL, O_APPEND);
  return log;
}

std::string read_log(const Fd& log) {
  std::ostringstream text;
  text << std::ifstream("/proc/self/fd/" + std::to_string(log.get())).rdbuf();
  return text.str();
}

}  // namespace

Command::Command(const std::string& line) : out_(open_log()), err_(open_log()), pid_(::fork()) {
  LC_CHECK(pid_ >= 0);
  ::setpgid(pid_, 0);  // On both sides, so that neither has to wait for the other.
  if (pid_ > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  ::dup2(out_.get(), STDOUT_FILENO);
  ::dup2(err_.get(), STDERR_FILENO);
  ::execl("/bin/sh", "sh", "-c", line.c_str(), nullptr);
  ::_exit(127);
}

Command::~Command() {
  ::kill(-pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

int Command::wait() {
  // It is not reaped yet, so that its number stays ours to kill.
  siginfo_t info{};
  const auto ended = [&] {
    return ::waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0;
  };
  if (!eventually(ended)) return -1;
  return info.si_code == CLD_EXITED ? info.si_status : 128 + info.si_status;
}

std::string Command::out() const { return read_log(out_); }

std::string Command::err() const { return read_log(err_); }

std::vector<std::string> Command::lines() const {
  std::vector<std::string> lines;
  std::istringstream text(out());
  for (std::string line; std::getline(text, line);) lines.push_back(line);
  return lines;
}

bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = monotonic_now() + std::chrono::minutes(2); !condition();) {
    if (monotonic_now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

ReservedPort::ReservedPort() : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address = net::to_sockaddr({INADDR_LOOPBACK, 0});
  LC_CHECK(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  net::try_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
}

uint16_t ReservedPort::number() const { return net::local_endpoint(socket_.get()).port; }

}  // namespace lc::testing
