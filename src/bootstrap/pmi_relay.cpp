#include "bootstrap/pmi_relay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <memory>
#include <string_view>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/thread.hpp"

namespace lc::bootstrap {
namespace {

bool send_whole(int socket, std::string_view text) {
  while (!text.empty()) {
    const ssize_t sent = ::send(socket, text.data(), text.size(), MSG_NOSIGNAL);
    if (sent <= 0) return false;
    text.remove_prefix(sent);
  }
  return true;
}

// A rank writes a request at once and then waits for the answer, so a beginning comes alone.
// Returns whether both ends are still there.
bool pass_on(int from, int to) {
  std::array<char, 4096> chunk;
  const ssize_t count = ::recv(from, chunk.data(), chunk.size(), 0);
  if (count <= 0) return false;
  const std::string_view text(chunk.data(), count);
  if (!text.starts_with("cmd=init ")) return send_whole(to, text);
  return send_whole(from, text.starts_with("cmd=init pmi_version=1 ")
                              ? "cmd=response_to_init rc=0 pmi_version=1 pmi_subversion=1\n"
                              : "cmd=response_to_init rc=-1 pmi_version=1 pmi_subversion=1\n");
}

struct Relay {
  void run() {
    std::array<pollfd, 2> ends{{{.fd = launcher.get(), .events = POLLIN},  //
                                {.fd = process.get(), .events = POLLIN}}};
    for (bool open = true; open;) {
      if (::poll(ends.data(), ends.size(), -1) <= 0) continue;
      for (size_t end = 0; open && end < ends.size(); ++end) {
        if (ends[end].revents != 0) open = pass_on(ends[end].fd, ends[1 - end].fd);
      }
    }
    for (const pollfd& end : ends) ::shutdown(end.fd, SHUT_RDWR);
  }

  Fd launcher;
  Fd process;
  BackgroundThread thread;
  Relay* earlier = nullptr;
};

// Never deleted, since MPI may end its session in the very last of the exit handlers. A relay whose
// thread has ended would otherwise be reported as a leak.
std::atomic<Relay*> latest_relay = nullptr;

}  // namespace

void relay_begun_session(int session) {
  auto relay = std::make_unique<Relay>();
  relay->launcher = Fd(::fcntl(session, F_DUPFD_CLOEXEC, 0));
  std::array<int, 2> pair{};
  if (!relay->launcher || ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()) != 0)
    throw_errno(LC_ERR_RESOURCE, "relay the connection to the launcher");
  relay->process = Fd(pair[0]);
  const Fd stand_in(pair[1]);
  relay->thread.start("lc-pmi", [&own = *relay] { own.run(); });
  relay->thread.detach();
  Relay* const kept = relay.release();
  kept->earlier = latest_relay.exchange(kept);
  if (::dup2(stand_in.get(), session) < 0)
    throw_errno(LC_ERR_RESOURCE, "relay the connection to the launcher");
}

}  // namespace lc::bootstrap
