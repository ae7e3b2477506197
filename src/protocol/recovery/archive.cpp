#include "protocol/recovery/archive.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kKeptOfEachKind = 4096;
constexpr size_t kFewNodes = 2;

bool includes(const Archive::Audience& audience, JobRank process) {
  return std::ranges::find(audience, process) != audience.end();
}

}  // namespace

void Archive::keep(CommId comm, const RecoveryState& known) {
  if (!last_words_.insert_or_assign(comm, encode(known)).second) return;
  std::deque<CommId>& order = known.ended ? ended_ : failed_;
  order.push_back(comm);
  if (order.size() > kKeptOfEachKind) {
    last_words_.erase(order.front());
    order.pop_front();
  }
}

void Archive::announce(CommId comm, Audience audience, Time now, Time until) {
  const Time ends_at =
      std::clamp(until, now + timing_.shortest_linger, now + timing_.longest_linger);
  announcements_.emplace(comm, Announcement{std::move(audience), now, now, ends_at});
}

void Archive::announce_at_exit(CommId comm, Audience audience) {
  const JobRank first = audience.front();
  farewells_[first] = {comm, std::move(audience)};
}

void Archive::begin_exit(Time now) {
  for (const auto& [first, farewell] : farewells_) announce(farewell.first, farewell.second, now);
  farewells_.clear();
}

void Archive::confirmed(JobRank by, CommId comm) {
  for (auto [at, end] = announcements_.equal_range(comm); at != end;) {
    at = includes(at->second.audience, by) ? announcements_.erase(at) : std::next(at);
  }
  const auto farewell = farewells_.find(by);
  if (farewell != farewells_.end() && farewell->second.first == comm) farewells_.erase(farewell);
}

void Archive::declined(JobRank by, CommId comm) {
  for (auto [at, end] = announcements_.equal_range(comm); at != end;) {
    std::erase(at->second.audience, by);
    at = at->second.audience.empty() ? announcements_.erase(at) : std::next(at);
  }
}

// The last try goes to the whole audience. If the node is paused, each of its ranks then finds the
// word in its socket's buffer, whichever is resumed and however long after this process has gone.
// So do the retries before it, unless many nodes are silent: those may only be busy.
Time Archive::advance(Time now) {
  Time next = kNever;
  const size_t retries = ceil_div(kMostDatagramsAtOnce, std::max<size_t>(1, announcements_.size()));
  for (auto at = announcements_.begin(); at != announcements_.end();) {
    auto& [audience, started_at, due_at, ends_at, turn] = at->second;
    if (due_at <= now) {
      const size_t wanted = now >= ends_at ? audience.size() : due_at == started_at ? 1 : retries;
      for (size_t i = 0; i < std::min(wanted, audience.size()); ++i)
        send(audience[turn++ % audience.size()], at->first, true);
      due_at =
          now < ends_at ? std::min(now + retry_gap(at->first, at->second, now), ends_at) : kNever;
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
  if (brief && announcements_.count(comm) <= kFewNodes) return timing_.first_retry / 2;
  // The longest harmless cut leaves time for the last few tries only, so they are close.
  const Duration age = now - announcement.started_at;
  if (age >= timing_.longest_linger - timing_.heartbeat) return timing_.first_retry;
  return std::min(timing_.first_retry + age, timing_.heartbeat);
}

bool Archive::send(JobRank to, CommId comm, bool wants_reply) {
  const auto found = last_words_.find(comm);
  if (found == last_words_.end()) return false;
  sink_.send(to, encode_gossip(wants_reply, /*archived=*/true, comm, found->second));
  return true;
}

}  // namespace lc::protocol::recovery
