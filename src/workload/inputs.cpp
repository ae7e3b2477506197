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

double Inputs::draw(Rank rank, uint64_t slot) const {
  constexpr double kCancelledScale = 1e12;
  constexpr uint64_t kSparseOneIn = 50;
  const uint64_t key = mix(seed_, rank, slot);
  switch (kind_) {
    case DataKind::kForces:
      return normal(key);
    case DataKind::kWide:
      return log_uniform(key);
    case DataKind::kCancelling: {
      const double large = kCancelledScale * normal(mix(~seed_, rank / 2, slot));
      return (rank % 2 == 0 ? large : -large) + normal(key);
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

InputRing::InputRing(const Inputs& inputs, Rank rank) : slots_(kRingSlots) {
  for (uint32_t slot = 0; slot < kRingSlots; ++slot) slots_[slot] = inputs.draw(rank, slot);
}

void InputRing::write_vector(uint64_t step, std::span<double> vector) const {
  for (size_t done = 0; done < vector.size();) {
    const uint32_t slot = vector_slot(step, done);
    const size_t run = std::min<size_t>(kRingSlots - slot, vector.size() - done);
    std::copy_n(&slots_[slot], run, &vector[done]);
    done += run;
  }
}

}  // namespace lc::workload
