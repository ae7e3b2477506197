#include "shm/halo_digests.hpp"

#include <algorithm>
#include <utility>

#include "base/cache.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {
namespace {

void add_rest_of(ByteView bytes, Digester& digester) {
  const ByteView rest = bytes.subspan(digester.bytes());
  if (rest.empty()) return;
  const sum::WorkTimer timer(sum::TimedWork::kSeal, rest.size());
  digester.add(rest);
}

}  // namespace

HaloDigests::Parts HaloDigests::parts_of(const DigestKey& key, ByteView block,
                                         uint64_t offset_in_bundle) {
  const sum::WorkTimer timer(sum::TimedWork::kSeal, block.size());
  const DigestPart at_start = Digester::part_of(key, block, 0);
  if (at_start.fits(offset_in_bundle)) return {at_start, at_start};
  return {at_start, Digester::part_of(key, block, offset_in_bundle)};
}

void HaloDigests::add(Block block) {
  prefetch(block.parts, sizeof(Parts));
  blocks_.push_back(block);
  sorted_ = false;
}

void HaloDigests::forget(Seq seq) {
  std::erase_if(blocks_, [&](const Block& block) { return block.seq == seq; });
}

std::span<const HaloDigests::Block> HaloDigests::blocks_in(Seq seq, uint64_t place,
                                                           uint64_t bytes) {
  const auto order = [](const Block& block) { return std::pair(block.seq, block.place); };
  if (!std::exchange(sorted_, true)) std::ranges::sort(blocks_, {}, order);
  return {std::ranges::lower_bound(blocks_, std::pair(seq, place), {}, order),
          std::ranges::lower_bound(blocks_, std::pair(seq, place + bytes), {}, order)};
}

std::optional<Checksum> HaloDigests::join(const DigestKey& key, Seq seq, uint64_t place,
                                          ByteView message) {
  const std::span<const Block> blocks = blocks_in(seq, place, message.size());
  if (blocks.empty()) return std::nullopt;
  Digester digester(key);
  for (const Block& block : blocks) {
    const uint64_t offset = block.place - place;
    const DigestPart& part =
        block.parts->front().fits(offset) ? block.parts->front() : block.parts->back();
    if (!part.fits(offset)) continue;
    add_rest_of(message.first(round_up(offset, kDigestUnitBytes)), digester);
    digester.join(part);
  }
  add_rest_of(message, digester);
  return digester.finish();
}

}  // namespace lc::shm
