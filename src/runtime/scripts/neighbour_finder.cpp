#include "runtime/scripts/neighbour_finder.hpp"

#include "base/clock.hpp"
#include "runtime/domains.hpp"

namespace lc::runtime {

namespace {

// Of fewer ranks, too few would share a cache by chance. For more, the lines would take megabytes.
constexpr uint32_t kLeastTimedRanks = 12;
constexpr uint32_t kMostTimedRanks = 64;
// Each lies in another page, so that no prefetcher brings it.
constexpr uint32_t kLines = 3;
constexpr uint64_t kProbeBytes = 4 * kCacheLineBytes;
// A line comes in about 30 ns from a core of the same cache, and in 100 to 230 from another. The
// rest is for the clock.
constexpr Duration kLongestNearby = kLines * Duration(60) + Duration(40);

uint64_t row_bytes(uint32_t ranks) { return round_up(ranks * kProbeBytes, shm::kPageBytes); }

}  // namespace

std::atomic<Seq>* NeighbourFinder::probe(uint32_t writer, uint32_t line, uint32_t reader) const {
  const uint64_t row = writer * kLines + line;
  return reinterpret_cast<std::atomic<Seq>*>(
      &probes_[row * row_bytes(memory_.local_ranks()) + reader * kProbeBytes]);
}

bool NeighbourFinder::show_presence(Seq seq) {
  const uint32_t ranks = memory_.local_ranks();
  if (cache_of(own_index_) != kUnknownCache) return true;
  if (!caches_can_be_timed() || ranks < kLeastTimedRanks || ranks > kMostTimedRanks) return false;
  if (probes_.empty()) {
    const uint64_t bytes = row_bytes(ranks) * kLines * ranks;
    std::atomic<shm::Address>& area = memory_.header().probes;
    if (shm::Address none{}; area.load() == none)
      area.compare_exchange_strong(none, memory_.file().take(bytes));
    probes_ = memory_.at(area.load(), bytes);
  }
  for (uint32_t reader = 0; reader < ranks; ++reader) {
    for (uint32_t line = 0; line < kLines; ++line)
      probe(own_index_, line, reader)->store(seq, std::memory_order_relaxed);
  }
  return true;
}

script::Neighbours NeighbourFinder::find(Seq seq) const {
  script::Neighbours near;
  const uint32_t own = cache_of(own_index_);
  for (uint32_t index = 0; index < std::min<size_t>(memory_.local_ranks(), near.size()); ++index) {
    if (index != own_index_)
      near[index] = probes_.empty() ? cache_of(index) == own : is_near(index, seq);
  }
  return near;
}

// Each load's address depends on the value before, though its top bit is never set.
bool NeighbourFinder::is_near(uint32_t writer, Seq seq) const {
  constexpr int kTopBit = 63;
  constexpr uintptr_t kAcrossPage = shm::kPageBytes / 2 + kProbeBytes / 2;
  std::array<const std::atomic<Seq>*, kLines> lines{};
  for (uint32_t line = 0; line < kLines; ++line) {
    lines[line] = probe(writer, line, own_index_);
    // An unused line of the same page, so that the translation of its address is not timed.
    const uint64_t offset = reinterpret_cast<const std::byte*>(lines[line]) - probes_.data();
    reinterpret_cast<std::atomic<Seq>*>(&probes_[offset ^ kAcrossPage])->load();
  }
  const Time began = monotonic_now();
  uint64_t value = began.count();
  for (const std::atomic<Seq>* line : lines) value = line[value >> kTopBit].load();
  return monotonic_now() - began < kLongestNearby && value == seq;
}

}  // namespace lc::runtime
