#include "shm/outbox.hpp"

#include <cstring>
#include <numeric>

#include "base/error.hpp"
#include "protocol/schedule/halo_exchange.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

using script::ListedBlock;
using script::offset_of_listed;
using script::padded_bytes;

namespace {

template <typename Block>
std::span<const Block> take_blocks_of(Rank peer, std::span<const Block>& blocks) {
  size_t count = 0;
  while (count < blocks.size() && std::cmp_equal(blocks[count].rank, peer)) ++count;
  return std::exchange(blocks, blocks.subspan(count)).first(count);
}

template <typename Block>
uint64_t bytes_in(std::span<const Block> blocks) {
  uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += padded_bytes(block.bytes);
  return bytes;
}

// Returns the end of the list.
template <typename Block, typename MayBeShorter>
std::byte* write_list(std::byte* to, std::span<const Block> blocks, MayBeShorter may_be_shorter) {
  uint32_t earlier = 0;
  for (size_t i = 0; i < blocks.size(); ++i, to += sizeof(ListedBlock)) {
    earlier = i > 0 && blocks[i - 1].tag == blocks[i].tag ? earlier + 1 : 0;
    const ListedBlock listed{protocol::halo_ordinal(blocks[i].tag, earlier), may_be_shorter(i),
                             blocks[i].bytes};
    std::memcpy(to, &listed, sizeof listed);
  }
  return to;
}

template <typename Value>
Value read_value(CommMemory& memory, Address address) {
  Value value;
  memory.read(address, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

RankState::Halo& notice_of(CommMemory& memory, uint32_t local_index, Seq seq) {
  return memory.rank_state(local_index).halos[seq % protocol::kWindow];
}

}  // namespace

// ---- Lists ----

Rank BlockLists::first_peer() const {
  return std::min<Rank>(sends.empty() ? UINT32_MAX : sends.front().rank,
                        receives.empty() ? UINT32_MAX : receives.front().rank);
}

BlockLists BlockLists::take_first_peer() {
  const Rank peer = first_peer();
  BlockLists taken{take_blocks_of(peer, sends), take_blocks_of(peer, receives)};
  if (!lengths.empty()) {
    const size_t count = taken.receives.size();
    taken.lengths = std::exchange(lengths, lengths.subspan(count)).first(count);
  }
  return taken;
}

uint64_t BlockLists::outgoing_bytes() const {
  return offset_of_listed(sends.size() + receives.size()) + bytes_in(sends);
}

uint64_t BlockLists::most_incoming_bytes() const {
  return offset_of_listed(sends.size() + receives.size()) + bytes_in(receives);
}

// ---- The directory ----

void Outbox::publish(CommMemory& memory, uint32_t local_index, Seq seq, const protocol::Call& call,
                     Address directory, std::span<const Item> items) {
  const Top top{call, items.size()};
  std::byte* to = memory.at(directory, directory_bytes(top.size)).data();
  std::memcpy(to, &top, sizeof top);
  copy_bytes(std::as_bytes(items), to + sizeof top);
  RankState::Halo& notice = notice_of(memory, local_index, seq);
  notice.outbox = directory;
  notice.seq = seq;
}

std::optional<Outbox> Outbox::of(CommMemory& memory, uint32_t local_index, Seq seq) {
  const RankState::Halo& notice = notice_of(memory, local_index, seq);
  return notice.seq == seq ? std::optional(Outbox(memory, notice.outbox)) : std::nullopt;
}

Outbox::Outbox(CommMemory& memory, Address directory)
    : memory_(&memory), directory_(directory), top_(read_value<Top>(memory, directory)) {}

Outbox::Item Outbox::item(size_t index) const {
  return read_value<Item>(*memory_, directory_ + sizeof top_ + index * sizeof(Item));
}

ParcelPlace Outbox::parcel_for(Rank peer) const {
  for (size_t low = 0, end = size(); low < end;) {
    const size_t middle = std::midpoint(low, end);
    const Item found = item(middle);
    if (found.peer == peer) return found.parcel;
    found.peer < peer ? low = middle + 1 : end = middle;
  }
  return {};
}

// ---- Parcels ----

void pack_parcel(CommMemory& memory, const BlockLists& of_peer, Address place, CachePath path) {
  constexpr uint64_t kPartBytes = 4 * kMiB;
  std::byte* to = memory.at(place, of_peer.outgoing_bytes()).data();
  const script::ParcelCounts counts{static_cast<uint32_t>(of_peer.sends.size()),
                                    static_cast<uint32_t>(of_peer.receives.size())};
  std::memcpy(to, &counts, sizeof counts);
  to = write_list(to + sizeof counts, of_peer.sends, [](size_t) { return false; });
  to = write_list(to, of_peer.receives, [&](size_t i) { return of_peer.length_of(i) != nullptr; });
  for (const lc_tagged_send& send : of_peer.sends) {
    const sum::WorkTimer timer(sum::TimedWork::kHaloCopy, send.bytes);
    const ByteView block(static_cast<const std::byte*>(send.data), send.bytes);
    for (uint64_t done = 0; done < block.size(); done += kPartBytes) {
      if (memory.ledger().frozen()) throw Error(LC_ERR_FAILED, "the communicator has failed");
      copy_lines(to + done, block.subspan(done, std::min(kPartBytes, block.size() - done)), path);
    }
    to = std::fill_n(to + block.size(), padded_bytes(block.size()) - block.size(), std::byte{0});
  }
}

script::Parcel view_parcel(CommMemory& memory, ParcelPlace place) {
  if (place.bytes == 0) return {};
  if (const auto parcel = script::Parcel::read(memory.at(place.address, place.bytes)))
    return *parcel;
  throw Error(LC_ERR_FAILED, "a malformed parcel was received");
}

void unpack_parcel(CommMemory& memory, Address place, const BlockLists& of_peer) {
  Address from = place + offset_of_listed(of_peer.sends.size() + of_peer.receives.size());
  for (size_t i = 0; i < of_peer.receives.size(); ++i) {
    const lc_tagged_receive& receive = of_peer.receives[i];
    uint64_t bytes = receive.bytes;
    if (uint64_t* length = of_peer.length_of(i)) {
      *length = bytes = read_value<ListedBlock>(memory, place + offset_of_listed(i)).bytes;
      LC_CHECK(bytes <= receive.bytes);
    }
    if (bytes == 0) continue;
    const sum::WorkTimer timer(sum::TimedWork::kHaloCopy, bytes);
    memory.read(from, {static_cast<std::byte*>(receive.data), bytes});
    from = from + padded_bytes(bytes);
  }
}

}  // namespace lc::shm
