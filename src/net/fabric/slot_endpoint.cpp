#include "net/fabric/slot_endpoint.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace lc::net::fabric {

namespace {
constexpr Duration kKnockEvery = std::chrono::milliseconds(100);
}  // namespace

SlotEndpoint::SlotEndpoint(std::unique_ptr<Card> card, std::span<std::byte> sets,
                           const Options& options, Client& client)
    : card_(std::move(card)),
      options_(options),
      client_(client),
      seals_(options.key),
      registry_(*card_),
      peers_(options.node_count),
      flights_(kMostWrites),
      trailers_(flights_.size()) {
  for (Flight& flight : flights_) idle_.push_back(&flight);
  registry_.share_limit(options.registry_shares);
  registry_.before_forgetting([] {});  // Each write pins its source.
  card_->start(*this, seals_.tag(), seals_.packet_key());
  trailers_region_ =
      card_->register_memory(std::as_writable_bytes(std::span(trailers_)), Access::kSource);
  sets_region_ = card_->register_memory(sets, Access::kSourceAndTarget);
  own_sets_ = sets_region_->target_of(sets.data());
}

SlotEndpoint::~SlotEndpoint() {
  if (card_->binds_regions()) {
    registry_.close();
    trailers_region_.reset();
    sets_region_.reset();
  }
  card_->close();
}

// ---- Writes ----

bool SlotEndpoint::write(const Write& write, const Home& home_of_body) {
  const Peer& to = peers_[write.to];
  LC_CHECK(is_linked(write.to) && write.trailer.size() <= kMostCopiedBytes);
  if (!to.is_trusted) return attend_to(write.to), false;
  if (idle_.empty()) return false;

  Registry::Entry* source =
      write.body.empty() ? nullptr : &registry_.find_source(write.source, home_of_body);
  Flight& flight = *idle_.back();
  std::byte* trailer = trailers_[&flight - flights_.data()].data();
  copy_bytes(write.trailer, trailer);
  const uint64_t start = write.end - write.trailer.size() - write.body.size();
  const Card::Source behind{{trailer, write.trailer.size()}, trailers_region_->descriptor};
  if (!card_->write(
          {.to = *to.route,
           .scratch = &flight,
           .sources = source ? std::array{Card::Source{write.body, source->descriptor}, behind}
                             : std::array{behind, Card::Source{}},
           .target = {to.sets->address + start, to.sets->key},
           .is_silent = true}))
    return false;
  idle_.pop_back();
  flight.to = write.to;
  flight.body_bytes = write.body.size();
  if (source != nullptr) flight.source = registry_.pin(*source);
  registry_.prefetch_next_source();
  return true;
}

void SlotEndpoint::on_written(Card::Scratch& write) {
  auto& flight = static_cast<Flight&>(write);
  flight.source.reset();
  idle_.push_back(&flight);
  client_.on_written(flight.to, flight.body_bytes);
}

void SlotEndpoint::on_failed(JobRank peer, const std::string& /*why*/) {
  on_connecting(peer);
  peers_[peer].owed = 0;
  client_.on_failed(peer);
}

bool SlotEndpoint::progress(Time now) {
  const bool progressed = card_->progress();
  greeting_.swap(to_greet_);
  for (const NodeId node : greeting_) {
    if (!greet(node, now)) attend_to(node);
  }
  greeting_.clear();
  return progressed;
}

// ---- Knocks ----

void SlotEndpoint::learn_address(NodeId node, ByteView address) {
  Peer& peer = peers_[node];
  if (!peer.route) peer.route = card_->route_to(node, address);
  attend_to(node);
}

void SlotEndpoint::on_connecting(JobRank peer) {
  peers_[peer].is_trusted = false;
  // An answer to the last knock would vouch for the last connection.
  if (std::exchange(peers_[peer].question, 0) != 0) peers_[peer].next_knock = {};
}

void SlotEndpoint::attend_to(NodeId node) {
  if (std::ranges::find(to_greet_, node) == to_greet_.end()) to_greet_.push_back(node);
}

// Returns false if the card wants to be asked again.
bool SlotEndpoint::greet(NodeId node, Time now) {
  Peer& peer = peers_[node];
  const bool knocks = !peer.is_trusted && now >= peer.next_knock;
  if (!peer.route || (!knocks && peer.owed == 0)) return true;
  uint64_t question = peer.question;
  if (knocks && question == 0) question = WireReader(random_nonce()).get<uint64_t>() | 1;

  Knock knock{.header = {.password = seals_.password({options_.node, node}), .from = options_.node},
              .question = knocks ? question : 0,
              .answer = peer.owed,
              .sets = own_sets_};
  seals_.seal(std::as_writable_bytes(std::span(&knock, 1)));
  if (!card_->send(*peer.route, bytes_of(knock))) return false;
  peer.owed = 0;
  peer.question = question;
  if (knocks) peer.next_knock = now + kKnockEvery;
  return true;
}

// A knock that is played again gets an answer that nobody believes.
void SlotEndpoint::on_packet(ByteView packet) {
  WireReader reader(packet);
  const auto knock = reader.get<Knock>();
  const NodeId from = knock.header.from;
  if (!reader.finished() || from >= peers_.size() || !seals_.is_sealed(packet) ||
      knock.header.password != seals_.password({from, options_.node}))
    return;
  Peer& peer = peers_[from];
  if (knock.answer != 0 && knock.answer == peer.question) {
    peer.sets = knock.sets;
    peer.is_trusted = true;
  }
  if (knock.question == 0) return;
  peer.owed = knock.question;
  attend_to(from);
}

}  // namespace lc::net::fabric
