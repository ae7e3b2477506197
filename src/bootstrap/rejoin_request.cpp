#include "bootstrap/rejoin_request.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <cstring>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/fd_envelope.hpp"
#include "bootstrap/lone_rank.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

using Envelope = FdEnvelope<RejoinRequest>;

Link send_request(const RejoinRequest& request, RankReport report) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    throw_errno(LC_ERR_RESOURCE, "open a socket pair");
  }
  Link ours{Fd(ends[0])};
  const Fd theirs(ends[1]);
  ours.send(std::move(report));
  Envelope envelope;
  envelope.payload = request;
  envelope.enclose(theirs.get());
  const Fd launcher = launcher_socket(kRejoinFdVariable);
  if (TEMP_FAILURE_RETRY(::sendmsg(launcher.get(), &envelope.header, MSG_NOSIGNAL)) < 0) {
    throw_errno(LC_ERR_STARTUP, "reach the launcher");
  }
  return ours;
}

// Leaves the time for a try with a replacement.
Duration patience_until(Time deadline) { return (deadline - monotonic_now()) / 4 * 3; }

// Who is to blame for a wait. Ranks give up one after another, and those that left a moment ago
// look like those that never came. So the missing are those that no Attendance has shown waiting.
class MissingRanks {
 public:
  void note(Attendance attendance) {
    latest_ = std::move(attendance);
    if (latest_.from_host == 0) return;
    if (!host_heard_at_) never_seen_ = latest_.missing.list();
    std::erase_if(never_seen_, [&](JobRank rank) { return !latest_.missing.contains(rank); });
    if (never_seen_ == latest_.missing.list()) obstacle_ = latest_.obstacle;
    host_heard_at_ = monotonic_now();
  }

  // The host leaves with its own last rank, perhaps just before us.
  RanksMissing error(Duration recently) const {
    const bool known = !never_seen_.empty() && monotonic_now() - *host_heard_at_ < recently;
    std::vector<JobRank> ranks = known ? never_seen_ : latest_.missing.list();
    const std::string& obstacle = known ? obstacle_ : latest_.obstacle;
    const std::string who = ranks.empty() ? "the other ranks" : name_all("rank", ranks);
    return {who + " did not join in time" + (obstacle.empty() ? "" : ": " + obstacle),
            std::move(ranks)};
  }

  std::vector<JobRank> latest() const { return latest_.missing.list(); }

 private:
  Attendance latest_;
  std::optional<Time> host_heard_at_;
  std::vector<JobRank> never_seen_;
  std::string obstacle_;  // When they alone were missing.
};

}  // namespace

bool can_rejoin() { return environment_value(kRejoinFdVariable).has_value(); }

bool is_restartable() { return environment_value(kRestartableVariable).has_value(); }

bool was_restarted() { return environment_value(kAfterAWorldVariable).value_or("0") != "0"; }

bool has_a_predecessor() { return environment_value(kRestartCountVariable).value_or("0") != "0"; }

bool takes_replacements() { return environment_value(kRestartableVariable).value_or("1") != "1"; }

RejoinTry await_all_ranks(uint32_t slow_tries, Time deadline, const Settings& settings,
                          RankReport report) {
  Place place{.size = number_variable("WORLD_SIZE", 1, kMaxRanks)};
  place.rank = number_variable("RANK", 0, place.size - 1);
  if (place.size == 1) require_alone(kRejoinFdVariable);
  Link launcher =
      send_request({place.rank, slow_tries, patience_until(deadline)}, std::move(report));
  MissingRanks missing;
  while (std::optional<Message> message = launcher.await_message(deadline)) {
    if (auto* attendance = std::get_if<Attendance>(&*message)) missing.note(std::move(*attendance));
    if (const auto* failure = std::get_if<Failure>(&*message)) {
      throw RanksMissing("the job cannot be whole again: " + failure->reason, missing.latest());
    }
    if (const auto* proceed = std::get_if<Proceed>(&*message)) {
      Settings limited = settings;
      limited.startup_timeout = std::chrono::milliseconds(proceed->time_limit_ms);
      place.route_ip = proceed->route_ip;
      return {open_tree_exchange(place, {.parent = std::move(launcher)}, limited),
              limited.startup_timeout};
    }
  }
  if (launcher.state() != Link::State::kOpen) throw Error(LC_ERR_STARTUP, "the launcher has ended");
  throw missing.error(2 * settings.timeout + std::chrono::milliseconds(place.size));
}

std::optional<std::pair<RejoinRequest, Link>> receive_rejoin_request(int socket) {
  Envelope envelope;
  const ssize_t bytes = ::recvmsg(socket, &envelope.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  if (bytes < 0 || rights == nullptr || rights->cmsg_type != SCM_RIGHTS) return std::nullopt;
  int fd = -1;
  std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
  return std::pair(envelope.payload, Link(Fd(fd)));
}

}  // namespace lc::bootstrap
