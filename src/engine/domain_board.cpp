#include "engine/domain_board.hpp"

#include <bit>
#include <map>

namespace lc::engine {

using protocol::Fold;

std::vector<uint32_t> number_domains(std::span<const uint64_t> labels) {
  constexpr uint32_t kMostUncutRanks = kSmallLimits ? 4 : 128;
  std::map<uint64_t, uint32_t> seen;
  std::map<std::pair<uint64_t, uint32_t>, uint32_t> numbers;
  std::vector<uint32_t> domains;
  for (const uint64_t label : labels) {
    const uint32_t ranks = std::ranges::count(labels, label);
    const uint32_t parts = ceil_div(ranks, kMostUncutRanks / 2);
    const uint32_t part = ranks > kMostUncutRanks ? seen[label]++ * parts / ranks : 0;
    domains.push_back(numbers.try_emplace({label, part}, numbers.size()).first->second);
  }
  const uint32_t merged = ceil_div(numbers.size(), kMostDomains);
  for (uint32_t& domain : domains) domain /= merged;
  return domains;
}

bool DomainBoard::open(const Fold& fold, uint32_t domains) {
  Place& place = places_[place_of(fold)];
  if (place.in_use.exchange(true)) return false;
  place.fold = fold;
  place.fold.divided = true;
  place.bytes = {};
  place.unfinished = std::popcount(domains);
  for (; domains != 0; domains &= domains - 1) {
    Queue& queue = queues_[std::countr_zero(domains)];
    if (fold.position == 0) queue.asked_at = Time();
    queue.waiting |= 1U << place_of(fold);
  }
  return true;
}

// The place is read only once the claim has succeeded, so a paused thread gets whichever fold is
// there by then.
std::optional<Fold> DomainBoard::claim(uint32_t domain) {
  Queue& queue = queues_[domain];
  while (const uint32_t waiting = queue.waiting.load()) {
    const uint32_t next = queue.next.load();
    const uint32_t place =
        (next + std::countr_zero(std::rotr(waiting, static_cast<int>(next)))) % kPlaces;
    const uint32_t bit = 1U << place;
    if ((queue.waiting.fetch_and(~bit) & bit) == 0) continue;
    queue.next.store(place + 1, std::memory_order_relaxed);
    Fold sum = places_[place].fold;
    sum.domain = domain;
    return sum;
  }
  return std::nullopt;
}

std::optional<Fold> DomainBoard::claim_own(uint32_t domain) {
  const std::optional<Fold> sum = claim(domain);
  if (sum) queues_[domain].asked_at.store(Time(), std::memory_order_relaxed);
  return sum;
}

std::optional<Fold> DomainBoard::claim_any() {
  for (uint32_t domain = 0; domain < kMostDomains; ++domain) {
    if (const std::optional<Fold> sum = claim(domain)) return sum;
  }
  return std::nullopt;
}

std::optional<Fold> DomainBoard::claim_neglected(Time now, Duration patience) {
  for (uint32_t domain = 0; domain < kMostDomains; ++domain) {
    Queue& queue = queues_[domain];
    if (queue.waiting.load() == 0) continue;
    Time since = queue.asked_at.load();
    if (since == Time()) queue.asked_at = since = now;
    if (now < since + patience) continue;
    if (const std::optional<Fold> sum = claim(domain)) return sum;
  }
  return std::nullopt;
}

Time DomainBoard::neglected_at(Duration patience) const {
  Time due = kNever;
  for (const Queue& queue : queues_) {
    if (queue.waiting.load() != 0) due = std::min(due, queue.asked_at.load() + patience);
  }
  return due;
}

std::optional<Fold> DomainBoard::finish(const Fold& sum, uint32_t bytes) {
  Place& place = places_[place_of(sum)];
  place.bytes[sum.domain] = bytes;
  return --place.unfinished == 0 ? std::optional(place.fold) : std::nullopt;
}

}  // namespace lc::engine
