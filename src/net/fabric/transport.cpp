// Silence on a fabric may mean a paused peer, a dead one, a dead path, a slow one, or damage. We do
// not try to tell which. When a link's oldest frame has got no further for 0.2 s, or the card
// reports an error, the link is *set aside*. Its unacknowledged frames, and all later ones, take
// the *detour* over TCP (detour.hpp). So the fabric blames nobody.
//
// The link is used again once the peer has acknowledged all that it was given, as it does after a
// pause or congestion. After damage or an error, that never happens.

#include "net/fabric/transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/datagram_socket.hpp"
#include "net/fabric/detour.hpp"
#include "net/fabric/link.hpp"
#include "net/stall_clock.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net::fabric {
namespace {

// Enough to empty the completion queue, though other peers may keep filling it.
constexpr int kMaxProgressBeforeLoss = 128;
constexpr size_t kMostQueuedForExpress = 1024;
constexpr int kThirdPeersGreeted = 3;
// Ticks are counted, and not time, so that a pause of this process does not look like a stall.
constexpr uint32_t kTicksUntilDetour = StallClock::kFirstReport / kStallCheckPeriod;
constexpr Duration kLinger = std::chrono::milliseconds(200);
// Reading the clock costs as much as a poll that finds nothing.
constexpr uint32_t kPollsPerLookAtClock = 16;

class FabricTransport final : public Transport, Card::Client, Detour::Client {
 public:
  FabricTransport(const Settings& settings, uint32_t ip, std::unique_ptr<Card> card)
      : detour_(settings, ip, *this), card_(std::move(card)), station_(*card_) {}
  ~FabricTransport() override;

  TransportAddress address() const override;
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override {
    station_.retry_blocked();
    if (detour_.is_in_use()) tcp().flush();
  }
  uint64_t backlog_bytes() const override { return station_.backlog_bytes + tcp().backlog_bytes(); }
  uint64_t departing_bytes() override { return station_.backlog_bytes + tcp().departing_bytes(); }
  Activity poll(Receiver& receiver, Duration timeout) override;
  void request_acknowledgements() override;
  bool drained() override;

  void share_limits(uint32_t processes) override { station_.registry.share_limit(processes); }
  void expect_body(JobRank to) override {
    if (Link& link = peer(to).link; !link.is_set_aside()) link.expect_body();
  }
  void forbid_detours() override { may_detour_ = false; }
  uint32_t slots_granted() const override { return station_.grants.count(); }

 private:
  struct alignas(kCacheLineBytes) Peer {
    // What had arrived from a peer that is lost is delivered until that has been reported.
    bool is_heard = true;
    bool is_lost = false;
    bool is_closed = false;  // Its link.
    Link link;

    bool has_route = true;
    bool has_stalled_over_tcp = false;
    std::string why_lost;
    Culprit culprit = Culprit::kPeer;
  };

  void on_packet(ByteView packet) override;
  void prefetch_landed(uint64_t data) override;
  void on_landed(uint64_t data) override;
  void on_written(uint32_t id) override { station_.writes[id].link->handle_written(id); }
  void on_failed(JobRank peer, const std::string& why) override;

  Link* link_from(JobRank rank) override;
  void on_stalled(JobRank stalled) override;
  void on_lost(JobRank rank, const std::string& reason, Culprit culprit) override;

  Transport& tcp() const { return detour_.tcp(); }
  void await_silence();
  void start_card();
  Peer* find(JobRank rank) const {
    Peer* const* found = by_rank_.find(rank);
    return found != nullptr ? *found : nullptr;
  }
  Peer& peer(JobRank rank) {
    Peer* found = find(rank);
    return found != nullptr ? *found : add_peer(rank);
  }
  Peer& add_peer(JobRank rank);
  template <typename Handle>
  void receive(Peer& from, Handle handle);
  bool progress();
  bool poll_detour();
  void tick(Time now);
  void check(Peer& each);
  void lose(JobRank rank, const std::string& why);
  void close_links();

  Detour detour_;
  bool may_detour_ = true;
  std::unique_ptr<Card> card_;
  bool card_started_ = false;
  Directory directory_;
  int wake_fd_ = -1;
  Receiver* receiver_ = nullptr;  // That of the current poll.
  bool received_ = false;         // In it.
  std::exception_ptr thrown_;     // By it.
  uint32_t polls_ = 0;
  Time next_tick_{};
  FlatMap<Peer*> by_rank_;
  std::set<JobRank> links_to_close_;  // If the peer is lost, that is reported then.
  Station station_;
  std::deque<Peer> peers_;
};

// Peers that wait for our last acknowledgements would otherwise have to find out that we are gone.
// Granted memory is let go of only once the card has closed.
FabricTransport::~FabricTransport() {
  try {
    drained();
    station_.retry_blocked();
    if (card_started_ && card_->closes_only_in_silence()) await_silence();
  } catch (const std::exception&) {
    // They will find out.
  }
  if (card_->binds_regions()) station_.registry.close();
  card_->close();
}

// No answer could tell us that a peer has fallen silent, since the provider may reply to any packet
// with one of its own, and so to the last. So we linger, as TCP does. A peer that has not read the
// goodbye by then is dead or paused, and is silent too.
void FabricTransport::await_silence() {
  receiver_ = nullptr;
  if (peers_.empty()) return;
  for (const Time limit = monotonic_now() + kLinger; monotonic_now() < limit;) {
    for (Peer& each : peers_) {
      if (each.has_route) each.link.say_goodbye();
    }
    if (!card_->progress()) card_->sleep(kBlindSleep, -1);
  }
  for (int i = 0; i < kMaxProgressBeforeLoss && card_->progress(); ++i) continue;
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
  station_.seals = Seals(derive_key(key, "fabric seals"));
  directory_ = std::move(directory);
  wake_fd_ = wake_fd;
  // With a key of its own, it turns away a rank that was wrongly set to use TCP for its frames.
  tcp().start(self, directory_, derive_key(key, "fabric detour"), -1);
}

// Not before it is needed, since it locks memory.
void FabricTransport::start_card() {
  if (!std::exchange(card_started_, true)) card_->start(*this, station_.seals.tag());
}

FabricTransport::Peer& FabricTransport::add_peer(JobRank rank) {
  start_card();
  const TransportAddress whole = directory_(rank);
  const size_t start = tcp().address().bytes;
  const size_t end = std::clamp<size_t>(whole.bytes, start, whole.data.size());
  const std::optional<Route> route =
      card_->route_to(rank, std::span(whole.data).subspan(start, end - start));
  Peer& added = peers_.emplace_back(Peer{.link{route.value_or(Route{.peer = rank}), station_}});
  by_rank_.find_or_add(rank) = &added;
  if (!route) {
    added.is_heard = added.has_route = false;
    lose(rank, "the peer uses another transport or provider");
  }
  return added;
}

void FabricTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(station_.self, to, lane, head, body);
  Peer& target = peer(to);
  Link& link = target.link;
  link.prefetch();
  // The fabric is faster than UDP. Being droppable, express frames need not pile up.
  if (lane == Lane::kExpress && (target.is_lost || head.size() > DatagramSocket::kMaxBytes ||
                                 link.queued_packets() > kMostQueuedForExpress)) {
    return;
  }
  if (target.is_lost) {
    links_to_close_.insert(to);
  } else if (link.is_set_aside()) {
    detour_.send(link, head, std::move(body));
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

void FabricTransport::request_acknowledgements() {
  for (Peer& each : peers_) each.link.request_acknowledgement();
  tcp().request_acknowledgements();
}

// Whoever asks is about to close, and its peers may be waiting to do the same.
bool FabricTransport::drained() {
  bool awaits_any = !tcp().drained();
  for (Peer& each : peers_) {
    if (!each.is_heard || each.is_closed) continue;
    each.link.acknowledge();
    awaits_any |= !each.link.is_set_aside() && each.link.awaits_peer();
  }
  return !awaits_any;
}

// ---- What arrives ----

// An exception must not cost other peers what the card has for them.
template <typename Handle>
void FabricTransport::receive(Peer& from, Handle handle) {
  if (!from.is_heard || from.is_closed || receiver_ == nullptr) return;
  received_ = true;
  try {
    if (handle()) return;
  } catch (const std::exception&) {
    thrown_ = std::current_exception();
  }
  from.is_heard = false;
  lose(from.link.peer(), "a frame was refused");
}

void FabricTransport::on_packet(ByteView packet) {
  const Seals& seals = station_.seals;
  WireReader in(packet);
  const auto header = in.get<Header>();
  if (!in.ok() || header.ticket != kNoTicket || !seals.has_password(station_.self, header)) return;
  Peer* from = nullptr;
  try {
    from = &peer(header.from);
  } catch (const std::exception&) {
    thrown_ = std::current_exception();
    return;
  }
  if (from->link.is_replay(header)) return;
  const std::optional<Parsed> parsed = seals.open(station_.self, packet);
  if (!parsed || !seals.is_body(station_.self, header, seals.checksum(parsed->rest)))
    return from->link.inbox().note_damage();
  receive(*from, [&] { return from->link.handle_packet(*parsed, packet, *receiver_); });
  if (header.content == Content::kGoodbye) from->link.fall_silent();
}

void FabricTransport::prefetch_landed(uint64_t data) {
  const Peer* holder = find(station_.grants.of_slot(slot_of(data)).holder);
  if (holder == nullptr) return;
  prefetch(station_.grants.trailer_in(slot_of(data)), kMostTrailerBytes);
  holder->link.prefetch();
}

void FabricTransport::on_landed(uint64_t data) {
  const auto [holder, ticket] = station_.grants.of_slot(slot_of(data));
  Peer* from = find(holder);
  if (from == nullptr || data != station_.mark({holder, station_.self}, ticket)) return;
  receive(*from, [&] { return from->link.handle_landed(slot_of(data), *receiver_); });
}

// TCP acknowledges what is dropped here, so its sender would never find out by itself.
Link* FabricTransport::link_from(JobRank rank) {
  Peer& from = peer(rank);
  if (!from.is_heard) links_to_close_.insert(rank);
  return from.is_heard ? &from.link : nullptr;
}

// ---- Stalls and losses ----

void FabricTransport::tick(Time now) {
  next_tick_ = now + kStallCheckPeriod;
  // The receiver may add peers.
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (!peers_[i].is_lost) check(peers_[i]);
  }
  detour_.tick();
  if (!detour_.is_in_use()) poll_detour();
  station_.registry.forget_unmapped();
}

void FabricTransport::check(Peer& each) {
  Link& link = each.link;
  if (!each.is_closed) link.tick();
  if (link.is_set_aside()) {
    detour_.send_again(link, station_.seals);  // If memory ran out.
    if (!each.is_closed && !link.awaits_peer()) link.use_again();
  } else if (may_detour_ && link.stalled_ticks() >= kTicksUntilDetour) {
    link.reveal_lost_packets();
    link.set_aside();
    detour_.send_again(link, station_.seals);
    receiver_->on_stalled(link.peer());
  }
}

// TCP needs connections to third nodes, to go round a stalled path or to tell which end is cut off.
void FabricTransport::on_stalled(JobRank stalled) {
  int greetings = std::exchange(peer(stalled).has_stalled_over_tcp, true) ? 0 : kThirdPeersGreeted;
  for (const Peer& third : peers_) {
    if (!third.is_lost && !third.link.is_set_aside() && greetings-- > 0)
      detour_.greet(third.link.peer());
  }
  receiver_->on_stalled(stalled);
}

void FabricTransport::on_failed(JobRank peer, const std::string& why) {
  if (!may_detour_) lose(peer, why);
  if (!find(peer)->is_closed) links_to_close_.insert(peer);
}

void FabricTransport::lose(JobRank rank, const std::string& why) {
  on_lost(rank,
          fmt::format("the path from {} to {} over libfabric's {} failed: {}",
                      to_string(decode_tcp_address(tcp().address()).stream),
                      to_string(decode_tcp_address(directory_(rank)).stream), card_->name(), why),
          Culprit::kPeer);
}

void FabricTransport::on_lost(JobRank rank, const std::string& reason, Culprit culprit) {
  Peer& lost = peer(rank);
  if (std::exchange(lost.is_lost, true)) return;
  lost.why_lost = reason;
  lost.culprit = culprit;
  links_to_close_.insert(rank);
}

void FabricTransport::close_links() {
  for (int i = 0; i < kMaxProgressBeforeLoss && progress(); ++i) continue;
  for (const JobRank rank : std::exchange(links_to_close_, {})) {
    Peer& each = peer(rank);
    each.is_closed = true;
    each.link.close();
    if (!each.is_lost) {
      detour_.send_again(each.link, station_.seals);
      continue;
    }
    each.is_heard = false;
    each.link.outbox().clear();
    each.culprit == Culprit::kPeer ? receiver_->on_lost(rank, each.why_lost)
                                   : receiver_->on_cut_off(rank, each.why_lost, each.culprit);
  }
}

}  // namespace

std::unique_ptr<Transport> open_transport(const Settings& settings, uint32_t ip,
                                          std::unique_ptr<Card> card) {
  return std::make_unique<FabricTransport>(settings, ip, std::move(card));
}

}  // namespace lc::net::fabric
