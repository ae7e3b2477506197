#pragma once

// Divides a fold among a node's *domains*: the sets of ranks that share a memory or a cache.
//
// Whoever has claimed a fold of many inputs only opens it here. In each domain one rank then sums
// that domain's inputs, which it reads nearby. The last to finish makes the fold itself, from those
// few sums. So one sum crosses between domains, and not every input, and a rank maps the pages of
// its own domain's inputs only.
//
// Nobody waits for a domain whose ranks are away: after a while any rank makes its sums.

#include <array>

#include "base/small_limits.hpp"
#include "protocol/schedule/fold_board.hpp"

namespace lc::engine {

inline constexpr uint32_t kMostDomains = 16;
// With fewer, writing and reading a domain's sum would add too much to reading its inputs.
inline constexpr uint32_t kLeastDomainRanks = kSmallLimits ? 2 : 16;

constexpr bool may_have_domains(uint32_t local_ranks) {
  return local_ranks >= 2 * kLeastDomainRanks;
}

// The domain of each local rank, from labels that are equal where the hardware is shared. One of
// very many ranks is cut up, or page tables would grow with the square of their number.
std::vector<uint32_t> number_domains(std::span<const uint64_t> labels);

// One operation's. May live in shared memory, is zero at first, and needs no reset.
class DomainBoard {
 public:
  static constexpr uint32_t kPlaces = protocol::FoldBoard::kMostAtOnce;
  static uint32_t place_of(const protocol::Fold& fold) { return fold.position % kPlaces; }

  // `domains` has a bit for each with an input in the fold. Returns false if its place is in use.
  bool open(const protocol::Fold& fold, uint32_t domains);

  std::optional<protocol::Fold> claim_own(uint32_t domain);
  std::optional<protocol::Fold> claim_any();
  // Of a domain whose own ranks have claimed nothing for so long since somebody first asked.
  std::optional<protocol::Fold> claim_neglected(Time now, Duration patience);
  // When that may next have something.
  Time neglected_at(Duration patience) const;

  // Ends a domain's sum. With no `bytes`, it was too long for its room, and the fold must read the
  // inputs after all. The caller must make the fold that this may return...
  std::optional<protocol::Fold> finish(const protocol::Fold& sum, uint32_t bytes);
  uint32_t bytes_of(const protocol::Fold& fold, uint32_t domain) const {
    return places_[place_of(fold)].bytes[domain];
  }
  // ...and then call this, before it publishes that.
  void close(const protocol::Fold& fold) { places_[place_of(fold)].in_use = false; }

 private:
  struct alignas(kCacheLineBytes) Queue {
    std::atomic<uint32_t> waiting;  // A bit for each place.
    std::atomic<uint32_t> next;     // Only speed depends on these two.
    std::atomic<Time> asked_at;     // Zero since its own ranks' last claim.
  };
  struct alignas(kCacheLineBytes) Place {
    std::atomic<bool> in_use;
    std::atomic<uint32_t> unfinished;
    protocol::Fold fold;
    std::array<uint32_t, kMostDomains> bytes;
  };
  static_assert(kPlaces == 32);

  std::optional<protocol::Fold> claim(uint32_t domain);

  std::array<Queue, kMostDomains> queues_;
  std::array<Place, kPlaces> places_;
};

}  // namespace lc::engine
