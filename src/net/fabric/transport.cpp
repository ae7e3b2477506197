#include "net/fabric/transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/datagram_socket.hpp"
#include "net/fabric/transport_class.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kMostQueuedForExpress = 1024;
// Reading the clock costs as much as a poll that finds nothing.
constexpr uint32_t kPollsPerLookAtClock = 16;

}  // namespace

// Peers that wait for our last acknowledgements would otherwise have to find out that we are gone.
// Granted memory is let go of only once the card has closed.
FabricTransport::~FabricTransport() {
  try {
    drained();
    station_.retry_blocked();
  } catch (const std::exception&) {
    // They will find out.
  }
  if (card_->binds_regions()) station_.registry.close();
  card_->close();
}

// The detour's address, and then the card's.
TransportAddress FabricTransport::address() const {
  TransportAddress whole = tcp().address();
  const Bytes name = card_->address();
  if (whole.bytes + name.size() > whole.data.size()) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("the addresses of libfabric's {} are too long", card_->name()));
  }
  copy_bytes(name, &whole.data[whole.bytes]);
  whole.bytes += name.size();
  return whole;
}

void FabricTransport::start(JobRank self, Directory directory, const JobKey& key, int wake_fd) {
  station_.self = self;
  station_.seals = Seals(key);
  station_.grants.start_tickets_at(station_.seals.first_grant(self));
  directory_ = std::move(directory);
  wake_fd_ = wake_fd;
  tcp().start(self, directory_, key, -1);
}

// Not before it is needed, since it locks memory.
void FabricTransport::start_card() {
  if (!std::exchange(card_started_, true))
    card_->start(*this, station_.seals.tag(), station_.seals.packet_key());
}

FabricTransport::Peer& FabricTransport::add_peer(JobRank rank) {
  start_card();
  const TransportAddress whole = directory_(rank);
  const size_t start = tcp().address().bytes;
  const size_t end = std::clamp<size_t>(whole.bytes, start, whole.data.size());
  const std::optional<Route> route =
      card_->route_to(rank, std::span(whole.data).subspan(start, end - start));
  Peer& added = peers_.emplace_back(route.value_or(Route{.peer = rank}), station_);
  by_rank_.find_or_add(rank) = &added;
  if (!route) {
    added.is_heard = false;
    lose(rank, "the peer uses another transport or provider");
  }
  return added;
}

void FabricTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(station_.self, to, lane, head, body);
  Peer& link = peer(to);
  // The fabric is faster than UDP. Being droppable, express frames need not pile up.
  if (lane == Lane::kExpress) {
    const size_t queued =
        link.is_set_aside() ? tcp().backlog_bytes() / kPacketBytes : link.queued_packets();
    if (link.is_lost || head.size() > DatagramSocket::kMaxBytes || queued > kMostQueuedForExpress)
      return;
  }
  if (link.is_lost) {
    links_to_close_.insert(to);
  } else if (link.is_set_aside()) {
    detour_.send(link, head, std::move(body), station_.seals);
  } else {
    link.send(head, std::move(body));
  }
}

Transport::Activity FabricTransport::poll(Receiver& receiver, Duration timeout) {
  receiver_ = &receiver;
  start_card();
  Activity activity{.progressed = progress() || station_.grant_slots_to_one()};
  if (timeout > Duration::zero() || polls_++ % kPollsPerLookAtClock == 0) {
    const Time now = monotonic_now();
    if (now >= next_tick_) tick(now);
    timeout = std::min(timeout, next_tick_ - now);
  }
  if (detour_.is_in_use()) activity.progressed |= poll_detour();
  activity.progressed |= station_.landings.has_due();
  follow_up_landings();
  if (timeout > Duration::zero() && !activity.progressed && !received_ && links_to_close_.empty()) {
    // The card may have said "later", perhaps while it connects.
    if (!station_.blocked.empty() || detour_.is_in_use()) timeout = std::min(timeout, kBlindSleep);
    activity.woken = card_->sleep(timeout, wake_fd_);
    activity.progressed = progress();
  }
  if (!links_to_close_.empty()) close_links();
  activity.received = std::exchange(received_, false);
  activity.progressed |= activity.received;
  return activity;
}

bool FabricTransport::poll_detour() {
  const Activity activity = detour_.poll(*receiver_);
  received_ |= activity.received;
  return activity.progressed;
}

bool FabricTransport::progress() {
  const bool progressed = card_->progress();
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  return station_.retry_blocked() || progressed;
}

void FabricTransport::follow_up_landings() {
  while (station_.landings.has_due()) {
    const Landing landing = station_.landings.pop_due();
    Peer& from = static_cast<Peer&>(*station_.landings[landing].link);
    if (!from.is_heard) continue;
    try {
      if (!from.is_closed) from.follow_up(landing);
      from.use_second_copy(landing, *receiver_);
    } catch (const std::exception&) {
      refuse(from);
      throw;
    }
  }
}

void FabricTransport::request_acknowledgements() {
  for (Peer& each : peers_) each.request_acknowledgement();
  tcp().request_acknowledgements();
}

// Whoever asks is about to close, and its peers may be waiting to do the same.
bool FabricTransport::drained() {
  bool awaits_any = !tcp().drained();
  for (Peer& each : peers_) {
    if (!each.is_heard || each.is_closed) continue;
    each.acknowledge();
    awaits_any |= !each.is_set_aside() && each.awaits_peer();
  }
  return !awaits_any;
}

// ---- What arrives ----

// An exception must not cost other peers what the card has for them.
template <typename Handle>
void FabricTransport::receive(Peer& from, Handle handle) {
  if (!from.is_heard || from.is_closed || receiver_ == nullptr) return;
  received_ = from.has_sent = true;
  try {
    if (handle()) return;
  } catch (const std::exception&) {
    thrown_ = std::current_exception();
  }
  refuse(from);
}

void FabricTransport::refuse(Peer& from) {
  from.is_heard = false;
  lose(from.peer(), "a frame was refused");
}

void FabricTransport::on_packet(ByteView packet) {
  const Seals& seals = station_.seals;
  WireReader in(packet);
  const auto header = in.get<Header>();
  if (!in.ok() || header.ticket != kNoTicket) return;
  if (receiver_ != nullptr) receiver_->prefetch(header.from);
  Peer* from = find(header.from);
  if (from != nullptr) from->prefetch();
  if (header.password !=
      (from ? from->peers_password() : seals.password({header.from, station_.self})))
    return;
  try {
    if (from == nullptr) from = &add_peer(header.from);
  } catch (const std::exception&) {
    thrown_ = std::current_exception();
  }
  if (from == nullptr || from->is_replay(header)) return;
  from->outbox().prefetch_oldest();
  const std::optional<Parsed> parsed = Parsed::from(packet);
  if (!parsed || !seals.is_sealed(packet)) return from->inbox().note_damage();
  receive(*from, [&] { return from->handle_packet(*parsed, packet, *receiver_); });
}

void FabricTransport::prefetch_landed(uint64_t data) {
  const uint32_t slot = slot_of(data);
  if (!station_.grants.has_slot(slot)) return;
  prefetch_lines<kUsualTrailerLines>(station_.grants.trailer_in(slot));
  const Grants::Grant grant = station_.grants.of_slot(slot);
  if (grant.holder == nullptr || receiver_ == nullptr) return;
  grant.holder->prefetch();
  station_.landings.prefetch_next();
  receiver_->prefetch(grant.peer);
}

void FabricTransport::on_landed(uint64_t data) {
  const Grants::Grant grant = station_.grants.of_slot(slot_of(data));
  if (grant.holder == nullptr || data != station_.mark(grant.ticket)) return;
  Peer& from = static_cast<Peer&>(*grant.holder);
  receive(from, [&] { return from.handle_landed(slot_of(data), *receiver_); });
}

// TCP acknowledges what is dropped here, so its sender would never find out by itself.
Link* FabricTransport::link_from(JobRank rank) {
  Peer& from = peer(rank);
  from.has_sent = true;
  if (!from.is_heard) links_to_close_.insert(rank);
  return from.is_heard ? &from : nullptr;
}

std::unique_ptr<Transport> open_transport(const Settings& settings, const Rails& rails,
                                          std::unique_ptr<Card> card) {
  return std::make_unique<FabricTransport>(settings, rails, std::move(card));
}

}  // namespace lc::net::fabric
