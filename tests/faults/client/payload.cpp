#include "faults/client/payload.hpp"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/hash.hpp"

namespace lc::faults {
namespace {

constexpr size_t kPeriod = 251;
constexpr size_t kHalvesPeriodWords = 3;
constexpr uint64_t kWordStep = 0x9e3779b97f4a7c15;

// Either sign, 26 significant bits, times a power of two below 2^binades.
double draw(uint64_t random, unsigned binades) {
  constexpr uint64_t kLeadingBit = 1 << 25;
  const double size = std::ldexp(kLeadingBit + random % kLeadingBit, (random >> 32) % binades);
  return (random & kLeadingBit) != 0 ? -size : size;
}

uint32_t crc(uint32_t so_far, const void* data, size_t bytes) {
  return crc32_z(so_far, static_cast<const Bytef*>(data), bytes);
}

template <typename T>
uint32_t digest_periodic(uint32_t so_far, std::span<const T> values, size_t period_length) {
  const auto period = values.first(std::min(period_length, values.size()));
  const auto rest = values.subspan(period.size());
  const bool irregular = std::memcmp(rest.data(), values.data(), rest.size_bytes()) != 0;
  return digest_word(crc(so_far, period.data(), period.size_bytes()), irregular);
}

}  // namespace

Payload::Payload(const Options& options, const std::string& communicator, uint64_t ranks)
    : options_(options),
      tag_(crc(options.seed, communicator.data(), communicator.size())),
      ranks_(ranks) {}

uint64_t Payload::salt(uint32_t call) const { return mix(tag_ << 32 | call); }

void Payload::write_terms(uint32_t call, int rank, std::span<double> terms) const {
  const double weight = options_.owned ? 1 : draw(mix(salt(0) + rank), options_.weight_binades);
  size_t filled = std::min(kPeriod, terms.size());
  for (size_t i = 0; i < filled; ++i)
    terms[i] = weight * draw(mix(salt(call) + i), options_.binades);
  for (; filled < terms.size(); filled *= 2) {
    std::copy_n(terms.begin(), std::min(filled, terms.size() - filled), terms.begin() + filled);
  }
  if (options_.owned) {
    const uint64_t stretch = (rank + call) % ranks_;
    std::ranges::fill(terms.first(stretch * terms.size() / ranks_), 0);
    std::ranges::fill(terms.subspan((stretch + 1) * terms.size() / ranks_), 0);
  }
  if (options_.hard_sums != 0 && !terms.empty()) write_hard_sums(call, rank, terms);
}

void Payload::write_hard_sums(uint32_t call, int rank, std::span<double> terms) const {
  constexpr int kFarBinades = 150;
  const double factor = draw(mix(salt(call)), options_.binades);
  const double sum = std::nextafter(factor, 2 * factor);
  for (size_t i = 0; i < terms.size(); i += kPeriod) terms[i] = rank == 0 ? sum : 0;
  const double huge = std::ldexp(factor, options_.weight_binades + kFarBinades);
  const std::array cancelling{huge, sum, -huge};
  const std::array tied{factor, (sum - factor) / 2, std::ldexp(factor, -kFarBinades)};
  for (uint32_t turn = 0; ranks_ >= 3 && turn < options_.hard_sums; ++turn) {
    const uint64_t random = mix(salt(call) + kPeriod + turn);
    const uint64_t role = (rank + (random >> 40)) % ranks_;
    const uint64_t gap = 1 + (random >> 32 & 0xff) % (ranks_ / 3);
    const auto& three = random >> 63 != 0 ? cancelling : tied;
    terms[random % terms.size() / kPeriod * kPeriod] =
        role % gap == 0 && role / gap < 3 ? three[role / gap] : 0;
  }
}

void Payload::write_halves(uint32_t call, int rank, std::span<uint64_t> words) const {
  constexpr uint64_t kEachHalf = 0x0001'0001'0001'0001;
  for (size_t i = 0; i < words.size(); ++i) {
    words[i] = i < kHalvesPeriodWords
                   ? (mix(salt(call) + 8 * uint64_t(rank) + i) & 0xbfff * kEachHalf) | 8 * kEachHalf
                   : words[i - kHalvesPeriodWords];
  }
}

void Payload::write_block(uint32_t call, int rank, int block, std::span<uint64_t> words) const {
  const uint64_t first = mix(salt(call) + 8 * uint64_t(rank) + block);
  for (size_t i = 0; i < words.size(); ++i) words[i] = first + i * kWordStep;
}

uint32_t digest_word(uint32_t so_far, uint64_t word) { return crc(so_far, &word, sizeof word); }

uint32_t digest_sums(uint32_t so_far, std::span<const double> sums) {
  return digest_periodic(so_far, sums, kPeriod);
}

uint32_t digest_halves(uint32_t so_far, std::span<const uint64_t> words) {
  return digest_periodic(so_far, words, kHalvesPeriodWords);
}

uint32_t digest_block(uint32_t so_far, std::span<const uint64_t> words) {
  uint64_t irregular = 0;
  for (size_t i = 0; i < words.size(); ++i) irregular |= words[i] ^ (words[0] + i * kWordStep);
  return digest_word(digest_word(so_far, words[0]), irregular);
}

}  // namespace lc::faults
