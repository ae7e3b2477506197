#include "net/packet_limit.hpp"

#include <algorithm>
#include <array>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// By step. The second is what every IPv4 host must take.
constexpr std::array<uint32_t, 3> kPacketBytes{UINT32_MAX, 576, kShortestPacketBytes};
constexpr uint32_t kMediumBytes = 1280;    // What every path for IPv6 must take.
constexpr uint32_t kMostHeaderBytes = 80;  // Of IP and TCP, with all of TCP's options.

constexpr Duration kShortestPeriod = 40ms;
constexpr Duration kLongestPeriod = 1s;
constexpr size_t kLastingPings = 20;  // About 5 s.

// A fault may strike only TCP, so that long pings are answered in vain. Trouble that comes back
// this soon makes the next wait longer.
constexpr Duration kRelapse = 1s;
constexpr Duration kLongestHold = 3s;
// And a network may refuse long datagrams although it carries TCP.
constexpr Duration kLongestStay = 1min;

}  // namespace

size_t PacketLimit::payload_bytes() const {
  if (is_medium()) return kMediumBytes - kMostHeaderBytes;
  return is_short() ? kPacketBytes[step_] - kMostHeaderBytes : SIZE_MAX;
}

void PacketLimit::step_down(Time now) {
  const bool relapse = (!is_short() || is_medium()) && now - changed_at_ < kRelapse;
  hold_ = relapse ? std::min(4 * hold_ + kShortestPeriod, kLongestHold) : 0s;
  go_to(is_medium() ? step_ : std::min(step_ + 1, kPacketBytes.size() - 1), now);
  ping_at_ += hold_;
}

bool PacketLimit::begin_ping(Time pinged_at) {
  const Duration stay = pinged_at - changed_at_;
  if (is_short() && stay > kLongestStay) go_to(step_ - 1, pinged_at);
  if (!is_short() || pinged_at < ping_at_) return false;
  ping_at_ = pinged_at + std::clamp(stay / 4, kShortestPeriod, kLongestPeriod);
  pings_.push_back(pinged_at);
  return true;
}

uint32_t PacketLimit::ping_bytes(uint32_t full_bytes) const {
  return std::min(full_bytes,
                  tries_medium(pings_.size() - 1) ? kMediumBytes : kPacketBytes.at(step_ - 1));
}

bool PacketLimit::is_lasting() const { return pings_.size() >= kLastingPings; }

void PacketLimit::handle_pong(Time pinged_at, Time now) {
  const size_t ping = std::ranges::find(pings_, pinged_at) - pings_.begin();
  if (ping == pings_.size()) return;
  if (!tries_medium(ping)) return go_to(step_ - 1, now);
  if (is_medium()) return;
  medium_from_ = pings_.size();
  changed_at_ = now;
}

void PacketLimit::go_to(size_t step, Time now) {
  step_ = step;
  medium_from_ = SIZE_MAX;
  changed_at_ = ping_at_ = now;
  pings_.clear();
}

}  // namespace lc::net
