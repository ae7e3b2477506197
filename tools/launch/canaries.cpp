#include "launch/canaries.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "bootstrap/change_watcher.hpp"

namespace lc::launch {

void start_canary(Route route) {
  // A stopped launcher could not tell later when a signal came, nor how many the kernel has merged
  // for it, so it is told nothing. A signal fails `read` as the end of the input does.
  const std::string script = fmt::format(
      R"(tell() {{ hit=1; read x x state x </proc/{}/stat; [ "$state" = T ] || echo $(({} + $1)); }}; )"
      R"(for n in {}; do trap "tell $n" $n; done; echo; )"
      R"(while hit=; read x || [ "$hit" ]; do :; done)",
      ::getppid(), Signals::encode(0, route), fmt::join(kRanksSignals, " "));
  if (::fork() != 0) return;
  ::dup2(STDOUT_FILENO, STDIN_FILENO);
  const sigset_t none = signal_set({});
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  const std::array<char*, 1> no_variables{};
  ::execle("/bin/sh", "sh", "-c", script.c_str(), "lc-canary", nullptr, no_variables.data());
  ::_exit(EXIT_FAILURE);
}

Canaries::Canaries(Fd socket) : socket_(std::move(socket)) {
  const Time deadline = monotonic_now() + std::chrono::seconds(5);
  for (int ready = 0; ready < 2 && socket_; ++ready) {
    bootstrap::await_events({fd()}, POLLIN, deadline);
    take();
  }
}

std::optional<Signals::Signal> Canaries::take() {
  std::array<char, 16> line{};
  const ssize_t count = ::recv(fd(), line.data(), line.size(), MSG_DONTWAIT);
  if (count == 0) socket_ = Fd();
  if (count <= 0) return std::nullopt;
  const auto code = parse_number<uint32_t>(std::string_view(line.data(), count - 1));
  return code ? std::optional(Signals::decode(*code)) : std::nullopt;
}

}  // namespace lc::launch
