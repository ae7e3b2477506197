#include "net/path_test.hpp"

#include <algorithm>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// What a prompt pong may take beyond the usual.
constexpr Duration kLeeway = 100ms;
// A slower pong is taken for that of a peer that was paused.
constexpr Duration kLongestUsualTrip = 2s;
constexpr Duration kLongPeriod = 50ms;
// Outlasts any gap in the datagrams that the heartbeats do.
constexpr Duration kPromptMemory = 1s;

// On a path that treats both alike, so many pongs and no SYN-ACK in over a second have a chance of
// under 1%, and of under 10^-6 unless it loses more than half of all packets each way.
constexpr uint32_t kPongsAgainstSyns = 6;
// A slow path has had fewer tries in that second, so the pongs alone must be that unlikely.
constexpr uint32_t kSlowPongsAgainstSyns = 13;
constexpr uint32_t kPongsAgainstHandshake = 32;
constexpr uint32_t kAnsweredPerLost = 7;

}  // namespace

PathTest::Ping PathTest::begin_ping(Time now, bool shaking_hands) {
  for (; !unanswered_.empty() && now - unanswered_.front().first > longest_prompt_trip();
       unanswered_.pop_front()) {
    ++count(unanswered_.front().second).lost;
  }
  for (RailTrip& trip : rail_trips_) {
    if (now - trip.ended_at >= kPromptMemory) trip = {};
  }
  if (shaking_hands) {
    count(Ping::kWithSyn) = {};
    std::erase_if(unanswered_, [](const auto& ping) { return ping.second == Ping::kWithSyn; });
  }
  if (!is_prompt(now)) return Ping::kAlone;
  return unanswered_.emplace_back(now, shaking_hands ? Ping::kWithHandshake : Ping::kWithSyn)
      .second;
}

Duration PathTest::period(Time now) const {
  return is_prompt(now) ? longest_trip() / int64_t{kOpenSyns} : kLongPeriod;
}

void PathTest::handle_pong(Time pinged_at, Time now) {
  const Duration trip = now - pinged_at;
  if (trip > (usual_trip_ ? longest_prompt_trip() : kLongestUsualTrip)) return begin_again();
  prompt_at_ = now;
  usual_trip_ = std::min(trip, usual_trip_.value_or(trip));
  const auto ping = std::ranges::find(unanswered_, pinged_at, &std::pair<Time, Ping>::first);
  if (ping == unanswered_.end()) return;
  ++count(ping->second).answered;
  unanswered_.erase(ping);
}

void PathTest::handle_returned(Rail rail, Time sent_at, Time now) {
  const Duration trip = now - sent_at;
  if (trip > kLongestUsualTrip) return;
  // The dials so far have had too little time there.
  if (trip > longest_trip()) counts_ = {};
  rail_trips_[rail] = {trip, now};
}

void PathTest::begin_again() {
  PathTest fresh;
  fresh.rail_trips_ = rail_trips_;
  *this = std::move(fresh);
}

Duration PathTest::longest_trip() const { return slowest_usual_trip() + kLeeway; }

bool PathTest::is_tcp_blocked() const {
  const bool slow = slowest_usual_trip() > kLeeway / 2;
  const auto [answered, lost] = count(Ping::kWithHandshake);
  return count(Ping::kWithSyn).answered >= (slow ? kSlowPongsAgainstSyns : kPongsAgainstSyns) ||
         answered >= std::max(kPongsAgainstHandshake, kAnsweredPerLost * lost);
}

bool PathTest::doubts_tcp() const {
  return count(Ping::kWithSyn).answered + count(Ping::kWithHandshake).answered >= kPongsAgainstSyns;
}

bool PathTest::is_prompt(Time now) const { return now - prompt_at_ < kPromptMemory; }

Duration PathTest::longest_prompt_trip() const { return usual_trip_.value_or(0s) + kLeeway; }

Duration PathTest::slowest_usual_trip() const {
  return std::max(usual_trip_.value_or(0s),
                  std::ranges::max(rail_trips_, {}, &RailTrip::took).took);
}

}  // namespace lc::net
