#include "shm/exchange.hpp"

#include "base/error.hpp"
#include "base/hash.hpp"
#include "shm/payload_writer.hpp"
#include "shm/rooms.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

using protocol::Complaint;
using script::Outcome;

namespace {

// A message's head has 32 bits for it.
constexpr uint64_t kMostRemoteParcelBytes = UINT32_MAX;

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

uint64_t Exchange::plan(Seq seq, BlockLists lists) {
  seq_ = seq;
  outgoing_.clear();
  incoming_.clear();
  remote_peers_.clear();
  remotes_.clear();
  longest_remote_bytes_ = 0;
  uint64_t bytes = 0;
  while (!lists.empty()) {
    const Rank peer = lists.first_peer();
    const BlockLists blocks = lists.take_first_peer();
    const uint64_t sent = blocks.outgoing_bytes();
    const bool is_needed =
        !blocks.lengths.empty() || std::ranges::any_of(blocks.receives, &lc_tagged_receive::bytes);
    outgoing_.push_back({peer, {.bytes = sent}});
    incoming_.push_back({Incoming::kLocal, is_needed});
    bytes += in_lines(sent);
    if (info_.is_local(peer)) continue;
    if (sent > kMostRemoteParcelBytes)
      throw Error(LC_ERR_ARGUMENT, "the blocks for one rank of another node must be under 4 GiB");
    const uint64_t room = std::min(blocks.most_incoming_bytes(), kMostRemoteParcelBytes);
    incoming_.back().remote = remotes_.size();
    remote_peers_.push_back(peer);
    remotes_.push_back({.room = {.bytes = room}});
    longest_remote_bytes_ = std::max({longest_remote_bytes_, sent, room});
    bytes += in_lines(room);
  }
  return Outbox::directory_bytes(outgoing_.size()) + bytes;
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
    ParcelPlace& parcel = outgoing_[peer].parcel;
    cut(parcel);
    const uint32_t remote = incoming_[peer].remote;
    // This very core seals and sends what leaves the node.
    const CachePath path = remote == Incoming::kLocal
                               ? path_to_other_cores(parcel.bytes, memory_.local_ranks())
                               : CachePath::kThroughCache;
    pack_parcel(memory_, lists.take_first_peer(), parcel.address, path);
    if (remote == Incoming::kLocal) continue;
    remotes_[remote].outgoing = parcel;
    cut(remotes_[remote].room);
  }
  Outbox::publish(memory_, info_.layout->local_index(info_.rank), seq_, block, outgoing_);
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
  return outbox ? std::optional(outbox->parcel_for(info_.rank)) : std::nullopt;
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

bool Exchange::needs_frames() const {
  constexpr uint64_t kWrittenAtOnceBytes = 64 * kKiB;
  return longest_remote_bytes_ >
         (has_rows_left() ? script::kShortParcelBytes : kWrittenAtOnceBytes);
}

// ---- The play ----

std::optional<Complaint> Exchange::finish() {
  for (size_t remote = 0; remote < remotes_.size(); ++remote) {
    if (auto found = compare(memory_, info_.rank, remotes_[remote].outgoing, remote_peers_[remote],
                             received(remote)))
      return found;
  }
  --memory_.slot(seq_).exchanges_unfinished;
  return std::nullopt;
}

std::optional<Outcome> Exchange::reduce(script::RowId id, const script::Row& /*row*/,
                                        std::span<const Outcome> /*addends*/) {
  const auto [address, bytes] = remotes_[id].outgoing;
  Outcome outcome{{static_cast<uint32_t>(bytes)}, place_of(address)};
  if (bytes <= script::kShortParcelBytes) return outcome;
  const sum::WorkTimer timer(sum::TimedWork::kSeal, bytes);
  outcome.content.digest = digest_of(memory_.body_key(), bytes_of(outcome));
  return outcome;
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
