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
using script::Outcome;

namespace {

// Beyond this on average, parcels are better read by the cores that copy them out.
constexpr uint64_t kMostCratedParcelBytes = scaled(64 * kKiB);
// Beyond this many peers, it matters more that each would take a connection.
constexpr size_t kMostDirectPeers = 64;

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

// ---- Opening ----

uint64_t Exchange::plan(Seq seq, const protocol::Call& call, BlockLists lists) {
  seq_ = seq;
  call_ = call;
  outgoing_.clear();
  incoming_.clear();
  routes_.peers.clear();
  remotes_.clear();
  parcels_seen_ = 0;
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
  return Outbox::directory_bytes(outgoing_.size()) + bytes + plan_shipments();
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
  for (std::span<const uint32_t> rest = sending_order_; !rest.empty();) {
    size_t count = 1;
    while (count < rest.size() && node_of(rest[count]) == node_of(rest[0])) ++count;
    plan_shipments_to_node(std::exchange(rest, rest.subspan(count)).first(count));
  }
  uint64_t bytes = 0;
  for (const Cargo& cargo : cargoes_) bytes += in_lines(cargo.place.bytes);
  return bytes;
}

// In an all-to-all, rank i reads the crates of rank i, so all read as much. But ranks that share
// cores gain nothing by connections of their own, so their long parcels go to the first rank.
void Exchange::plan_shipments_to_node(std::span<const uint32_t> remotes) {
  const uint32_t count = remotes.size();
  uint64_t sent = 0;
  for (const uint32_t remote : remotes) sent += parcel_to(remote).bytes;
  const protocol::Layout& layout = *info_.layout;
  const bool has_many_peers = remotes_.size() > kMostDirectPeers;
  const bool is_for_first =
      info_.is_crowded() && !has_many_peers && sent > script::kShortParcelBytes;
  const bool is_crated =
      (count > 1 || is_for_first) && (sent <= count * kMostCratedParcelBytes || has_many_peers) &&
      memory_.ledger().mechanisms().try_use(protocol::Mechanism::kMergedMessages);
  if (is_crated) {
    const Rank peer = routes_.peers[remotes[layout.local_index(info_.rank) % count]];
    const Rank reader = is_for_first ? layout.ranks_on(layout.node_of(peer)).front() : peer;
    routes_.shipments.push_back({reader, true});
    cargoes_.push_back({count, {.bytes = script::offset_of_entry(count) + sent}});
  }
  for (const uint32_t remote : remotes) {
    if (!is_crated) {
      routes_.shipments.push_back({routes_.peers[remote]});
      cargoes_.push_back({1, parcel_to(remote)});
    }
    longest_remote_bytes_ =
        std::max({longest_remote_bytes_, cargoes_.back().place.bytes, remotes_[remote].room.bytes});
  }
}

bool Exchange::has_short_shipments() const {
  return std::ranges::any_of(
      cargoes_, [](const Cargo& cargo) { return cargo.place.bytes <= script::kShortParcelBytes; });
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
  for (size_t peer = 0; peer < incoming_.size(); ++peer) {
    const BlockLists blocks = lists.take_first_peer();
    if (!incoming_[peer].is_needed || !has_match(peer)) continue;
    unpack_parcel(memory_, *incoming_[peer].matched, blocks);
    incoming_[peer].is_needed = false;
    return true;
  }
  return false;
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

bool Exchange::has_news() {
  const auto is_done = [rows = board()](script::RowId row) { return rows.is_done(row); };
  const size_t parcels = std::ranges::count_if(script_->messages(), is_done);
  return std::exchange(parcels_seen_, parcels) != parcels;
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
