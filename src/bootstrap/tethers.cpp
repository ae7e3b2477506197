#include "bootstrap/tethers.hpp"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/clock.hpp"
#include "bootstrap/lineup.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// Beside these there are only probes and the host's sealed answer.
constexpr std::string_view kFinishMark = "a rank has finished";
constexpr std::string_view kLossMark = "the job is over";

// A reset that answers no probe may be hours old, and the work of a firewall.
std::optional<Fate> fate_after(int error, bool was_probed) {
  if (error == EAGAIN || error == ENOMEM || error == ENOBUFS) return std::nullopt;
  if (error != ECONNRESET && error != EPIPE) return Fate::kSilent;
  return was_probed ? Fate::kEnded : Fate::kMayBeAlive;
}

// Nothing while the connection lasts.
std::optional<Fate> read_fate(int socket, bool was_probed) {
  char byte = 0;
  const ssize_t count = ::recv(socket, &byte, 1, MSG_DONTWAIT);
  if (count == 0) return Fate::kEnded;
  return count < 0 ? fate_after(errno, was_probed) : std::nullopt;
}

}  // namespace

// Twice what the host then needs: two descriptors for each member, eight for each of its own ranks,
// and a few more.
bool has_room_for_tethers(const Join& host) {
  rlimit open_files{};
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  return 2 * (2 * rlim_t{host.members} + 8 * rlim_t{host.ranks} + 32) <= open_files.rlim_cur;
}

void announce_end(const Link& tether, JobEnd end) {
  const std::string_view mark = end == JobEnd::kLoss ? kLossMark : kFinishMark;
  net::send_some(tether.fd(), std::as_bytes(std::span(mark)));
}

// It reads only what is there, so as to leave the connection's error for `read_fate`.
JobEnd take_end(const Link& tether) {
  int bytes = 0;
  ::ioctl(tether.fd(), FIONREAD, &bytes);
  std::string text(bytes, '\0');
  if (bytes == 0 || ::recv(tether.fd(), text.data(), bytes, MSG_DONTWAIT) <= 0)
    return JobEnd::kNone;
  if (text.find(kLossMark) != std::string::npos) return JobEnd::kLoss;
  return text.find(kFinishMark) != std::string::npos ? JobEnd::kFinish : JobEnd::kNone;
}

bool was_closed(const Link& tether) {
  pollfd state{tether.fd(), POLLRDHUP, 0};
  return ::poll(&state, 1, 0) == 1 && state.revents == POLLRDHUP;
}

JobEnd Tethers::end_brought() {
  for (const auto& [member, link] : founders_)
    end_brought_ = std::max(end_brought_, take_end(link));
  for (const auto& [whose, end] : ends_) end_brought_ = std::max(end_brought_, take_end(end.link));
  return end_brought_;
}

void Tethers::forget_end() {
  end_brought();
  end_brought_ = JobEnd::kNone;
}

void Tethers::announce_end_to_all(JobEnd job_end) const {
  for (const auto& [member, link] : founders_) announce_end(link, job_end);
  for (const auto& [whose, end] : ends_) announce_end(end.link, job_end);
}

void Tethers::add(const Tether& whose, Link link) {
  founders_.erase(whose.member);
  const auto known = ends_.find({whose.member, whose.launcher});
  if (known != ends_.end() && known->second.number > whose.number) return;
  // Often enough for a firewall to remember it.
  constexpr int kKeepAlivePeriodS = 60;
  net::try_socket_option(link.fd(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepAlivePeriodS);
  net::try_socket_option(link.fd(), SOL_SOCKET, SO_KEEPALIVE, 1);
  link.send(whose);
  ends_.insert_or_assign({whose.member, whose.launcher}, End{std::move(link), whose.number});
}

void Tethers::keep_only(std::span<const Lineup> lineups) {
  std::erase_if(ends_, [&](const auto& end) {
    return std::ranges::none_of(lineups, [&](const Lineup& lineup) {
      return launcher_in(lineup, end.first.first) == end.first.second;
    });
  });
}

Fate Tethers::probe(uint32_t member, uint64_t launcher, Duration period, Duration listened,
                    Duration longest_silence, Time since) {
  const auto found = ends_.find({member, launcher});
  if (found == ends_.end()) return Fate::kMayBeAlive;
  End& end = found->second;
  const bool was_probed = end.probed_at != Time(0);
  end_brought_ = std::max(end_brought_, take_end(end.link));
  if (!end.fate) end.fate = read_fate(end.link.fd(), was_probed);
  const Time now = monotonic_now();
  if (!end.fate && now - end.probed_at >= period && end.link.is_drained()) {
    // A bare byte, so that a frozen launcher's buffer lasts for hours.
    if (::send(end.link.fd(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT) < 0) {
      end.fate = fate_after(errno, was_probed);
    }
    end.probed_at = now;
    end.silence = Duration::zero();
  }
  end.silence += listened;
  if (end.sent_at <= since) end.sent_at = now - net::time_since_last_send(end.link.fd());
  const bool is_silent = end.silence >= longest_silence && end.sent_at > since &&
                         now - end.sent_at >= longest_silence / 2;
  return end.fate.value_or(is_silent ? Fate::kSilent : Fate::kMayBeAlive);
}

}  // namespace lc::bootstrap
