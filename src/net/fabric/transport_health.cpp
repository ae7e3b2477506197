// Silence on a fabric may mean a paused peer, a dead one, a dead path, a slow one, or damage. We do
// not try to tell which. When a link's oldest frame has got no further for 0.2 s, or the card
// reports an error, the link is *set aside*. Its unacknowledged frames, and all later ones, take
// the *detour* over TCP (detour.hpp). So the fabric blames nobody.
//
// The link is used again once the peer has acknowledged all that it was given, as it does after a
// pause or congestion. After damage or an error, that never happens.

#include <fmt/format.h>

#include <cstdio>
#include <utility>

#include "base/spool.hpp"
#include "net/fabric/transport_class.hpp"
#include "net/stall_clock.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net::fabric {
namespace {

// Ticks are counted, and not time, so that a pause of this process does not look like a stall.
// One more must pass, since the first may come at once.
constexpr uint32_t kTicksUntilDetour = StallClock::kFirstReport / kStallCheckPeriod;
constexpr uint32_t kBusyTicksUntilWarning = 40;
constexpr size_t kThirdPeersGreeted = 3;

}  // namespace

void FabricTransport::tick(Time now) {
  next_tick_ = now + kStallCheckPeriod;
  std::vector<JobRank> stalled;
  for (Peer& each : peers_) {
    if (each.is_lost) continue;
    if (check(each)) stalled.push_back(each.peer());
    warn_of_long_detour(each);
  }
  for (const JobRank rank : stalled) receiver_->on_stalled(rank);
  detour_.tick();
  if (!detour_.is_in_use()) poll_detour();
  station_.sendings.tick();
  station_.registry.forget_unmapped();
}

// Returns whether the link has just stalled. From then on, TCP reports the stalls.
bool FabricTransport::check(Peer& each) {
  Link& link = each;
  if (!each.is_closed) link.tick();
  const bool has_stalled = may_detour_ && link.stalled_ticks() > kTicksUntilDetour;
  if (has_stalled) {
    link.reveal_lost_packets();
    link.set_aside();
    // Only notes are stuck, so nothing else would find out that their receiver has gone.
    if (link.outbox().empty()) detour_.greet(link.peer());
  }
  if (!link.is_set_aside()) return false;
  // At every tick, in case memory ran out.
  detour_.send_again(link, station_.seals);
  if (!has_stalled && !each.is_closed && !link.awaits_peer()) link.use_again();
  return has_stalled;
}

// Only ticks with traffic count, so a peer that is paused or has gone causes no warning.
void FabricTransport::warn_of_long_detour(Peer& each) {
  const uint32_t busy = std::exchange(each.has_sent, false) ? 1 : 0;
  each.busy_ticks_on_detour = each.is_set_aside() ? each.busy_ticks_on_detour + busy : 0;
  if (each.busy_ticks_on_detour < kBusyTicksUntilWarning || has_warned_) return;
  const std::string path = describe_path(each.peer());
  print_to_stderr("latecomer: warning: " + path +
                  " has failed or stalled, so TCP is used in its place\n");
  has_warned_ = true;
}

// TCP needs connections to third nodes, to go round a stalled path or to tell which end is cut off.
// A node may know none at first. It meets some when the engine surveys its links, as the stall
// lasts.
void FabricTransport::on_stalled(JobRank stalled) {
  std::set<JobRank>& relays = peer(stalled).relays;
  for (const Peer& third : peers_) {
    if (relays.size() == kThirdPeersGreeted) break;
    if (third.is_lost || third.is_set_aside() || third.peer() == stalled ||
        relays.contains(third.peer()))
      continue;
    // A stall of a mere greeting is not passed on, or it would spread to all nodes.
    peer(stalled).is_set_aside() ? detour_.greet(third.peer(), stalled)
                                 : detour_.greet(third.peer());
    relays.insert(third.peer());
  }
  receiver_->on_stalled(stalled);
}

void FabricTransport::on_failed(JobRank peer, const std::string& why) {
  if (!may_detour_) lose(peer, why);
  if (const Peer* known = find(peer); known != nullptr && !known->is_closed)
    links_to_close_.insert(peer);
}

std::string FabricTransport::describe_path(JobRank to) const {
  return fmt::format("the path from {} to {} over libfabric's {}",
                     to_string(decode_tcp_address(tcp().address()).stream),
                     to_string(decode_tcp_address(directory_(to)).stream), card_->name());
}

void FabricTransport::lose(JobRank rank, const std::string& why) {
  on_lost(rank, fmt::format("{} failed: {}", describe_path(rank), why));
}

void FabricTransport::on_lost(JobRank rank, const std::string& reason) {
  Peer& lost = peer(rank);
  if (std::exchange(lost.is_lost, true)) return;
  lost.why_lost = reason;
  links_to_close_.insert(rank);
}

void FabricTransport::close_links() {
  for (int i = 0; i < kMaxProgressBeforeLoss && progress(); ++i) continue;
  for (const JobRank rank : std::exchange(links_to_close_, {})) {
    Peer& each = peer(rank);
    each.is_closed = true;
    each.close();
    if (!each.is_lost) {
      detour_.send_again(each, station_.seals);
      continue;
    }
    each.is_heard = false;
    each.outbox().clear();
    receiver_->on_lost(rank, each.why_lost);
  }
}

}  // namespace lc::net::fabric
