// Plain loops, compiled once for each instruction set and vectorised by the compiler.

#include "sum/elementwise.hpp"

#include "base/cache.hpp"
#include "base/check.hpp"
#include "sum/block.hpp"
#include "sum/operations.hpp"
#include "sum/unaligned.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sum/elementwise.cpp"
#include <hwy/foreach_target.h>
// These come after foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {
namespace {

using Kernel = void (*)(size_t count, std::span<const Operand> operands, std::byte* out);

constexpr size_t kTileBytes = 4 * kCacheLineBytes;

HWY_INLINE void prefetch_tile(const std::byte* tile) {
  for (size_t at = 0; at < kTileBytes; at += kCacheLineBytes) prefetch_far(tile + at);
}

// Folds elements from `first` on, in tiles of kTile whose state stays in registers across all the
// operands. Returns where the last whole tile ended.
template <typename Op, size_t kTile>
HWY_INLINE size_t fold_tiles(size_t first, size_t count, std::span<const Operand> operands,
                             std::byte* out) {
  using Element = typename Op::Element;
  const size_t ahead_bytes = prefetch_bytes(operands.size());
  for (; first + kTile <= count; first += kTile) {
    if (kTile > 1 && (count - first) * sizeof(Element) > ahead_bytes) {
      const size_t ahead = first * sizeof(Element) + ahead_bytes;
      for (const Operand& operand : operands) prefetch_tile(operand.bytes.data() + ahead);
      prefetch_tile(out + ahead);
    }
    Element state[kTile];
    const std::byte* in = operands.front().bytes.data();
    for (size_t i = 0; i < kTile; ++i) state[i] = Op::lift(load<Element>(in, first + i));
    for (const Operand& operand : operands.subspan(1)) {
      in = operand.bytes.data();
      for (size_t i = 0; i < kTile; ++i) {
        state[i] = Op::merge(state[i], Op::lift(load<Element>(in, first + i)));
      }
    }
    for (size_t i = 0; i < kTile; ++i) store(Op::lower(state[i]), out, first + i);
  }
  return first;
}

template <typename Op>
void fold(size_t count, std::span<const Operand> operands, std::byte* out) {
  constexpr size_t kTile = kTileBytes / sizeof(typename Op::Element);
  const size_t done = fold_tiles<Op, kTile>(0, count, operands, out);
  fold_tiles<Op, 1>(done, count, operands, out);
}

template <typename T>
Kernel bitwise_kernel(lc_op op) {
  switch (op) {
    case LC_BIT_AND:
      return fold<Plain<T, std::bit_and<>>>;
    case LC_BIT_OR:
      return fold<Plain<T, std::bit_or<>>>;
    case LC_BIT_XOR:
      return fold<Plain<T, std::bit_xor<>>>;
    case LC_LOGICAL_AND:
      return fold<Logical<T, std::bit_and<>>>;
    case LC_LOGICAL_OR:
      return fold<Logical<T, std::bit_or<>>>;
    case LC_LOGICAL_XOR:
      return fold<Logical<T, std::bit_xor<>>>;
    default:
      return nullptr;
  }
}

// Only comparisons need the sign of an integer: the rest works on Wrapping, which may overflow.
template <typename T, typename Wrapping = T>
Kernel number_kernel(lc_op op) {
  if (op == LC_SUM) return fold<Plain<Wrapping, std::plus<>>>;
  if (op == LC_MIN) return fold<Extreme<T, std::less<>>>;
  if (op == LC_MAX) return fold<Extreme<T, std::greater<>>>;
  if constexpr (std::integral<T>) return bitwise_kernel<Wrapping>(op);
  return nullptr;
}

// For a type that has no plain sum.
template <typename T>
Kernel extreme_kernel(lc_op op) {
  return op == LC_MIN ? fold<Extreme<T, std::less<>>> : fold<Extreme<T, std::greater<>>>;
}

template <typename T, template <typename, typename> typename Op = ExtremeLocation>
Kernel pair_kernel(lc_op op) {
  return op == LC_MINLOC ? fold<Op<T, std::less<>>> : fold<Op<T, std::greater<>>>;
}

Kernel kernel_for(lc_type type, lc_op op) {
  switch (type) {
    case LC_FLOAT64:
      return number_kernel<double>(op);
    case LC_FLOAT32:
      return number_kernel<float>(op);
    case LC_FLOAT16:
      return extreme_kernel<Float16>(op);
    case LC_BFLOAT16:
      return extreme_kernel<BFloat16>(op);
    case LC_INT32:
      return number_kernel<int32_t, uint32_t>(op);
    case LC_UINT32:
      return number_kernel<uint32_t>(op);
    case LC_INT64:
      return number_kernel<int64_t, uint64_t>(op);
    case LC_UINT64:
      return number_kernel<uint64_t>(op);
    case LC_INT16:
      return number_kernel<int16_t, uint16_t>(op);
    case LC_UINT16:
      return number_kernel<uint16_t>(op);
    case LC_INT8:
      return number_kernel<int8_t, uint8_t>(op);
    case LC_BYTE:
      return number_kernel<uint8_t>(op);
    case LC_FLOAT64_INDEX:
      return pair_kernel<double>(op);
    case LC_FLOAT32_INDEX:
      return pair_kernel<float>(op);
    case LC_INT32_INDEX:
      return pair_kernel<int32_t>(op);
    case LC_INT64_INDEX:
      return pair_kernel<int64_t>(op);
    case LC_FLOAT64_PAIR:
      return pair_kernel<double, ExtremePair>(op);
    case LC_FLOAT32_PAIR:
      return pair_kernel<float, ExtremePair>(op);
  }
  return nullptr;
}

int64_t this_target() { return HWY_TARGET; }

}  // namespace
}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace lc::sum {

HWY_EXPORT(kernel_for);
HWY_EXPORT(this_target);

void reduce_elementwise(Reduction reduction, size_t count, std::span<const Operand> operands,
                        std::byte* out) {
  const auto kernel = HWY_DYNAMIC_DISPATCH(kernel_for)(reduction.type, reduction.op);
  LC_CHECK(kernel != nullptr);
  if (operands.size() <= kStreams ||
      count * element_bytes(reduction.type) <= kCacheLineBytes * kStreams)
    return kernel(count, operands, out);

  // A stretch of the output stays in cache while it takes in one group of operands after another.
  constexpr size_t kStretchBytes = 64 * kKiB;
  const size_t size = element_bytes(reduction.type);
  for (size_t first = 0; first < count * size; first += kStretchBytes) {
    const size_t bytes = std::min(kStretchBytes, count * size - first);
    std::array<Operand, kStreams + 1> group;
    size_t members = 0;
    for (size_t i = 0; i < operands.size(); ++i) {
      group[members++] = {Form::kRaw, operands[i].bytes.subspan(first, bytes)};
      if ((i + 1) % kStreams != 0 && i + 1 < operands.size()) continue;
      kernel(bytes / size, std::span(group).first(members), out + first);
      group[0] = {Form::kRaw, {out + first, bytes}};
      members = 1;
    }
  }
}

int64_t dispatched_target() { return HWY_DYNAMIC_DISPATCH(this_target)(); }

}  // namespace lc::sum
#endif
