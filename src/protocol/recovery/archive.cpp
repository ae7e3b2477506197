#include "protocol/recovery/archive.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kKeptOfEachKind = 4096;
constexpr size_t kFewNodes = 2;

bool includes(const Archive::Recipients& recipients, JobRank process) {
  return std::ranges::find(recipients, process) != recipients.end();
}

}  // namespace

void Archive::keep(CommId comm, const RecoveryState& known) {
  if (!final_states_.insert_or_assign(comm, encode(known)).second) return;
  std::deque<CommId>& order = known.ended ? ended_ : failed_;
  order.push_back(comm);
  if (order.size() > kKeptOfEachKind) {
    final_states_.erase(order.front());
    order.pop_front();
  }
}

std::optional<RecoveryState> Archive::find(CommId comm) const {
  const auto found = final_states_.find(comm);
  return found == final_states_.end() ? std::nullopt : from_bytes<RecoveryState>(found->second);
}

void Archive::announce(CommId comm, Recipients recipients, Time now, Time until, Manner manner) {
  const Time ends_at =
      std::clamp(until, now + timing_.shortest_linger, now + timing_.longest_linger);
  announcements_.emplace(comm, Announcement{std::move(recipients), now, now, ends_at, manner});
}

void Archive::announce_at_exit(CommId comm, Recipients recipients) {
  const JobRank first = recipients.front();
  exit_announcements_[first] = {comm, std::move(recipients)};
}

void Archive::begin_exit(Time now, Time until) {
  for (const auto& [first, at_exit] : exit_announcements_)
    announce(at_exit.first, at_exit.second, now, until);
  exit_announcements_.clear();
}

void Archive::confirmed(JobRank by, CommId comm) {
  for (auto [at, end] = announcements_.equal_range(comm); at != end;) {
    at = includes(at->second.recipients, by) ? announcements_.erase(at) : std::next(at);
  }
  const auto at_exit = exit_announcements_.find(by);
  if (at_exit != exit_announcements_.end() && at_exit->second.first == comm)
    exit_announcements_.erase(at_exit);
}

void Archive::declined(JobRank by, CommId comm) {
  for (auto [at, end] = announcements_.equal_range(comm); at != end;) {
    std::erase(at->second.recipients, by);
    at = at->second.recipients.empty() ? announcements_.erase(at) : std::next(at);
  }
}

// The last try goes to every rank of the node. If the node is paused, each rank then finds the
// state in its socket's buffer, whenever it is resumed, even after this process has gone. Earlier
// retries do the same, unless many nodes are silent: those may only be busy.
Time Archive::advance(Time now) {
  Time next = kNever;
  const size_t retries = ceil_div(kMostDatagramsAtOnce, std::max<size_t>(1, announcements_.size()));
  for (auto at = announcements_.begin(); at != announcements_.end();) {
    auto& [recipients, started_at, due_at, ends_at, manner, turn] = at->second;
    if (due_at <= now) {
      const size_t wanted = now >= ends_at ? recipients.size() : due_at == started_at ? 1 : retries;
      using enum Courier::Try;
      const auto which = now >= ends_at                              ? kLast
                         : manner.goes_first && due_at == started_at ? kFirst
                                                                     : kOneOfMany;
      for (size_t i = 0; i < std::min(wanted, recipients.size()); ++i)
        send(recipients[turn++ % recipients.size()], at->first, true, which,
             manner.with_results || which == kLast);
      const Duration gap = retry_gap(at->first, at->second, now) + 2 * manner.backlog;
      due_at = now < ends_at ? std::min(now + gap, ends_at) : kNever;
    }
    next = std::min(next, due_at);
    at = due_at == kNever ? announcements_.erase(at) : std::next(at);
  }
  return next;
}

Duration Archive::retry_gap(CommId comm, const Announcement& announcement, Time now) const {
  // Three tries, all that the shortest linger would hold, can all be lost. Where few nodes are
  // told, no other makes up for that.
  const bool brief = announcement.ends_at - announcement.started_at <= timing_.shortest_linger;
  if (brief && announcements_.count(comm) <= kFewNodes) return timing_.quick_retry;
  // The longest harmless cut leaves time for the last few tries only, so they are close.
  const Duration age = now - announcement.started_at;
  if (age >= timing_.longest_linger - timing_.heartbeat) return timing_.first_retry;
  return std::min(timing_.first_retry + age, timing_.heartbeat);
}

bool Archive::send(JobRank to, CommId comm, bool wants_reply, Courier::Try which,
                   bool with_results) {
  const auto found = final_states_.find(comm);
  if (found == final_states_.end()) return false;
  const Bytes state = with_results ? found->second : encode(*find(comm), false);
  courier_.send(to, comm, encode_gossip(wants_reply, /*archived=*/true, comm, state), which);
  return true;
}

}  // namespace lc::protocol::recovery
