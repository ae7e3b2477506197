#include "support/hostile_values.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <random>

namespace lc::test {
namespace {

// Draws the terms of one element at a time, all of one hostility and from one band of exponents.
template <typename T>
class TermSource {
 public:
  TermSource(Hostility hostility, std::mt19937_64& random)
      : hostility_(hostility), random_(random) {
    const int breadth = std::min(between(0, 1 << between(0, 11)), kHighest - kLowest);
    low_ = std::clamp(between(kLowest - 40, kHighest - breadth + 40), kLowest, kHighest - breadth);
    high_ = low_ + breadth;
  }

  std::vector<T> draw(size_t ranks) {
    std::vector<T> terms;
    if (hostility_ == Hostility::kTies) terms = tie();
    if (hostility_ == Hostility::kCancelling) terms = {number(low_, low_)};
    const bool rest_cancels = !terms.empty();
    while (terms.size() < ranks) {
      terms.push_back(term());
      if (!rest_cancels) continue;
      if (terms.size() == ranks) terms.back() = 0;
      terms.push_back(-terms.back());
    }
    terms.resize(ranks);
    std::ranges::shuffle(terms, random_);
    return terms;
  }

 private:
  using Limits = std::numeric_limits<T>;
  using Bits = std::conditional_t<sizeof(T) == 8, uint64_t, uint32_t>;
  static constexpr int kLowest = Limits::min_exponent - Limits::digits;
  static constexpr int kHighest = Limits::max_exponent - 1;

  int between(int low, int high) { return std::uniform_int_distribution(low, high)(random_); }
  bool one_in(int n) { return between(1, n) == 1; }
  T either_sign(T value) { return one_in(2) ? value : -value; }

  // Runs of ones and of zeros are what make carries travel.
  T number(int low, int high) {
    const uint64_t all_or_none = one_in(2) ? 0 : ~uint64_t{0};
    const uint64_t fraction = (one_in(4) ? all_or_none : random_()) >> (65 - Limits::digits);
    return either_sign(std::ldexp(1 + fraction * Limits::epsilon(), between(low, high)));
  }

  T special() {
    const Bits payload = static_cast<Bits>(random_()) >> 12 | 1;
    const T any_nan = std::bit_cast<T>(std::bit_cast<Bits>(Limits::infinity()) | payload);
    const std::array choices{Limits::infinity(), Limits::infinity(),   Limits::quiet_NaN(), any_nan,
                             Limits::max(),      Limits::denorm_min(), Limits::min(),       T{0}};
    return either_sign(choices[between(0, choices.size() - 1)]);
  }

  std::vector<T> tie() {
    const int exponent = between(low_, high_);
    const int half_ulp = exponent - Limits::digits;
    const int below = between(1, 2 + high_ - low_);
    const T nudge = one_in(3) ? 0 : std::ldexp(T{1}, half_ulp - below);
    return {number(exponent, exponent), either_sign(std::ldexp(T{1}, half_ulp)),
            either_sign(nudge)};
  }

  T term() {
    switch (hostility_) {
      case Hostility::kAnyBits:
        return std::bit_cast<T>(static_cast<Bits>(random_()));
      case Hostility::kSpecials:
        return one_in(8) ? special() : number(-3, 3);
      case Hostility::kZeros:
        return one_in(12) ? either_sign(one_in(2) ? T{0} : T{1}) : -T{0};
      case Hostility::kSubnormal:
        return number(kLowest, Limits::min_exponent + 1);
      case Hostility::kOverflow:
        return number(one_in(4) ? kHighest - Limits::digits - 1 : kHighest - 1, kHighest);
      default:
        return number(low_, high_);
    }
  }

  Hostility hostility_;
  std::mt19937_64& random_;
  int low_;
  int high_;
};

}  // namespace

template <typename T>
Inputs<T> hostile_inputs(Hostility hostility, size_t ranks, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Inputs<T> inputs(ranks, std::vector<T>(count));
  const bool patchwork = hostility == Hostility::kPatchwork;
  for (size_t i = 0; i < count;) {
    const size_t end = patchwork ? std::min(count, i + 1 + random() % 400) : count;
    TermSource<T> source(patchwork ? kHostilities[random() % (kHostilities.size() - 1)] : hostility,
                         random);
    for (; i < end; ++i) {
      const std::vector<T> terms = source.draw(ranks);
      for (size_t rank = 0; rank < ranks; ++rank) inputs[rank][i] = terms[rank];
    }
  }
  return inputs;
}

template Inputs<double> hostile_inputs(Hostility, size_t, size_t, uint64_t);
template Inputs<float> hostile_inputs(Hostility, size_t, size_t, uint64_t);

}  // namespace lc::test
