#include "net/datagram_copies.hpp"

#include <algorithm>
#include <utility>

namespace lc::net {
namespace {

constexpr Duration kLongestRest = std::chrono::minutes(1);

}  // namespace

bool DatagramCopies::is_frequent(Time now, Peer& peer) {
  if (now >= peer.run_end) {
    peer.frequent = peer.frames_in_run >= kLeastFramesInPeriod && now < peer.run_end + kPeriod;
    peer.frames_in_run = 0;
    peer.run_end = now + kPeriod;
  }
  peer.frequent |= peer.frames_in_run++ >= kLeastFramesInPeriod;
  return peer.frequent;
}

std::optional<DatagramCopies::Header> DatagramCopies::keep(Time now, JobRank to, ByteView head) {
  Peer& peer = peers_.find_or_add(to);
  const bool rests = now < peer.rest_end && !peer.invited;
  if (!is_frequent(now, peer) || rests || peer.sent - peer.settled == kMostCopies)
    return std::nullopt;
  peer.copies.resize(kMostCopies);
  assign_bytes(peer.copies[(peer.sent + 1) % kMostCopies], head);
  if (!peer.in_use) in_use_.push_back(to);
  peer.in_use = true;
  peer.invited = false;
  due_ = std::min(due_, now + kPeriod);
  return Header{++peer.sent, peer.settled, peer.received};
}

void DatagramCopies::handle_header(JobRank from, const Header& header) {
  Peer& peer = peers_.find_or_add(from);
  peer.received = std::max(peer.received, header.settled);
  peer.received += header.number == peer.received + 1;
  peer.invited = true;
  if (header.received <= peer.settled || header.received > peer.sent) return;
  peer.settled = header.received;
  peer.answered = true;
}

void DatagramCopies::judge(Time now, Peer& peer) {
  peer.rest = peer.answered ? Duration::zero() : std::clamp(2 * peer.rest, kPeriod, kLongestRest);
  peer.rest_end = now + peer.rest;
  peer.in_use = peer.answered = false;
}

}  // namespace lc::net
