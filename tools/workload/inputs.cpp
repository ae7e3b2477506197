#include "workload/inputs.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "base/hash.hpp"

namespace lc::workload {
namespace {

// In (0, 1).
double uniform(uint64_t bits) { return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52; }

// The C library's log and exp differ in the last bit between versions and processors, and a rank
// must be able to work out what any other holds. These series are good to about 1e-8.
double portable_log(double x) {
  int exponent = 0;
  const double fraction = std::frexp(x, &exponent);
  const double t = (fraction - 1) / (fraction + 1);
  double series = 0;
  for (int odd = 15; odd > 0; odd -= 2) series = series * t * t + 1.0 / odd;
  return 2 * t * series + exponent * std::numbers::ln2;
}

double portable_exp2(double x) {
  const double whole = std::floor(x);
  const double t = (x - whole) * std::numbers::ln2;
  double series = 1;
  for (int n = 9; n > 0; --n) series = 1 + series * t * (1.0 / n);
  return std::ldexp(series, static_cast<int>(whole));
}

// Marsaglia's polar method.
double normal(uint64_t key) {
  for (;; key = mix(key)) {
    const double x = 2 * uniform(key) - 1;
    const double y = 2 * uniform(mix(~key)) - 1;
    const double square = x * x + y * y;
    if (square < 1) return x * std::sqrt(-2 * portable_log(square) / square);
  }
}

double log_uniform(uint64_t key) {
  constexpr double kOctavesEachWay = 12 * std::numbers::ln10 / std::numbers::ln2;
  const double magnitude = portable_exp2((2 * uniform(key) - 1) * kOctavesEachWay);
  return key % 2 == 0 ? magnitude : -magnitude;
}

}  // namespace

Inputs::Inputs(const Workload& workload) : Inputs(workload.data, workload.seed) {
  if (kind_ == DataKind::kOwned)
    ownership_.emplace(workload.ranks, std::max<uint64_t>(workload.vector_count(), 1));
}

double Inputs::value(Rank rank, uint64_t element, uint32_t slot) const {
  if (!ownership_) return draw(rank, slot);
  const std::optional<uint32_t> role = ownership_->role_of(rank, ownership_->owner_of(element));
  return role ? draw(*role, slot) : 0;
}

double Inputs::draw(uint32_t ring, uint64_t slot) const {
  constexpr double kCancelledScale = 1e12;
  constexpr uint64_t kSparseOneIn = 50;
  const uint64_t key = mix(seed_, ring, slot);
  switch (kind_) {
    case DataKind::kForces:
    case DataKind::kOwned:
      return normal(key);
    case DataKind::kWide:
      return log_uniform(key);
    case DataKind::kCancelling: {
      const double large = kCancelledScale * normal(mix(~seed_, ring / 2, slot));
      return (ring % 2 == 0 ? large : -large) + normal(key);
    }
    case DataKind::kSparse:
      return key % kSparseOneIn == 0 ? normal(mix(key)) : 0;
  }
  return 0;
}

void Inputs::write_halo(Rank rank, uint64_t step, size_t direction,
                        std::span<std::byte> block) const {
  const uint64_t stride = mix(seed_, rank, step, direction) | 1;
  uint64_t word = mix(stride);
  size_t at = 0;
  for (; at + sizeof word <= block.size(); at += sizeof word, word += stride) {
    std::memcpy(&block[at], &word, sizeof word);
  }
  if (at < block.size()) std::memcpy(&block[at], &word, block.size() - at);
}

InputRing::InputRing(const Inputs& inputs, Rank rank) {
  const auto add_run = [&](Ownership::Block elements, uint32_t ring) {
    if (elements.first == elements.end) return;
    Run& run = runs_.emplace_back(Run{elements, std::vector<double>(kRingSlots)});
    for (uint32_t slot = 0; slot < kRingSlots; ++slot) run.slots[slot] = inputs.draw(ring, slot);
  };
  const std::optional<Ownership>& ownership = inputs.ownership();
  if (!ownership) add_run({0, UINT64_MAX}, rank);
  for (uint32_t role = 0; ownership && role < ownership->roles(); ++role)
    add_run(ownership->block_of(ownership->owner_for(rank, role)), role);
  std::ranges::sort(runs_, {}, [](const Run& run) { return run.elements.first; });
}

double InputRing::scalar(uint64_t step) const {
  return !runs_.empty() && runs_[0].elements.first == 0 ? runs_[0].slots[scalar_slot(step)] : 0;
}

void InputRing::write_vector(uint64_t step, std::span<double> vector) const {
  size_t done = 0;
  const auto clear_until = [&](size_t end) {
    std::ranges::fill(vector.subspan(done, end - done), 0);
    done = end;
  };
  for (const Run& run : runs_) {
    clear_until(std::min<uint64_t>(run.elements.first, vector.size()));
    for (const size_t end = std::min<uint64_t>(run.elements.end, vector.size()); done < end;) {
      const uint32_t slot = vector_slot(step, done);
      const size_t count = std::min<size_t>(kRingSlots - slot, end - done);
      std::copy_n(&run.slots[slot], count, &vector[done]);
      done += count;
    }
  }
  clear_until(vector.size());
}

}  // namespace lc::workload
