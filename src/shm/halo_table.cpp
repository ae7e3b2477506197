#include "shm/halo_table.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/cache.hpp"
#include "base/error.hpp"
#include "protocol/schedule/halo_exchange.hpp"
#include "shm/payload_writer.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

namespace {

struct Counts {
  uint64_t sends;
  uint64_t receives;
};

uint64_t lists_bytes(Counts counts) {
  return round_up(sizeof counts + (counts.sends + counts.receives) * sizeof(HaloTable::Item),
                  kCacheLineBytes);
}

bool has_parts(const CommInfo& info, const lc_tagged_send& send) {
  return HaloDigests::has_parts(send.bytes) && !info.is_local(send.rank);
}

template <typename Spec>
void fill(std::span<HaloTable::Item> items, std::span<const Spec> specs) {
  uint32_t earlier_with_tag = 0;
  for (size_t i = 0; i < specs.size(); ++i) {
    const Rank peer = specs[i].rank;
    const bool repeats =
        i > 0 && specs[i - 1].rank == specs[i].rank && specs[i - 1].tag == specs[i].tag;
    earlier_with_tag = repeats ? earlier_with_tag + 1 : 0;
    const uint32_t ordinal = protocol::halo_ordinal(specs[i].tag, earlier_with_tag);
    new (&items[i]) HaloTable::Item{peer, ordinal, specs[i].bytes, Address{}};
  }
}

// An item, as it is copied out of a table that no longer changes.
struct Listed {
  Rank peer;
  uint32_t ordinal;
  uint64_t bytes;
  Address data;
};
static_assert(sizeof(Listed) == sizeof(HaloTable::Item));

enum class List : uint8_t { kSends, kReceives };

// The address of a block to receive is left out, since it may yet be written.
std::optional<Listed> look_up(CommMemory& memory, Address table, List list, Rank peer,
                              uint32_t ordinal) {
  Counts counts{};
  memory.read(table, std::as_writable_bytes(std::span(&counts, 1)));
  const bool sends = list == List::kSends;
  Listed item{};
  const auto key_at = [&](uint32_t index) {
    memory.read(table + sizeof counts + index * sizeof item,
                std::as_writable_bytes(std::span(&item, 1))
                    .first(sends ? sizeof item : offsetof(Listed, data)));
    return std::pair(item.peer, item.ordinal);
  };
  uint32_t low = sends ? 0 : counts.sends;
  for (uint32_t end = counts.sends + (sends ? 0 : counts.receives); low < end;) {
    const uint32_t middle = std::midpoint(low, end);
    const auto order = key_at(middle) <=> std::pair(peer, ordinal);
    if (std::is_eq(order)) return item;
    std::is_lt(order) ? low = middle + 1 : end = middle;
  }
  return std::nullopt;
}

RankState::Halo& halo_of(CommMemory& memory, const CommInfo& info, Seq seq, Rank rank) {
  return memory.rank_state(info.layout->local_index(rank)).halos[seq % protocol::kWindow];
}

// Keeps the first in order, so that everybody who looks names the same.
class FirstMismatch {
 public:
  void note(protocol::HaloBlock block, std::optional<uint64_t> sent,
            std::optional<uint64_t> expected) {
    if (sent == expected || (block_ && *block_ < block)) return;
    block_ = block;
    sent_ = sent;
    expected_ = expected;
  }

  std::optional<protocol::Complaint> complaint() const {
    if (!block_) return std::nullopt;
    return protocol::halo_mismatch(*block_, sent_, expected_);
  }

 private:
  std::optional<protocol::HaloBlock> block_;
  std::optional<uint64_t> sent_;
  std::optional<uint64_t> expected_;
};

Address halo_area(CommMemory& memory) {
  std::atomic<Address>& area = memory.header().halo_area;
  if (Address none{}; area.load() == none) {
    area.compare_exchange_strong(none, memory.file().take(engine::team_count(memory.local_ranks()) *
                                                          engine::HaloBundles::kAreaBytes));
  }
  return area.load();
}

// Gives blocks a place beside the team's others for the same node, where there is one. All are
// claimed before any is copied, so that the bundles' cache line comes only once.
void place_in_bundles(CommMemory& memory, const CommInfo& info, Seq seq,
                      std::span<HaloTable::Item> sends) {
  if (memory.local_ranks() == 1 || info.single_node()) return;
  const uint32_t self = info.layout->local_index(info.rank);
  engine::HaloBundles& bundles = memory.team_of(self).halo_bundles;
  const Seq over = memory.reusable(memory.ledger().committed());
  const uint64_t start = engine::team_of(self) * engine::HaloBundles::kAreaBytes;
  for (HaloTable::Item& send : sends) {
    if (info.is_local(send.peer)) continue;
    if (const auto offset = bundles.claim(seq, over, info.layout->node_of(send.peer), send.bytes))
      send.data.store(halo_area(memory) + start + *offset, std::memory_order_relaxed);
  }
}

uint64_t local_balance(const CommInfo& info, const HaloTable& table) {
  uint64_t balance = 0;
  for (const HaloTable::Item& send : table.sends()) {
    if (info.is_local(send.peer))
      balance += protocol::hash_of({info.rank, send.peer, send.ordinal}, send.bytes);
  }
  for (const HaloTable::Item& receive : table.receives()) {
    if (info.is_local(receive.peer))
      balance -= protocol::hash_of({receive.peer, info.rank, receive.ordinal}, receive.bytes);
  }
  return balance;
}

uint64_t offset_in_bundle(CommMemory& memory, Address place) {
  return (place.offset - memory.header().halo_area.load().offset) % protocol::kHaloBundleBytes;
}

// Fresh shared pages take about a second a gigabyte, and a failure must not wait for that. Nobody
// reads a table that is left unfinished, since its entry is published only afterwards.
void copy_unless_failed(CommMemory& memory, Address place, const lc_tagged_send& send) {
  constexpr uint64_t kPartBytes = 4 * kMiB;
  if (send.bytes == 0) return;
  std::byte* to = memory.at(place, send.bytes).data();
  const CachePath cache_path = path_to_other_cores(send.bytes, memory.local_ranks());
  const auto* from = static_cast<const std::byte*>(send.data);
  const sum::WorkTimer timer(sum::TimedWork::kHaloCopy, send.bytes);
  for (uint64_t done = 0; done < send.bytes; done += kPartBytes) {
    if (memory.ledger().frozen()) throw Error(LC_ERR_FAILED, "the communicator has failed");
    copy_lines(to + done, {from + done, std::min(kPartBytes, send.bytes - done)}, cache_path);
  }
}

}  // namespace

uint64_t HaloTable::bytes_needed(size_t send_count, size_t receive_count) {
  return lists_bytes({send_count, receive_count}) + send_count * sizeof(HaloDigests::Parts);
}

uint64_t HaloTable::bytes_for_blocks(std::span<const lc_tagged_send> sends) {
  uint64_t bytes = 0;
  for (const lc_tagged_send& send : sends) bytes += round_up(send.bytes, kCacheLineBytes);
  return bytes;
}

uint64_t HaloTable::write(CommMemory& memory, const CommInfo& info, Seq seq, Address address,
                          Address blocks, std::span<const lc_tagged_send> sends,
                          std::span<const lc_tagged_receive> receives) {
  const Counts counts{sends.size(), receives.size()};
  const std::span room = memory.at(address, bytes_needed(sends.size(), receives.size()));
  prefetch_for_writing(room.data(), std::min(room.size(), kUsualBytes));
  RankState::Halo& published = halo_of(memory, info, seq, info.rank);
  prefetch_for_writing(&published, 1);
  std::memcpy(room.data(), &counts, sizeof counts);
  const HaloTable table(memory, address);
  fill(table.sends(), sends);
  fill(table.receives(), receives);
  place_in_bundles(memory, info, seq, table.sends());
  const uint64_t balance = local_balance(info, table);

  for (size_t i = 0; i < sends.size(); ++i) {
    const uint64_t bytes = sends[i].bytes;
    Address place = table.sends()[i].data.load(std::memory_order_relaxed);
    const bool bundled = place != Address{};
    if (bundled) {
      memory.map_pages(place, bytes, Nearby::kMorePayloads);
    } else {
      place = std::exchange(blocks, blocks + round_up(bytes, kCacheLineBytes));
      table.sends()[i].data.store(place, std::memory_order_relaxed);
    }
    copy_unless_failed(memory, place, sends[i]);
    if (has_parts(info, sends[i])) {
      table.parts()[i] = HaloDigests::parts_of(
          memory.body_key(), {static_cast<const std::byte*>(sends[i].data), bytes},
          bundled ? offset_in_bundle(memory, place) : 0);
    }
  }
  published.table = address;
  published.seq.store(seq, std::memory_order_release);
  return balance;
}

HaloTable::HaloTable(CommMemory& memory, Address address) {
  Counts counts{};
  std::memcpy(&counts, memory.at(address, sizeof counts).data(), sizeof counts);
  std::byte* start = memory.at(address, bytes_needed(counts.sends, counts.receives)).data();
  auto* items = reinterpret_cast<Item*>(start + sizeof counts);
  sends_ = {items, counts.sends};
  receives_ = {items + counts.sends, counts.receives};
  parts_ = {reinterpret_cast<HaloDigests::Parts*>(start + lists_bytes(counts)), counts.sends};
}

std::optional<Address> find_halo_block(CommMemory& memory, const CommInfo& info, Seq seq,
                                       const HaloTable::Item& receive) {
  if (const Address matched = receive.data; matched != Address{}) return matched;
  if (!info.is_local(receive.peer)) return std::nullopt;
  const RankState::Halo& sender = halo_of(memory, info, seq, receive.peer);
  if (sender.seq.load() != seq) return std::nullopt;
  const auto send = look_up(memory, sender.table, List::kSends, info.rank, receive.ordinal);
  return send && send->bytes == receive.bytes ? std::optional(send->data) : std::nullopt;
}

std::optional<protocol::Complaint> match_local_halo(CommMemory& memory, const CommInfo& info,
                                                    Seq seq) {
  uint64_t total = 0;
  for (uint32_t ticket = 0; ticket < memory.local_ranks(); ++ticket) {
    uint64_t balance = 0;
    std::memcpy(&balance, memory.entry(seq, ticket).small_input.data(), sizeof balance);
    total += balance;
  }
  if (total == 0) return std::nullopt;

  FirstMismatch mismatch;
  for (const Rank rank : info.local_ranks()) {
    const auto bytes_at_peer = [&](const HaloTable::Item& item, List list) {
      const Address table = halo_of(memory, info, seq, item.peer).table;
      const auto other = look_up(memory, table, list, rank, item.ordinal);
      return other ? std::optional(other->bytes) : std::nullopt;
    };
    const HaloTable table(memory, halo_of(memory, info, seq, rank).table);
    for (const HaloTable::Item& send : table.sends()) {
      if (!info.is_local(send.peer)) continue;
      mismatch.note({rank, send.peer, send.ordinal}, send.bytes,
                    bytes_at_peer(send, List::kReceives));
    }
    for (const HaloTable::Item& receive : table.receives()) {
      if (!info.is_local(receive.peer)) continue;
      mismatch.note({receive.peer, rank, receive.ordinal}, bytes_at_peer(receive, List::kSends),
                    receive.bytes);
    }
  }
  return mismatch.complaint();
}

}  // namespace lc::shm
