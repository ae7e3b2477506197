#include "shm/halo_table.hpp"

#include <algorithm>
#include <cstring>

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
  Address parts;  // Zero if there are none.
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

const HaloTable::Item* find_item(std::span<const HaloTable::Item> items, Rank peer,
                                 uint32_t ordinal) {
  const auto key = [](const HaloTable::Item& item) { return std::pair(item.peer, item.ordinal); };
  const auto found = std::ranges::lower_bound(items, std::pair(peer, ordinal), {}, key);
  return found != items.end() && key(*found) == std::pair(peer, ordinal) ? &*found : nullptr;
}

// Keeps the first in order, so that everybody who looks names the same.
class FirstMismatch {
 public:
  void note(protocol::HaloBlock block, const HaloTable::Item* send,
            const HaloTable::Item* receive) {
    if (block_ && *block_ < block) return;
    const auto size = [](const HaloTable::Item* item) {
      return item ? std::optional(item->bytes) : std::nullopt;
    };
    block_ = block;
    sent_ = size(send);
    expected_ = size(receive);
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

// A place beside the other local ranks' blocks for the same node, if there is one.
std::optional<Address> place_in_bundle(CommMemory& memory, const CommInfo& info, Seq seq,
                                       const lc_tagged_send& send) {
  if (memory.local_ranks() == 1 || info.is_local(send.rank)) return std::nullopt;
  SharedHeader& header = memory.header();
  const std::optional<uint64_t> offset =
      header.halo_bundles.claim(seq, memory.reusable(memory.ledger().committed()),
                                info.layout->node_of(send.rank), send.bytes);
  if (!offset) return std::nullopt;
  if (Address none{}; header.halo_area.load() == none)
    header.halo_area.compare_exchange_strong(none,
                                             memory.file().take(engine::HaloBundles::kAreaBytes));
  return header.halo_area.load() + *offset;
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

uint64_t HaloTable::bytes_needed(std::span<const lc_tagged_send> sends, size_t receive_count) {
  uint64_t bytes = lists_bytes({sends.size(), receive_count});
  for (const lc_tagged_send& send : sends) bytes += round_up(send.bytes, kCacheLineBytes);
  return bytes;
}

uint64_t HaloTable::bytes_for_parts(const CommInfo& info, std::span<const lc_tagged_send> sends) {
  const bool any = std::ranges::any_of(sends, [&](auto& send) { return has_parts(info, send); });
  return any ? sends.size() * sizeof(HaloDigests::Parts) : 0;
}

void HaloTable::write(CommMemory& memory, const CommInfo& info, Seq seq, Address address,
                      Address parts, std::span<const lc_tagged_send> sends,
                      std::span<const lc_tagged_receive> receives) {
  const Counts counts{sends.size(), receives.size(), parts};
  std::memcpy(memory.at(address, sizeof counts).data(), &counts, sizeof counts);
  const HaloTable table(memory, address);
  fill(table.sends(), sends);
  fill(table.receives(), receives);

  Address next = address + lists_bytes(counts);
  for (size_t i = 0; i < sends.size(); ++i) {
    const uint64_t bytes = sends[i].bytes;
    const Address place = place_in_bundle(memory, info, seq, sends[i]).value_or(next);
    table.sends()[i].data.store(place, std::memory_order_relaxed);
    if (place != next) memory.map_pages(place, bytes, Nearby::kMorePayloads);
    copy_unless_failed(memory, place, sends[i]);
    if (has_parts(info, sends[i])) {
      table.parts()[i] = HaloDigests::parts_of(
          memory.body_key(), {static_cast<const std::byte*>(sends[i].data), bytes},
          place == next ? 0 : offset_in_bundle(memory, place));
    }
    if (place == next) next = next + round_up(bytes, kCacheLineBytes);
  }
}

HaloTable::HaloTable(CommMemory& memory, Address address) {
  Counts counts{};
  std::memcpy(&counts, memory.at(address, sizeof counts).data(), sizeof counts);
  auto* items =
      reinterpret_cast<Item*>(memory.at(address, lists_bytes(counts)).data() + sizeof counts);
  sends_ = {items, counts.sends};
  receives_ = {items + counts.sends, counts.receives};
  if (counts.parts == Address{}) return;
  std::byte* parts = memory.at(counts.parts, counts.sends * sizeof(HaloDigests::Parts)).data();
  parts_ = {reinterpret_cast<HaloDigests::Parts*>(parts), counts.sends};
}

std::optional<Address> find_halo_block(CommMemory& memory, const CommInfo& info, Seq seq,
                                       const HaloTable::Item& receive) {
  if (const Address matched = receive.data; matched != Address{}) return matched;
  if (!info.is_local(receive.peer)) return std::nullopt;
  for (uint32_t ticket = 0; ticket < memory.local_ranks(); ++ticket) {
    const Entry& entry = memory.entry(seq, ticket);
    if (entry.seq.load() != seq || info.local_ranks()[entry.local_index] != receive.peer) continue;
    if (entry.operation.call.kind != protocol::Kind::kHalo) break;
    const HaloTable::Item* send =
        find_item(HaloTable(memory, entry.input).sends(), info.rank, receive.ordinal);
    if (send && send->bytes == receive.bytes) return send->data.load();
  }
  return std::nullopt;
}

std::optional<protocol::Complaint> match_local_halo(CommMemory& memory, const CommInfo& info,
                                                    Seq seq) {
  std::array<uint16_t, CommMemory::kMaxLocalRanks> tickets;  // By local index.
  for (uint32_t ticket = 0; ticket < memory.local_ranks(); ++ticket) {
    const Entry& entry = memory.entry(seq, ticket);
    tickets[entry.local_index] = ticket;
    prefetch(memory.at(entry.input, 1).data(), HaloTable::kUsualListBytes);
  }
  const auto table_of = [&](Rank rank) {
    return HaloTable(memory, memory.entry(seq, tickets[info.layout->local_index(rank)]).input);
  };
  FirstMismatch mismatch;
  for (const Rank rank : info.local_ranks()) {
    const HaloTable table = table_of(rank);
    for (const HaloTable::Item& send : table.sends()) {
      if (info.is_local(send.peer) &&
          !find_item(table_of(send.peer).receives(), rank, send.ordinal))
        mismatch.note({rank, send.peer, send.ordinal}, &send, nullptr);
    }
    for (HaloTable::Item& receive : table.receives()) {
      if (!info.is_local(receive.peer)) continue;
      const HaloTable::Item* send =
          find_item(table_of(receive.peer).sends(), rank, receive.ordinal);
      if (send && send->bytes == receive.bytes) {
        receive.data.store(send->data, std::memory_order_release);
      } else {
        mismatch.note({receive.peer, rank, receive.ordinal}, send, &receive);
      }
    }
  }
  return mismatch.complaint();
}

}  // namespace lc::shm
