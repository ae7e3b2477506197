// The terms are cut into blocks, which an Accumulator adds as if each were a rank's vector. Every
// batch of blocks leaves a few limbs of 256 sums, and only those are moved to the wide integer.

#include "sum/term_sum.hpp"

#include <numeric>

#include "sum/accumulator.hpp"
#include "sum/float_environment.hpp"
#include "sum/nearest.hpp"
#include "sum/scratch.hpp"

namespace lc::sum {
namespace {

constexpr int64_t kMask = (int64_t{1} << TermSum::kBits) - 1;
constexpr uint64_t kPlusInfinity = 1;
constexpr uint64_t kMinusInfinity = uint64_t{1} << 32;

// A batch is read again if its range was guessed wrongly, so it fits the second-level cache.
constexpr size_t kBatchBlocks = 64;
static_assert(kBatchBlocks * kBlockElements << kDigitBits <= uint64_t{1} << 62);
constexpr size_t kMostSingleTerms = 32;

// Adds `value` times 2^unit.
void add(int64_t value, int unit, TermSum& sum) {
  const int position = unit - kLowestBit<double>;
  const auto digits = std::span(sum.digits).subspan(position / TermSum::kBits);
  const __int128_t shifted = __int128_t{value} << position % TermSum::kBits;
  digits[0] += static_cast<int64_t>(shifted) & kMask;
  digits[1] += static_cast<int64_t>(shifted >> TermSum::kBits) & kMask;
  digits[2] += static_cast<int64_t>(shifted >> 2 * TermSum::kBits);
}

void carry(TermSum& sum) {
  int64_t carried = 0;
  for (int64_t& digit : std::span(sum.digits).first(sum.digits.size() - 1)) {
    carried += digit;
    digit = carried & kMask;
    carried >>= TermSum::kBits;
  }
  sum.digits.back() += carried;
}

int exponent_of(double term) { return std::bit_cast<uint64_t>(term) << 1 >> 53; }

// Calls `use` with the term as a multiple of 2^position times the least double, if it is finite.
template <typename Use>
void split_term(double term, TermSum& sum, Use use) {
  const auto bits = std::bit_cast<int64_t>(term);
  if (exponent_of(term) == 0x7ff) [[unlikely]] {
    sum.not_finite |= (term < 0 ? 0 : kPlusInfinity) | (term > 0 ? 0 : kMinusInfinity);
    return;
  }
  const int64_t position = std::max(exponent_of(term) - 1, 0);
  use((bits & INT64_MAX) - (position << 52), bits >> 63 | 1, position);
}

void add_term(double term, TermSum& sum) {
  split_term(term, sum, [&](int64_t significand, int64_t sign, int position) {
    add(sign * significand, position + kLowestBit<double>, sum);
  });
}

// The kernels' work grows with the range of the terms. A sample shows if that makes them too slow.
template <typename T>
bool is_wide(const std::byte* block) {
  constexpr int kWidestExponents = 500;
  int lowest = INT16_MAX;
  int highest = 0;
  for (size_t i = 0; i < kBlockElements; i += 17) {
    const int exponent = exponent_of(load<T>(block, i));
    if (exponent != 0) lowest = std::min(lowest, exponent);
    highest = std::max(highest, exponent);
  }
  return highest - lowest > kWidestExponents;
}

// Term by term, into bins that are 32 bits apart.
template <typename T>
void add_wide_batch(std::span<const std::byte* const> blocks, TermSum& sum) {
  std::array<__int128_t, 64> bins{};
  for (const std::byte* block : blocks) {
    for (size_t i = 0; i < kBlockElements; ++i) {
      split_term(load<T>(block, i), sum, [&](int64_t significand, int64_t sign, size_t position) {
        bins[position / 32] += __int128_t{significand} * (sign << position % 32);
      });
    }
  }
  for (int bin = 0; bin < std::ssize(bins); ++bin) {
    const int unit = 32 * bin + kLowestBit<double>;
    add(static_cast<int64_t>(bins[bin]) & kMask, unit, sum);
    add(static_cast<int64_t>(bins[bin] >> TermSum::kBits), unit + TermSum::kBits, sum);
  }
}

template <typename T>
void add_batch(Accumulator& accumulator, std::span<const std::byte* const> blocks, size_t rows,
               TermSum& sum) {
  const size_t count = rows * kRowElements;
  if (!accumulator.sum(blocks, {}, rows)) {
    for (const std::byte* block : blocks) {
      for (size_t i = 0; i < count; ++i)
        if (const T term = load<T>(block, i); !std::isfinite(term)) add_term(term, sum);
    }
  }
  const Limbs& limbs = accumulator.limbs();
  for (int j = 0; j < limbs.count; ++j) {
    const uint64_t* const sums = limbs.at[j].of;
    add(static_cast<int64_t>(std::accumulate(sums, sums + count, uint64_t{0})), limbs.unit(j), sum);
  }
}

// Returns how many terms are left at the end. Not inlined, so that a few do without its frame.
template <typename T>
[[gnu::noinline]] size_t add_most(ByteView terms, TermSum& sum) {
  constexpr size_t kBlockBytes = kBlockElements * sizeof(T);
  const Kernels& kernels = dispatched_kernels();
  Scratch scratch;
  Accumulator accumulator(kernels, kernels.of<T>(), 1, scratch.memory());
  accumulator.prefetch_ahead(prefetch_bytes(kStreams));

  // Blocks are read kStreams at a time, and each of those should go on where an earlier one ended.
  const size_t blocks = terms.size() / kBlockBytes;
  const size_t stream_blocks = blocks / kStreams;
  std::array<const std::byte*, kBatchBlocks> batch;
  for (size_t next = 0; next < blocks;) {
    size_t count = 0;
    for (; count < batch.size() && next < blocks; ++next) {
      const bool streamed = next < stream_blocks * kStreams;
      const size_t block = streamed ? next % kStreams * stream_blocks + next / kStreams : next;
      batch[count++] = terms.data() + block * kBlockBytes;
    }
    const std::span some = std::span(batch).first(count);
    is_wide<T>(batch[0]) ? add_wide_batch<T>(some, sum)
                         : add_batch<T>(accumulator, some, rows_of(kBlockElements), sum);
    carry(sum);
  }

  const size_t left = terms.size() % kBlockBytes / sizeof(T);
  if (left <= kRowElements) return left;
  batch[0] = terms.data() + blocks * kBlockBytes;
  add_batch<T>(accumulator, std::span(batch).first(1), left / kRowElements, sum);
  return left % kRowElements;
}

template <typename T>
[[gnu::noinline]] void add_all(ByteView terms, TermSum& sum) {
  const size_t count = terms.size() / sizeof(T);
  const size_t left = count <= kMostSingleTerms ? count : add_most<T>(terms, sum);
  for (size_t i = count - left; i < count; ++i) add_term(load<T>(terms.data(), i), sum);
  carry(sum);
}

template <typename T>
[[gnu::noinline]] T rounded(TermSum& sum) {
  using Limits = std::numeric_limits<T>;
  const bool plus = sum.not_finite % kMinusInfinity != 0;
  const bool minus = sum.not_finite >= kMinusInfinity;
  if (plus && minus) return Limits::quiet_NaN();
  if (plus || minus) return plus ? Limits::infinity() : -Limits::infinity();
  carry(sum);
  return nearest<T, TermSum::kBits>([&](int j) { return sum.digits[j]; }, sum.digits.size() - 1,
                                    kLowestBit<double>);
}

}  // namespace

void add_terms(lc_type type, ByteView terms, TermSum& sum) {
  const DefaultFloatEnvironment environment;
  type == LC_FLOAT64 ? add_all<double>(terms, sum) : add_all<float>(terms, sum);
}

void round_terms(lc_type type, TermSum sum, std::byte* out) {
  const DefaultFloatEnvironment environment;
  type == LC_FLOAT64 ? store(rounded<double>(sum), out, 0) : store(rounded<float>(sum), out, 0);
}

}  // namespace lc::sum
