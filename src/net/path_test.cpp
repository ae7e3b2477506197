#include "net/path_test.hpp"

#include <algorithm>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestPromptTrip = 100ms;
constexpr Duration kShortPeriod = 20ms;
constexpr Duration kLongPeriod = 50ms;
// Outlasts any gap in the datagrams that the heartbeats do.
constexpr Duration kPromptMemory = 1s;

// On a path that treats both alike, so many pongs and no SYN-ACK in over a second have a chance of
// under 1%, and of under 10^-6 unless it loses more than half of all packets each way.
constexpr uint32_t kPongsAgainstSyns = 6;
// Of each length. Long packets may get a far smaller share of a full queue than small ones.
constexpr uint32_t kPingsAgainstHandshake = 16;
constexpr uint32_t kAnsweredPerLost = 7;

}  // namespace

PathTest::Ping PathTest::begin_ping(Time now, bool shaking_hands) {
  for (; !unanswered_.empty() && now - unanswered_.front().first > kLongestPromptTrip;
       unanswered_.pop_front()) {
    ++count(unanswered_.front().second).lost;
  }
  if (shaking_hands) {
    count(Ping::kWithSyn) = {};
    std::erase_if(unanswered_, [](const auto& ping) { return ping.second == Ping::kWithSyn; });
  }
  if (!is_prompt(now)) return Ping::kAlone;
  long_is_next_ = !long_is_next_;
  const Ping ping = !shaking_hands ? Ping::kWithSyn : long_is_next_ ? Ping::kLong : Ping::kSmall;
  unanswered_.emplace_back(now, ping);
  return ping;
}

Duration PathTest::period(Time now) const {
  return is_prompt(now) ? std::clamp(round_trip_ / 2, kShortPeriod, kLongPeriod) : kLongPeriod;
}

void PathTest::handle_pong(Time pinged_at, Time now) {
  if (now - pinged_at > kLongestPromptTrip) {
    *this = {};
    return;
  }
  prompt_at_ = now;
  round_trip_ = now - pinged_at;
  const auto ping = std::ranges::find(unanswered_, pinged_at, &std::pair<Time, Ping>::first);
  if (ping == unanswered_.end()) return;
  ++count(ping->second).answered;
  unanswered_.erase(ping);
}

PathTest::Finding PathTest::finding() const {
  if (count(Ping::kWithSyn).answered >= kPongsAgainstSyns) return Finding::kTcpIsBlocked;
  const auto passes = [&](Ping ping) {
    return count(ping).answered >=
           std::max(kPingsAgainstHandshake, kAnsweredPerLost * count(ping).lost);
  };
  if (!passes(Ping::kSmall)) return Finding::kNone;
  if (passes(Ping::kLong)) return Finding::kTcpIsBlocked;
  const auto [answered, lost] = count(Ping::kLong);
  return answered == 0 && lost >= kPingsAgainstHandshake ? Finding::kMtuIsTooSmall : Finding::kNone;
}

bool PathTest::is_prompt(Time now) const { return now - prompt_at_ < kPromptMemory; }

}  // namespace lc::net
