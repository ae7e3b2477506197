#include "runtime/scripts/slot_carrier.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "script/agreement_script.hpp"
#include "script/grid_script.hpp"
#include "shm/order_of_presums.hpp"
#include "shm/payload_writer.hpp"
#include "shm/rooms.hpp"

namespace lc::runtime {

namespace {

using net::fabric::SlotEndpoint;
using script::Topic;
using Haste = slots::Reader::Haste;
using Reach = script::Player::Reach;

// An endpoint may register a quarter as many sources as a node's transport.
constexpr uint32_t kRegistryShares = 4;
// 50 ms by default. Any sooner, and ranks that are merely late would often cause second copies.
constexpr int kPatiencesPerTimeout = 40;
constexpr uint64_t kStretchBytes = 512 * kKiB;
constexpr uint64_t kOverhangBytes = 32 * kKiB;

static_assert(slots::kShortSlotBytes <= SlotEndpoint::kMostCopiedBytes);

// Slots leave the frames all that those may lock. A lower limit than that does not bind this
// process, or its transport would not have opened.
uint32_t endpoints_within(uint64_t locked_bytes) {
  constexpr uint64_t kForFramesBytes = 256 * kMiB;
  constexpr uint64_t kForEndpointBytes = 128 * kMiB;
  if (locked_bytes < kForFramesBytes) return SlotFabric::kMostEndpoints;
  return std::min<uint64_t>((locked_bytes - kForFramesBytes) / kForEndpointBytes,
                            SlotFabric::kMostEndpoints);
}

}  // namespace

std::unique_ptr<SlotFabric> SlotFabric::of(const Settings& settings,
                                           const bootstrap::Roster& roster) {
  if (settings.over_tcp()) return nullptr;
  auto fabric = std::make_unique<SlotFabric>();
  fabric->job_key = roster.key;
  fabric->patience = settings.timeout / kPatiencesPerTimeout;
  fabric->most_endpoints = endpoints_within(locked_memory_limit_bytes());
  fabric->open_card = [&] { return net::open_card(settings, roster.rails); };
  return fabric;
}

net::JobKey SlotCarrier::key_for(const net::JobKey& job_key, CommId id) {
  return net::derive_key(job_key, "slots", {net::bytes_of(id)});
}

slots::Keys SlotCarrier::keys_for(const net::JobKey& job_key, CommId id) {
  const net::JobKey key = key_for(job_key, id);
  return {net::body_key_of(job_key), DigestKey(net::bytes_of(net::derive_key(key, "calls"))),
          net::derive_key(key, "trailers"), net::derive_key(key, "short bodies")};
}

script::Script SlotCarrier::script_of(const protocol::Layout& layout, NodeId node,
                                      const protocol::Operation& operation, Topic topic) {
  return topic == Topic::kPieces ? script::grid_script(layout, node, operation)
                                 : script::agreement_script(layout, node, operation.plan);
}

SlotCarrier::SlotCarrier(const Group& group, SlotFabric& fabric, script::Carrier& reliable,
                         shm::PathLog& paths)
    : group_(group),
      memory_(*group.memory),
      fabric_(fabric),
      reliable_(reliable),
      paths_(paths),
      home_{group.memory},
      local_index_(group.local_index()) {}

SlotCarrier::~SlotCarrier() {
  if (endpoint_) --fabric_.endpoints;
}

void SlotCarrier::attach() {
  if (area_) return;
  const uint32_t ranks = memory_.local_ranks();
  const uint64_t bytes = slots::Area::bytes_for(ranks, kSetBytes);
  std::atomic<shm::Address>& address = memory_.header().slot_area;
  if (shm::Address none{}; address.load() == none)
    address.compare_exchange_strong(none, memory_.file().take(bytes));
  keys_ = std::make_unique<slots::Keys>(keys_for(fabric_.job_key, group_.id()));
  area_.emplace(memory_.at(address.load(), bytes), ranks, kSetBytes);
  const auto path_for = [ranks](uint64_t body) { return shm::path_to_other_cores(body, ranks); };
  const uint32_t readers = engine::spares_driver(ranks) ? ranks - 1 : ranks;
  reader_.emplace(
      *area_, *keys_, memory_.ledger(),
      slots::Reader::Options{group_.info.node(), local_index_ % readers, readers, path_for,
                             std::bind_front(&SlotCarrier::tell_of_damage, this)});
  if (local_index_ != 0) return;

  const protocol::Layout& layout = group_.layout();
  const uint32_t nodes = layout.node_count();
  poster_ = std::make_unique<slots::Poster>(
      *area_, *keys_, memory_.ledger(), static_cast<slots::Wire&>(*this),
      slots::Poster::Options{group_.info.node(), nodes, slots::Window::for_nodes(nodes),
                             fabric_.patience, std::bind_front(script_of, std::cref(layout)),
                             std::bind_front(&SlotCarrier::ask_for_stream, this)});
  ++fabric_.posters_made;
  if (fabric_.endpoints < fabric_.most_endpoints) open_endpoint();
}

void SlotCarrier::open_endpoint() {
  const uint32_t nodes = group_.layout().node_count();
  const SlotEndpoint::Options options{group_.info.node(), nodes,
                                      key_for(fabric_.job_key, group_.id()), kRegistryShares};
  try {
    endpoint_ = std::make_unique<SlotEndpoint>(fabric_.open_card(), area_->sets(), options,
                                               static_cast<SlotEndpoint::Client&>(*this));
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

// A process joins no pieces that have ended already, but it joins every agreement.
void SlotCarrier::join(script::Play& play) {
  if (group_.info.single_node()) return;
  if (play.operation.is_bulk()) {
    attach();
    rota_.enter(play.seq);
    has_pieces_ = true;
  }
  // The last barrier's votes must outlast the endpoint.
  if (!has_pieces_ || play.operation.call.kind == protocol::Kind::kFree) return;
  reader_->join(play, rota_.set_of(play.seq, play.script->topic()));
  play.carrier = this;
}

void SlotCarrier::send(const script::Head& head, const script::Body& body,
                       std::span<const script::Send> sends) {
  script::Head sealed = head;
  if (head.content.digest == kNoChecksum)
    sealed.content.digest = digest_of(keys_->bodies, body.bytes);
  const slots::Set set = rota_.set_of(head.seq, head.label.topic);
  sends = area_->rings()[local_index_].push(sealed, set, body.place, sends);
  if (!sends.empty()) reliable_.send(sealed, body, sends);
  memory_.wake_engine(0);
}

Reach SlotCarrier::most_reach() const {
  if (!endpoint_ || !engine::spares_driver(memory_.awake_ranks())) return Reach::kAllQueues;
  return slots::poster_folds(memory_.local_ranks()) ? Reach::kOwnFolds : Reach::kFollowers;
}

// Other nodes wait for what comes of the urgent messages, and only this one for the rest.
std::optional<script::Action> SlotCarrier::play(script::Player& player, Reach reach) {
  if (!reader_ || reach <= Reach::kOwnFolds) return player.play(reach);
  if (const std::optional<script::Action> action = player.play(Reach::kFollowers)) return action;
  if (read(player, Haste::kUrgent)) return script::Action::kTake;
  // Once the folds have run out, a look at the queues is mostly in vain.
  const bool reads_first = vain_looks_ > 0 && ++vain_looks_ % kTakesPerLook != 0;
  if (reads_first && read(player, Haste::kIdle)) return script::Action::kTake;
  const std::optional<script::Action> action = player.play(reach);
  vain_looks_ = !action;
  if (action) return action;
  if (!reads_first && read(player, Haste::kIdle)) return script::Action::kTake;
  if (++idle_looks_ % kIdleLooksPerWarmUp == 0) player.warm_up(), reader_->warm_up();
  return std::nullopt;
}

bool SlotCarrier::read(script::Player& player, Haste haste) {
  const std::optional<slots::Reader::Landed> landed = reader_->find(haste);
  if (!landed) return false;
  const script::Head& head = landed->head;
  if (reader_->take(*landed, player) && paths_.enabled()) {
    paths_.record({head.comm, head.seq, head.label.topic == Topic::kPieces ? "slot" : "short slot",
                   head.label.piece, head.label.origin, head.ranks, head.content.bytes});
  }
  return true;
}

// The first rank's process looks for all who sleep. With a software provider, nothing lands
// without it, also in an operation that its rank has yet to enter.
bool SlotCarrier::needs_looks(bool plays_pieces) const {
  const protocol::Ledger& ledger = memory_.ledger();
  if (!reader_ || ledger.frozen()) return false;
  return plays_pieces || (poster_ && (memory_.is_open(ledger.committed() + 1) || owes_writes()));
}

// ---- The poster ----

bool SlotCarrier::owes_writes() const {
  return !memory_.ledger().frozen() &&
         (poster_->has_work() || (endpoint_ && endpoint_->needs_progress()));
}

// The card goes first, or a write that ended while no operation was in flight would seem overdue.
bool SlotCarrier::post(Time now) {
  if (!poster_ || memory_.ledger().frozen()) return false;
  const bool progressed = endpoint_ && endpoint_->progress(now);
  return poster_->take_turn(now) || progressed;
}

std::span<std::byte> SlotCarrier::body_of(const slots::Parcel& parcel) const {
  if (parcel.head.content.bytes == 0) return {};
  return memory_.at(shm::address_of(parcel.place), parcel.head.content.bytes);
}

slots::Wire::Status SlotCarrier::write(const slots::Parcel& parcel, const slots::Trailer& trailer,
                                       uint64_t end) {
  const NodeId to = parcel.send.to;
  if (!endpoint_ || !endpoint_->is_linked(to)) return tell_address(to), Status::kNoLink;
  const bool is_posted = trailer.gist.is_agreement() ? write_short(parcel, trailer, end)
                                                     : write_piece(parcel, trailer, end);
  return is_posted ? Status::kPosted : Status::kLater;
}

// Rooms lie elsewhere in every step, so a registration covers a whole stretch of the node's file.
bool SlotCarrier::write_piece(const slots::Parcel& parcel, const slots::Trailer& trailer,
                              uint64_t end) {
  const uint32_t bytes = trailer.gist.bytes;
  SlotEndpoint::Write write{.to = parcel.send.to, .trailer = net::bytes_of(trailer), .end = end};
  if (bytes > 0) {
    shm::show_order_of_presums(memory_, parcel.head.seq, parcel.head.operation);
    shm::Address start = shm::address_of(parcel.place);
    LC_CHECK(start.area == shm::Address::kBlocks);
    const uint64_t lead = start.offset % kStretchBytes;
    start.offset -= lead;
    const uint64_t wanted = kStretchBytes + round_up(bytes, kOverhangBytes);
    write.source =
        memory_.at(start, std::min(wanted, memory_.file().capacity_bytes() - start.offset));
    write.body = write.source.subspan(lead, bytes);
  }
  return endpoint_->write(write, home_);
}

bool SlotCarrier::write_short(const slots::Parcel& parcel, const slots::Trailer& trailer,
                              uint64_t end) {
  const slots::Gist& gist = trailer.gist;
  if (const std::pair message(gist.seq, gist.label); message != veiled_message_) {
    if (slots::is_veiled(parcel.head)) {
      keys_->veil(slots::Gist::of(parcel.head), body_of(parcel), veiled_.data());
    } else {
      copy_bytes(body_of(parcel), veiled_.data());
    }
    veiled_message_ = message;
  }
  copy_bytes(net::bytes_of(trailer), &veiled_[gist.bytes]);
  const ByteView whole(veiled_.data(), gist.bytes + sizeof trailer);
  return endpoint_->write({.to = parcel.send.to, .trailer = whole, .end = end}, home_);
}

void SlotCarrier::send_reliably(const slots::Parcel& parcel) {
  reliable_.send(parcel.head, {body_of(parcel), parcel.place}, {&parcel.send, 1});
}

}  // namespace lc::runtime
