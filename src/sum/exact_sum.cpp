#include "sum/exact_sum.hpp"

#include "base/cache.hpp"
#include "base/check.hpp"
#include "sum/block_sum.hpp"
#include "sum/quotient.hpp"
#include "sum/scratch.hpp"
#include "sum/two_term_sum.hpp"

namespace lc::sum {
namespace {

constexpr size_t kMostTwoTermElements = 7;

template <typename T>
size_t block_capacity_bytes(size_t count, uint64_t ranks, int spread) {
  if (count == 0) return 0;
  const int bits =
      std::min(kHighestBit<T> - kLowestBit<T>, spread + std::numeric_limits<T>::digits);
  const int width = bits + std::bit_width(ranks) + 1;
  const SectionHeader all_masks{SectionHeader::kInfinities | SectionHeader::kMinusZeros};
  const size_t packed = SectionHeader::kBytes + all_masks.mask_bytes() +
                        PlaneLayout{width, count}.bytes() + sizeof(double);
  const size_t verbatim = SectionHeader::kBytes + count * sizeof(T);
  return ranks <= packed / verbatim ? ranks * verbatim : packed;
}

template <typename T>
size_t capacity_bytes(size_t count, uint64_t ranks, int spread) {
  return count / kBlockElements * block_capacity_bytes<T>(kBlockElements, ranks, spread) +
         block_capacity_bytes<T>(count % kBlockElements, ranks, spread);
}

// Not inlined, so that small sums do without its stack frame.
template <typename T>
[[gnu::noinline]] std::optional<size_t> sum_blocks(Rounding rounding, size_t count,
                                                   std::span<const Operand> operands, Form out_form,
                                                   std::span<std::byte> out) {
  Scratch scratch;
  BlockSum<T> blocks(count, operands, rounding, scratch.memory());
  size_t written = 0;
  size_t expected_bytes = std::min(count, kBlockElements) * sizeof(T);
  for (size_t first = 0; first < count; first += kBlockElements) {
    // Other cores often hold these lines, and give them up while the block is summed.
    prefetch_for_writing(out.data() + written, std::min(expected_bytes, out.size() - written));
    std::byte* const rounded = out_form == Form::kRaw ? out.data() + written : nullptr;
    if (!blocks.sum_next(count - first, rounded)) return std::nullopt;
    const std::optional<size_t> bytes =
        rounded ? blocks.write_rounded(rounded) : blocks.write_sections(out.subspan(written));
    if (bytes.value_or(0) == 0) return bytes;
    written += *bytes;
    expected_bytes = *bytes + 2 * kCacheLineBytes;
  }
  if (!blocks.operands_are_used_up()) return std::nullopt;
  return written;
}

template <typename T, size_t kCount = 1>
std::optional<size_t> sum(Rounding rounding, size_t count, std::span<const Operand> operands,
                          Form out_form, std::span<std::byte> out) {
  if (count == kCount) {
    TwoTermSum<T, kCount> terms;
    if (terms.add(operands)) return terms.write(out_form, out);
  } else if constexpr (kCount < kMostTwoTermElements) {
    return sum<T, kCount + 1>(rounding, count, operands, out_form, out);
  }
  return sum_blocks<T>(rounding, count, operands, out_form, out);
}

// Calls `use` with an element of the floating-point type.
template <typename Use>
auto with_element(lc_type type, Use use) {
  if (type == LC_FLOAT64) return use(double{});
  if (type == LC_FLOAT32) return use(float{});
  return type == LC_FLOAT16 ? use(Float16{}) : use(BFloat16{});
}

}  // namespace

size_t exact_capacity_bytes(lc_type type, size_t count, uint64_t ranks, int spread) {
  return with_element(type, [&]<typename T>(T) { return capacity_bytes<T>(count, ranks, spread); });
}

std::optional<size_t> sum_exactly(Reduction reduction, size_t count,
                                  std::span<const Operand> operands, Form out_form,
                                  std::span<std::byte> out) {
  const bool divides = reduction.op == LC_AVG && out_form == Form::kRaw;
  const Rounding rounding{reduction.truncation, divides ? reduction.ranks : 1};
  LC_CHECK(rounding.divisor > 0 && rounding.divisor <= kMostAveragedRanks);
  return with_element(reduction.type, [&]<typename T>(T) {
    if constexpr (std::floating_point<T>) {
      if (!divides) return sum<T>(rounding, count, operands, out_form, out);
    }
    return sum_blocks<T>(rounding, count, operands, out_form, out);
  });
}

size_t bytes_of_blocks(lc_type type, size_t blocks, ByteView partial) {
  return with_element(type, [&]<typename T>(T) {
    // Each header says where the next is, so without this the misses would come one by one.
    const size_t likely_bytes = std::min(partial.size(), blocks * kBlockElements * (sizeof(T) + 1));
    for (size_t at = 0; at < likely_bytes; at += kCacheLineBytes) prefetch_far(&partial[at]);
    ByteView rest = partial;
    for (Section section; blocks > 0 && read_section<T>(rest, kBlockElements, section);)
      blocks -= !section.header.has(SectionHeader::kMore);
    return partial.size() - rest.size();
  });
}

}  // namespace lc::sum
