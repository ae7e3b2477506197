#include "runtime/scripts/slot_carrier.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "script/grid_script.hpp"
#include "shm/rooms.hpp"

namespace lc::runtime {

namespace {

// An operation of 4 MiB needs about 10.
constexpr uint64_t kSetBytes = scaled(16 * kMiB);
// Together, a process's endpoints may register half as many sources as a node's transport.
constexpr uint32_t kRegistryShares = 2 * SlotFabric::kMostEndpoints;
// 50 ms by default. Any sooner, and ranks that are merely late would often cause second copies.
constexpr int kPatiencesPerTimeout = 40;

static_assert(sizeof(slots::Trailer) <= net::fabric::SlotEndpoint::kMostTrailerBytes);

}  // namespace

std::unique_ptr<SlotFabric> SlotFabric::of(const Settings& settings,
                                           const bootstrap::Roster& roster) {
  if (settings.over_tcp()) return nullptr;
  return std::make_unique<SlotFabric>(settings, roster);
}

SlotCarrier::SlotCarrier(const Group& group, SlotFabric& fabric, script::Carrier& reliable,
                         shm::PathLog& paths)
    : group_(group),
      memory_(*group.memory),
      fabric_(fabric),
      reliable_(reliable),
      paths_(paths),
      key_(net::derive_key(fabric.roster.key, "slots", {net::bytes_of(group.id())})),
      keys_{DigestKey(net::bytes_of(net::derive_key(key_, "trailers"))), memory_.body_key()},
      home_{group.memory} {}

SlotCarrier::~SlotCarrier() {
  if (endpoint_) --fabric_.endpoints;
}

void SlotCarrier::attach() {
  if (area_) return;
  const uint64_t bytes = slots::Area::bytes_for(memory_.local_ranks(), kSetBytes);
  std::atomic<shm::Address>& address = memory_.header().slot_area;
  if (shm::Address none{}; address.load() == none)
    address.compare_exchange_strong(none, memory_.file().take(bytes));
  area_.emplace(memory_.at(address.load(), bytes), memory_.local_ranks(), kSetBytes);
  reader_.emplace(*area_, keys_, group_.info.node(), memory_.ledger());
  if (group_.local_index() != 0) return;

  const uint32_t nodes = group_.layout().node_count();
  const auto script_of = [this](NodeId node, const protocol::Operation& operation) {
    return script::grid_script(group_.layout(), node, operation);
  };
  poster_.emplace(
      *area_, keys_, memory_.ledger(), static_cast<slots::Wire&>(*this),
      slots::Poster::Options{group_.info.node(), nodes, slots::Window::for_nodes(nodes),
                             fabric_.settings.timeout / kPatiencesPerTimeout, script_of});
  if (fabric_.endpoints < SlotFabric::kMostEndpoints) open_endpoint();
}

void SlotCarrier::open_endpoint() {
  const uint32_t nodes = group_.layout().node_count();
  const net::fabric::SlotEndpoint::Options options{group_.info.node(), nodes,
                                                   slots::Window::for_nodes(nodes).writes_per_peer,
                                                   key_, kRegistryShares};
  try {
    endpoint_.emplace(net::open_card(fabric_.settings, fabric_.roster.rails), area_->sets(),
                      options, static_cast<net::fabric::SlotEndpoint::Client&>(*this));
  } catch (const Error& error) {
    return fmt::print(stderr, "latecomer: warning: long vectors are sent without slots: {}\n",
                      error.what());
  }
  ++fabric_.endpoints;
  const Bytes address = endpoint_->address();
  own_address_ = memory_.file().take(address.size());
  own_address_bytes_ = address.size();
  copy_bytes(address, memory_.at(own_address_, address.size()).data());
  is_told_.resize(nodes);
}

// ---- Any process ----

void SlotCarrier::join(const script::Play& play) {
  if (play.script->topic() != script::Topic::kPieces) return;
  attach();
  reader_->join(play);
}

void SlotCarrier::send(const script::Head& head, const script::Body& body,
                       std::span<const script::Send> sends) {
  script::Head sealed = head;
  if (head.content.digest == kNoChecksum)
    sealed.content.digest = digest_of(keys_.bodies, body.bytes);
  sends = area_->rings()[group_.local_index()].push(sealed, body.place, sends);
  if (!sends.empty()) reliable_.send(sealed, body, sends);
  memory_.wake_engine(0);
}

std::optional<script::Action> SlotCarrier::play(script::Player& player,
                                                script::Player::Reach reach) {
  const std::optional<script::Action> action = player.play(reach);
  if (action || !reader_ || reach == script::Player::Reach::kFollowers) return action;
  const std::optional<slots::Reader::Landed> landed = reader_->find();
  if (!landed) return std::nullopt;
  const script::Head& head = landed->head;
  if (reader_->take(*landed, player)) {
    paths_.record({head.comm, head.seq, "slot", head.label.piece, head.label.origin, head.ranks,
                   head.content.bytes});
  }
  return script::Action::kTake;
}

// ---- The poster ----

// The card goes first, or a write that ended while no operation was in flight would seem overdue.
bool SlotCarrier::post(Time now) {
  if (!poster_ || memory_.ledger().frozen()) return false;
  const bool progressed = endpoint_ && endpoint_->progress(now);
  return poster_->take_turn(now) || progressed;
}

slots::Wire::Status SlotCarrier::write(const slots::Parcel& parcel, const slots::Trailer& trailer,
                                       uint64_t end) {
  const NodeId to = parcel.send.to;
  if (!endpoint_ || !endpoint_->is_linked(to)) return tell_address(to), Status::kNoLink;
  const std::span body = memory_.at(shm::address_of(parcel.place), parcel.head.content.bytes);
  return endpoint_->write({to, body, net::bytes_of(trailer), end}, home_) ? Status::kPosted
                                                                          : Status::kLater;
}

void SlotCarrier::send_reliably(const slots::Parcel& parcel) {
  const ByteView body = memory_.at(shm::address_of(parcel.place), parcel.head.content.bytes);
  reliable_.send(parcel.head, {body, parcel.place}, {&parcel.send, 1});
}

void SlotCarrier::tell_address(NodeId to) {
  if (!endpoint_ || is_told_[to]) return;
  is_told_[to] = true;
  const script::Head head{
      .comm = group_.id(),
      .label = {.origin = group_.info.node(), .topic = script::Topic::kAgreement},
      .content = {own_address_bytes_}};
  const script::Send send{to, script::Urgency::kControl};
  reliable_.send(head, {memory_.at(own_address_, own_address_bytes_), shm::place_of(own_address_)},
                 {&send, 1});
}

void SlotCarrier::receive_address(const script::Head& head, ByteView body) {
  const NodeId from = head.label.origin;
  if (from >= group_.layout().node_count() || from == group_.info.node()) return;
  attach();
  if (!endpoint_) return;
  endpoint_->learn_address(from, body);
  tell_address(from);
}

}  // namespace lc::runtime
