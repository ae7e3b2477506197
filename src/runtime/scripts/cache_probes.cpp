#include "runtime/scripts/cache_probes.hpp"

#include <bit>

#include "base/clock.hpp"

namespace lc::runtime {

namespace {

constexpr uint32_t kProbesOfPair = 3;
// On AMD's Zen 3 to 5, about 30 within a cache and over 100 between two.
constexpr Duration kLongestNearRead = std::chrono::nanoseconds(60);

}  // namespace

// Its parts lie far enough apart that a prefetcher does not bring one with the other.
struct CacheProbes::Probe {
  alignas(256) std::atomic<Seq> written;
  alignas(256) std::atomic<Seq> unwritten;  // Reading it finds the page's translation.
};

CacheProbes::Probe& CacheProbes::probe(uint32_t writer, uint32_t reader, uint32_t number) const {
  const size_t ranks = memory_.local_ranks();
  const size_t pairs = std::bit_ceil(ranks * ranks);
  // Both steps permute the pairs, so that no reader's lines lie at a constant distance.
  const size_t pair = (writer * ranks + reader) * (421 + 178 * number) % pairs;
  return probes_[(pair ^ pair >> 3) * kProbesOfPair + number];
}

void CacheProbes::write(Seq seq) {
  const uint32_t ranks = memory_.local_ranks();
  if (probes_ == nullptr) {
    const uint64_t bytes = std::bit_ceil(ranks * ranks) * kProbesOfPair * sizeof(Probe);
    std::atomic<shm::Address>& area = memory_.header().probe_area;
    if (shm::Address none{}; area.load() == none)
      area.compare_exchange_strong(none, memory_.file().take(bytes));
    memory_.map_pages(area.load(), bytes);
    probes_ = reinterpret_cast<Probe*>(memory_.at(area.load(), bytes).data());
  }
  for (uint32_t reader = 0; reader < ranks; ++reader) {
    for (uint32_t number = 0; number < kProbesOfPair; ++number)
      probe(own_, reader, number).written.store(2 * seq, std::memory_order_relaxed);
  }
}

script::Neighbours CacheProbes::time(Seq seq) const {
  script::Neighbours near;
  for (uint32_t writer = 0; writer < memory_.local_ranks(); ++writer) {
    if (writer == own_) continue;
    std::array<const Probe*, kProbesOfPair> probes{};
    for (uint32_t number = 0; number < kProbesOfPair; ++number) {
      probes[number] = &probe(writer, own_, number);
      probes[number]->unwritten.load(std::memory_order_relaxed);
    }
    const Time before = monotonic_now();
    const Time start = monotonic_now();
    // Each address depends on the value before it, which is even, so the reads cannot overlap.
    Seq value = static_cast<Seq>(start < before);
    for (const Probe* each : probes)
      value = each[value % 2].written.load(std::memory_order_relaxed);
    const Duration reading = monotonic_now() - start - (start - before);
    near[writer] = value == 2 * seq && reading < kProbesOfPair * kLongestNearRead;
  }
  return near;
}

}  // namespace lc::runtime
