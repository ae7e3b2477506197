#include "shm/exchange.hpp"

#include <cstring>
#include <numeric>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "script/crate.hpp"
#include "shm/payload_writer.hpp"
#include "shm/rooms.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

using protocol::Complaint;
using protocol::Purpose;
using script::Outcome;
using script::Route;

namespace {

// Beyond this on average, parcels are better read by the cores that copy them out.
constexpr uint64_t kMostCratedParcelBytes = scaled(64 * kKiB);
// Beyond this many peers, it matters more that each would take a connection.
constexpr size_t kMostDirectPeers = kSmallLimits ? 4 : 64;
// Beyond this, it matters more that a relay would send a crate once more.
constexpr uint64_t kMostRelayedBytes = scaled(64 * kKiB);
// A search for parcels that have come passes all peers, so it should find more than one.
constexpr uint64_t kLeastBytesCopiedAhead = scaled(64 * kKiB);

bool has_root(const protocol::Call& call) {
  return purpose_of(call) == Purpose::kGather || purpose_of(call) == Purpose::kScatter;
}

uint64_t in_lines(uint64_t bytes) { return round_up(bytes, kCacheLineBytes); }

std::optional<Complaint> compare(CommMemory& memory, Rank a, ParcelPlace of_a, Rank b,
                                 ParcelPlace of_b) {
  return find_mismatch_between(a, view_parcel(memory, of_a), b, view_parcel(memory, of_b));
}

}  // namespace

std::optional<Complaint> find_local_mismatch(CommMemory& memory, const CommInfo& info, Seq seq) {
  if (memory.slot(seq).exchanges_unmatched.load() == 0) return std::nullopt;
  const auto outbox_of = [&](Rank rank) {
    return Outbox::of(memory, info.layout->local_index(rank), seq).value();
  };
  for (const Rank rank : info.local_ranks()) {
    const Outbox outbox = outbox_of(rank);
    for (size_t index = 0; index < outbox.size(); ++index) {
      const auto [peer, parcel] = outbox.item(index);
      if (!info.is_local(peer)) continue;
      if (auto found = compare(memory, rank, parcel, peer, outbox_of(peer).parcel_for(rank)))
        return found;
    }
  }
  return std::nullopt;
}

bool is_merged_by_node(const protocol::Layout& layout, const protocol::Call& call) {
  if (purpose_of(call) == Purpose::kAlltoall) return layout.node_count() - 1 > kMostDirectPeers;
  return has_root(call) && layout.node_count() > 1 && layout.rank_count() > kMostDirectPeers;
}

// ---- Opening ----

void Exchange::plan(Seq seq, const protocol::Call& call, BlockLists lists) {
  seq_ = seq;
  call_ = call;
  outgoing_.clear();
  incoming_.clear();
  routes_.peers.clear();
  remotes_.clear();
  parcels_seen_ = 0;
  may_wait_for_node_ = purpose_of(call) != Purpose::kScatter || lists.sends.empty();
  uint64_t bytes = 0;
  while (!lists.empty()) {
    const Rank peer = lists.first_peer();
    const BlockLists blocks = lists.take_first_peer();
    const uint64_t sent = blocks.outgoing_bytes();
    const bool is_needed =
        !blocks.lengths.empty() || std::ranges::any_of(blocks.receives, &lc_tagged_receive::bytes);
    outgoing_.push_back({peer, {.bytes = sent}});
    incoming_.push_back({Incoming::kLocal, is_needed});
    if (info_.is_local(peer)) {
      bytes += in_lines(sent);
      continue;
    }
    const uint64_t room = blocks.most_incoming_bytes();
    incoming_.back().remote = remotes_.size();
    routes_.peers.push_back(peer);
    remotes_.push_back({static_cast<uint32_t>(outgoing_.size() - 1), {.bytes = room}, blocks});
    bytes += in_lines(room);
  }
  bytes_ = Outbox::directory_bytes(outgoing_.size()) + bytes + plan_shipments();
}

// Node by node from the next one on, so that not all send to the same at once. Returns their bytes.
uint64_t Exchange::plan_shipments() {
  const protocol::Layout& layout = *info_.layout;
  const NodeId own = info_.node();
  const auto node_of = [&](uint32_t remote) { return layout.node_of(routes_.peers[remote]); };
  sending_order_.resize(remotes_.size());
  std::iota(sending_order_.begin(), sending_order_.end(), 0);
  std::ranges::sort(sending_order_, {}, [&](uint32_t remote) {
    return uint64_t{static_cast<uint32_t>(node_of(remote) - own)} << 32 | remote;
  });
  routes_.shipments.clear();
  cargoes_.clear();
  longest_remote_bytes_ = 0;
  const auto take_next_node = [&](std::span<const uint32_t>& rest) {
    size_t count = 1;
    while (count < rest.size() && node_of(rest[count]) == node_of(rest[0])) ++count;
    return std::exchange(rest, rest.subspan(count)).first(count);
  };
  size_t nodes = 0;
  for (std::span<const uint32_t> rest = sending_order_; !rest.empty(); take_next_node(rest))
    ++nodes;
  const bool is_wide = nodes > kMostDirectPeers || is_merged_by_node(layout, call_);
  for (std::span<const uint32_t> rest = sending_order_; !rest.empty();)
    plan_shipments_to_node(take_next_node(rest), is_wide);
  uint64_t bytes = 0;
  for (const Cargo& cargo : cargoes_) bytes += in_lines(cargo.place.bytes);
  return bytes;
}

// Ranks that share cores gain nothing by connections of their own, unless their parcels are long.
// All bytes of a gather or a scatter pass one link, and a relay's takes only a share of them.
Route Exchange::choose_route(uint64_t bytes, bool has_long_parcels, bool is_wide) const {
  if (is_wide && (bytes <= kMostRelayedBytes || has_root(call_))) return Route::kByRelays;
  if (!info_.is_crowded() || (has_long_parcels && remotes_.size() <= kMostDirectPeers))
    return Route::kDirect;
  return bytes <= script::kShortParcelBytes ? Route::kByRelays : Route::kByFirstRanks;
}

// In an all-to-all, rank i reads the crates of rank i, so all read as much.
void Exchange::plan_shipments_to_node(std::span<const uint32_t> remotes, bool is_wide) {
  const uint32_t count = remotes.size();
  uint64_t sent = 0;
  for (const uint32_t remote : remotes) sent += parcel_to(remote).bytes;
  const uint64_t crate_bytes = script::offset_of_entry(count) + sent;
  const bool has_long_parcels = sent > count * kMostCratedParcelBytes;
  Route route = choose_route(count > 1 ? crate_bytes : sent, has_long_parcels, is_wide);
  bool is_crated = count > 1 && (!has_long_parcels || remotes_.size() > kMostDirectPeers);
  if ((is_crated || route != Route::kDirect) &&
      !memory_.ledger().mechanisms().try_use(protocol::Mechanism::kMergedMessages))
    is_crated = false, route = Route::kDirect;
  if (is_crated) {
    const Rank reader = routes_.peers[remotes[info_.layout->local_index(info_.rank) % count]];
    routes_.shipments.push_back({reader, true, route});
    cargoes_.push_back({count, {.bytes = crate_bytes}});
  }
  for (const uint32_t remote : remotes) {
    if (!is_crated) {
      routes_.shipments.push_back({routes_.peers[remote], false, route});
      cargoes_.push_back({1, parcel_to(remote)});
    }
    remotes_[remote].shipment = cargoes_.size() - 1;
    longest_remote_bytes_ =
        std::max({longest_remote_bytes_, cargoes_.back().place.bytes, remotes_[remote].room.bytes});
  }
}

bool Exchange::has_short_shipments() const {
  return std::ranges::any_of(remotes_, [&](const Remote& remote) {
    return goes_directly(remote.shipment) &&
           cargoes_[remote.shipment].place.bytes <= script::kShortParcelBytes;
  });
}

// It is sealed while this core has it in its cache.
void Exchange::pack(Cargo& cargo, bool is_crate, std::span<const uint32_t> remotes) {
  const std::span<std::byte> bytes = memory_.at(cargo.place.address, cargo.place.bytes);
  const auto write = [&](uint64_t offset, script::CrateEntry entry) {
    if (is_crate) std::memcpy(&bytes[offset], &entry, sizeof entry);
  };
  write(0, {.bytes = remotes.size()});
  uint64_t offset = is_crate ? script::offset_of_entry(remotes.size()) : 0;
  for (size_t index = 0; index < remotes.size(); ++index) {
    const uint32_t remote = remotes[index];
    ParcelPlace& parcel = parcel_to(remote);
    parcel.address = cargo.place.address + std::exchange(offset, offset + parcel.bytes);
    write(script::offset_of_entry(index),
          {info_.layout->local_index(routes_.peers[remote]), parcel.bytes});
    pack_parcel(memory_, remotes_[remote].blocks, parcel.address, CachePath::kThroughCache);
  }
  if (bytes.size() <= script::kShortParcelBytes) return;
  const sum::WorkTimer timer(sum::TimedWork::kSeal, bytes.size());
  cargo.digest = digest_of(memory_.body_key(), bytes);
}

void Exchange::open(BlockLists lists, Address block, std::shared_ptr<const script::Script> script) {
  script_ = std::move(script);
  if (script_ && lines_.size() < script_->rows().size())
    lines_ = std::vector<script::Board::Line>(script_->rows().size());
  Address rest = block + Outbox::directory_bytes(outgoing_.size());
  const auto cut = [&](ParcelPlace& place) {
    place.address = std::exchange(rest, rest + in_lines(place.bytes));
  };
  for (size_t peer = 0; peer < outgoing_.size(); ++peer) {
    const BlockLists blocks = lists.take_first_peer();
    if (incoming_[peer].remote != Incoming::kLocal) continue;
    ParcelPlace& parcel = outgoing_[peer].parcel;
    cut(parcel);
    pack_parcel(memory_, blocks, parcel.address,
                path_to_other_cores(parcel.bytes, memory_.local_ranks()));
  }
  // These come last, since this very core is about to send them.
  std::span<const uint32_t> unpacked = sending_order_;
  for (size_t index = 0; index < cargoes_.size(); ++index) {
    Cargo& cargo = cargoes_[index];
    cut(cargo.place);
    pack(cargo, routes_.shipments[index].is_crate,
         std::exchange(unpacked, unpacked.subspan(cargo.parcels)).first(cargo.parcels));
  }
  for (Remote& remote : remotes_) cut(remote.room);
  Outbox::publish(memory_, info_.layout->local_index(info_.rank), seq_, call_, block, outgoing_);
  settle_with_local_peers();
  if (script_) ++memory_.slot(seq_).exchanges_unfinished;
}

// Of two ranks that publish at once, at least one sees the other's outbox.
void Exchange::settle_with_local_peers() {
  uint64_t balance = 0;
  for (size_t peer = 0; peer < outgoing_.size(); ++peer) {
    if (incoming_[peer].remote != Incoming::kLocal) continue;
    const Rank other = outgoing_[peer].peer;
    balance += mix(info_.rank, other) - mix(other, info_.rank);
    const std::optional<ParcelPlace> parcel = find_parcel(peer);
    if (!parcel) continue;
    if (compare(memory_, info_.rank, outgoing_[peer].parcel, other, *parcel)) {
      ++balance;
    } else {
      incoming_[peer].matched = parcel->address;
    }
  }
  if (balance != 0) memory_.slot(seq_).exchanges_unmatched += balance;
}

// ---- Copying out ----

std::optional<ParcelPlace> Exchange::find_parcel(size_t peer) const {
  if (const uint32_t remote = incoming_[peer].remote; remote != Incoming::kLocal) {
    if (!board().is_done(incoming_row(*script_, remote))) return std::nullopt;
    return received(remote);
  }
  const auto outbox = Outbox::of(memory_, info_.layout->local_index(outgoing_[peer].peer), seq_);
  // Local completion must not give out the blocks of another call, though the node will not report.
  if (!outbox || outbox->call() != call_) return std::nullopt;
  return outbox->parcel_for(info_.rank);
}

ParcelPlace Exchange::received(size_t remote) const {
  const script::Board rows = board();
  const Outcome& outcome = rows.outcome(incoming_row(*script_, remote));
  return {address_of(outcome.place), outcome.content.bytes};
}

// The others may have succeeded. So a rank that lacks the memory to look waits for the commit.
bool Exchange::has_match(size_t peer) {
  if (incoming_[peer].matched) return true;
  const std::optional<ParcelPlace> parcel = find_parcel(peer);
  try {
    const auto [other, own] = outgoing_[peer];
    if (!parcel || compare(memory_, info_.rank, own, other, *parcel)) return false;
  } catch (const std::exception&) {
    return false;
  }
  incoming_[peer].matched = parcel->address;
  return true;
}

bool Exchange::has_blocks() {
  for (size_t peer = 0; peer < incoming_.size(); ++peer) {
    if (incoming_[peer].is_needed && !has_match(peer)) return false;
  }
  return true;
}

bool Exchange::copy_ahead(BlockLists lists) {
  uint64_t copied = 0;
  for (size_t peer = 0; peer < incoming_.size() && copied < kLeastBytesCopiedAhead; ++peer) {
    const BlockLists blocks = lists.take_first_peer();
    if (!incoming_[peer].is_needed || !has_match(peer)) continue;
    unpack_parcel(memory_, *incoming_[peer].matched, blocks);
    incoming_[peer].is_needed = false;
    copied += blocks.most_incoming_bytes();
  }
  return copied > 0;
}

void Exchange::copy_the_rest(BlockLists lists) {
  for (size_t peer = 0; peer < incoming_.size(); ++peer) {
    const BlockLists blocks = lists.take_first_peer();
    if (!std::exchange(incoming_[peer].is_needed, false)) continue;
    const std::optional<Address> matched = incoming_[peer].matched;
    unpack_parcel(memory_, matched ? *matched : find_parcel(peer).value().address, blocks);
  }
}

// ---- The play ----

size_t Exchange::parcels_come() const {
  const auto is_done = [rows = board()](script::RowId row) { return rows.is_done(row); };
  return std::ranges::count_if(script_->messages(), is_done);
}

bool Exchange::has_news() {
  const size_t parcels = parcels_come();
  return std::exchange(parcels_seen_, parcels) != parcels;
}

bool Exchange::may_ask() const {
  return std::ranges::count(routes_.shipments, Route::kDirect, &script::Shipment::route) > 0;
}

std::vector<Rank> Exchange::peers_to_ask() const {
  std::vector<Rank> peers;
  for (const uint32_t remote : sending_order_) {
    if (goes_directly(remotes_[remote].shipment) &&
        !board().is_done(incoming_row(*script_, remote)))
      peers.push_back(routes_.peers[remote]);
  }
  return peers;
}

std::optional<script::RowId> Exchange::shipment_to_repeat(script::RowId incoming) {
  const uint32_t shipment = remotes_[incoming - incoming_row(*script_, 0)].shipment;
  if (!goes_directly(shipment) || std::exchange(cargoes_[shipment].is_repeated, true))
    return std::nullopt;
  return shipment;
}

std::optional<Complaint> Exchange::finish() {
  for (size_t remote = 0; remote < remotes_.size(); ++remote) {
    if (auto found = compare(memory_, info_.rank, parcel_to(remote), routes_.peers[remote],
                             received(remote)))
      return found;
  }
  --memory_.slot(seq_).exchanges_unfinished;
  return std::nullopt;
}

std::optional<Outcome> Exchange::reduce(script::RowId id, const script::Row& /*row*/,
                                        std::span<const Outcome> /*addends*/) {
  const Cargo& cargo = cargoes_[id];
  return Outcome{{.bytes = cargo.place.bytes, .digest = cargo.digest},
                 place_of(cargo.place.address)};
}

// A parcel that outgrows its room cannot match, but its lists must tell why.
std::optional<uint64_t> Exchange::place_for(script::RowId id, const script::Row& /*row*/,
                                            const script::Content& content) {
  ParcelPlace& room = remotes_[id - incoming_row(*script_, 0)].room;
  if (content.bytes > room.bytes) room = {memory_.file().take(content.bytes), content.bytes};
  return place_of(room.address);
}

std::span<std::byte> Exchange::bytes_of(const Outcome& outcome) {
  return memory_.at(address_of(outcome.place), outcome.content.bytes);
}

std::optional<ByteView> Exchange::decide(const script::Row& /*row*/, const Outcome& /*outcome*/) {
  invariant_broken("an exchange neither votes nor commits", __FILE__, __LINE__);
}

}  // namespace lc::shm
