#include "bootstrap/tethers.hpp"

#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/clock.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

// Twice what the host then needs: two descriptors for each member, eight for each of its own ranks,
// and a few more.
bool has_room_for_tethers(const Join& host) {
  rlimit open_files{};
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  return 2 * (2 * rlim_t{host.members} + 8 * rlim_t{host.ranks} + 32) <= open_files.rlim_cur;
}

void Tethers::add(const Tether& whose, Link link) {
  // Often enough for a firewall to remember it.
  constexpr int kKeepAlivePeriodS = 60;
  net::try_socket_option(link.fd(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepAlivePeriodS);
  net::try_socket_option(link.fd(), SOL_SOCKET, SO_KEEPALIVE, 1);
  link.send(whose);
  ends_.insert_or_assign({whose.member, whose.launcher}, End{std::move(link)});
}

void Tethers::keep_only(uint32_t member, uint64_t launcher) {
  for (auto end = ends_.lower_bound({member, 0}); end != ends_.end() && end->first.first == member;)
    end = end->first.second == launcher ? std::next(end) : ends_.erase(end);
}

Duration Tethers::probe(uint32_t member, uint64_t launcher, Duration period, Duration listened) {
  const auto found = ends_.find({member, launcher});
  if (found == ends_.end()) return Duration::max();
  End& end = found->second;
  const Time now = monotonic_now();
  if (now - end.probed_at < period || !end.link.is_drained()) return end.silence += listened;
  // A bare byte, since nobody reads them: the other end's buffer then lasts for hours.
  if (::send(end.link.fd(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT) != 1) {
    ends_.erase(found);
    return Duration::max();
  }
  end.probed_at = now;
  return end.silence = listened;
}

}  // namespace lc::bootstrap
