// A fabric has no connections that end, and silence on it may mean a paused peer, a dead one or a
// dead path. So a TCP transport runs alongside, the *side channel*, unused until a peer stalls.
// Then it carries a ping. A refused connection means that the peer has gone, and no answer that it
// is paused. path_health.hpp says what answers mean.

#include "net/fabric/transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <ranges>
#include <set>
#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/datagram_socket.hpp"
#include "net/fabric/link.hpp"
#include "net/fabric/path_health.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net::fabric {
namespace {

// Enough to empty the completion queue, though other peers may keep filling it.
constexpr int kMaxProgressBeforeLoss = 128;
constexpr size_t kMostQueuedForExpress = 1024;
constexpr int kThirdPeersAsked = 3;
constexpr Duration kLinger = std::chrono::milliseconds(200);
// Reading the clock costs as much as a poll that finds nothing.
constexpr uint32_t kPollsPerLookAtClock = 16;

// Nudges get no answer. While a ping awaits its own, they let TCP find out whether the peer's
// machine is still there.
enum class Side : uint8_t { kPing, kPong, kNudge };

class FabricTransport final : public Transport, Card::Client, Receiver {
 public:
  FabricTransport(const Settings& settings, uint32_t ip, std::unique_ptr<Card> card)
      : path_limits_(settings, card->is_hardware()),
        side_(open_tcp_transport(settings, ip)),
        card_(std::move(card)),
        station_(*card_) {}
  ~FabricTransport() override;

  TransportAddress address() const override;
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override { station_.retry_blocked(); }
  uint64_t backlog_bytes() const override { return station_.backlog_bytes; }
  Activity poll(Receiver& receiver, Duration timeout) override;
  bool drained() override;

  void share_limits(uint32_t processes) override { station_.registry.share_limit(processes); }
  void expect_body(JobRank to) override {
    if (Link* link = link_to(to)) link->expect_body();
  }
  uint32_t slots_granted() const override { return station_.grants.count(); }

 private:
  struct alignas(kCacheLineBytes) Peer {
    // What had arrived from a peer that is lost is delivered until that has been reported.
    bool is_heard = true;
    bool is_lost = false;
    Link link;

    bool has_route = true;
    std::string why_lost;
    Culprit culprit = Culprit::kPeer;
    PathHealth health;
  };

  void on_packet(ByteView packet) override;
  void prefetch_landed(uint64_t data) override;
  void on_landed(uint64_t data) override;
  void on_written(uint32_t id) override { station_.writes[id].link->handle_written(id); }
  void on_failed(JobRank peer, const std::string& why) override;

  // From the side channel.
  Body place_body(JobRank /*from*/, ByteView /*head*/, uint64_t /*bytes*/) override { return {}; }
  void on_frame(JobRank from, ByteView head, Body body) override;
  void on_stalled(JobRank /*peer*/) override {}
  void on_lost(JobRank rank, const std::string& reason) override;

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
  // Null if the peer is lost.
  Link* link_to(JobRank rank) {
    Peer& to = peer(rank);
    to.link.prefetch();
    return to.is_lost ? nullptr : &to.link;
  }
  template <typename Handle>
  void receive(Peer& from, Handle handle);
  bool progress();
  void tick(Time now);
  void handle_pong(Peer& stalled);
  void report_losses();

  PathHealth::Limits path_limits_;
  std::unique_ptr<Transport> side_;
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
  std::set<JobRank> losses_to_report_;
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

// The side channel's address, and then the card's.
TransportAddress FabricTransport::address() const {
  TransportAddress whole = side_->address();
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
  side_->start(self, directory_, derive_key(key, "fabric side channel"), -1);
}

// Not before it is needed, since it locks memory.
void FabricTransport::start_card() {
  if (!std::exchange(card_started_, true)) card_->start(*this, station_.seals.tag());
}

FabricTransport::Peer& FabricTransport::add_peer(JobRank rank) {
  start_card();
  const TransportAddress whole = directory_(rank);
  const size_t start = side_->address().bytes;
  const size_t end = std::clamp<size_t>(whole.bytes, start, whole.data.size());
  const std::optional<Route> route =
      card_->route_to(rank, std::span(whole.data).subspan(start, end - start));
  Peer& added = peers_.emplace_back(Peer{.link{route.value_or(Route{.peer = rank}), station_}});
  by_rank_.find_or_add(rank) = &added;
  if (!route) {
    added.is_heard = added.has_route = false;
    on_failed(rank, "the peer uses another transport or provider");
  }
  return added;
}

void FabricTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(station_.self, to, lane, head, body);
  Link* link = link_to(to);
  // The fabric is faster than UDP. Being droppable, express frames need not pile up.
  if (lane == Lane::kExpress && (link == nullptr || head.size() > DatagramSocket::kMaxBytes ||
                                 link->queued_packets() > kMostQueuedForExpress)) {
    return;
  }
  if (link != nullptr) return link->send(head, std::move(body));
  losses_to_report_.insert(to);
}

Transport::Activity FabricTransport::poll(Receiver& receiver, Duration timeout) {
  receiver_ = &receiver;
  start_card();
  Activity activity{.progressed = progress() || station_.grant_slots_to_one()};
  if (activity.progressed || !losses_to_report_.empty()) timeout = Duration::zero();
  if (timeout > Duration::zero() || polls_++ % kPollsPerLookAtClock == 0) {
    const Time now = monotonic_now();
    if (now >= next_tick_) tick(now);
    timeout = std::min(timeout, next_tick_ - now);
  }
  if (timeout > Duration::zero()) {
    // The card may have said "later", perhaps while it connects.
    if (!station_.blocked.empty()) timeout = std::min(timeout, kBlindSleep);
    activity.woken = card_->sleep(timeout, wake_fd_);
    activity.progressed = progress();
  }
  activity.received = std::exchange(received_, false);
  if (!losses_to_report_.empty()) report_losses();
  return activity;
}

bool FabricTransport::progress() {
  const bool progressed = card_->progress();
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  return station_.retry_blocked() || progressed;
}

// Whoever asks is about to close, and its peers may be waiting to do the same.
bool FabricTransport::drained() {
  bool awaits_any = false;
  for (Peer& each : peers_) {
    if (!each.is_heard) continue;
    each.link.acknowledge();
    awaits_any |= each.link.awaits_peer();
  }
  return !awaits_any;
}

// ---- What arrives ----

// An exception must not cost other peers what the card has for them.
template <typename Handle>
void FabricTransport::receive(Peer& from, Handle handle) {
  if (!from.is_heard || receiver_ == nullptr) return;
  received_ = true;
  try {
    if (handle()) return;
  } catch (const std::exception&) {
    thrown_ = std::current_exception();
  }
  from.is_heard = false;
  on_failed(from.link.peer(), "something was damaged, or was refused");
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
  const bool intact = parsed && seals.is_body(station_.self, header, seals.checksum(parsed->rest));
  receive(*from, [&] { return intact && from->link.handle_packet(*parsed, packet, *receiver_); });
  if (intact && header.content == Content::kGoodbye) from->link.fall_silent();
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

// ---- Stalls and losses ----

void FabricTransport::on_failed(JobRank peer, const std::string& why) {
  on_lost(peer,
          fmt::format("the path from {} to {} over libfabric's {} failed: {}",
                      to_string(decode_tcp_address(side_->address()).stream),
                      to_string(decode_tcp_address(directory_(peer)).stream), card_->name(), why));
}

void FabricTransport::on_frame(JobRank from, ByteView head, Body /*body*/) {
  const auto message = WireReader(head).get<Side>();
  if (message == Side::kPing) side_->send(from, Lane::kControl, bytes_of(Side::kPong), {});
  if (message == Side::kPong && find(from) != nullptr) handle_pong(*find(from));
}

// Either end's card may be the one that is cut off. It is ours if other peers cannot be reached
// either.
void FabricTransport::handle_pong(Peer& stalled) {
  const Time now = monotonic_now();
  const auto is_third = [&](const Peer& each) { return &each != &stalled && each.has_route; };
  auto thirds = peers_ | std::views::filter(is_third);
  if (stalled.health.handle_pong() == 2) {
    for (Peer& third : thirds | std::views::take(kThirdPeersAsked)) {
      if (!third.is_lost) third.link.ask_for_acknowledgement();
    }
  }
  if (stalled.is_lost || !stalled.health.is_dead(path_limits_, now)) return;
  const auto is_reached = [&](Peer& each) {
    return each.health.has_moved_during(stalled.health, now);
  };
  const bool is_ours = !thirds.empty() && std::ranges::none_of(thirds, is_reached);
  stalled.culprit = is_ours ? Culprit::kOwnNode : Culprit::kPeersNode;
  on_failed(stalled.link.peer(),
            stalled.health.is_new()
                ? "nothing gets through; if paths are only slow to open, set LATECOMER_PATH_SETUP"
                : "nothing gets through");
}

void FabricTransport::on_lost(JobRank rank, const std::string& reason) {
  Peer& lost = peer(rank);
  if (std::exchange(lost.is_lost, true)) return;
  lost.why_lost = reason;
  losses_to_report_.insert(rank);
}

void FabricTransport::tick(Time now) {
  next_tick_ = now + kStallCheckPeriod;
  std::vector<JobRank> stalled;
  for (Peer& each : peers_) {
    if (each.is_lost) continue;
    each.link.tick();
    if (each.health.check(each.link, now)) stalled.push_back(each.link.peer());
  }
  for (const JobRank rank : stalled) {
    const Side message = peer(rank).health.take_ping() ? Side::kPing : Side::kNudge;
    peer(rank).link.reveal_lost_packets();
    side_->send(rank, Lane::kControl, bytes_of(message), {});
    receiver_->on_stalled(rank);
  }
  // The second poll writes what the first has queued.
  for (int i = 0; i < 2; ++i) side_->poll(*this, Duration::zero());
  station_.registry.forget_unmapped();
}

void FabricTransport::report_losses() {
  for (int i = 0; i < kMaxProgressBeforeLoss && progress(); ++i) continue;
  for (const JobRank rank : std::exchange(losses_to_report_, {})) {
    Peer& lost = peer(rank);
    lost.is_heard = false;
    lost.link.close();
    lost.culprit == Culprit::kPeer ? receiver_->on_lost(rank, lost.why_lost)
                                   : receiver_->on_cut_off(rank, lost.why_lost, lost.culprit);
  }
}

}  // namespace

std::unique_ptr<Transport> open_transport(const Settings& settings, uint32_t ip,
                                          std::unique_ptr<Card> card) {
  return std::make_unique<FabricTransport>(settings, ip, std::move(card));
}

}  // namespace lc::net::fabric
