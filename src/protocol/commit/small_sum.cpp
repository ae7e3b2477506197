#include "protocol/commit/small_sum.hpp"

#include <memory>

namespace lc::protocol {

SmallSum::SmallSum(const Operation& operation)
    : reduction_(operation.call.reduction()),
      count_(operation.is_bulk() ? 0 : operation.count),
      gathers_(operation.call.gathers()) {
  if (operation.call.kind == Kind::kHalo) {
    reduction_ = {LC_UINT64, LC_SUM};
    count_ = 1;
  }
}

bool SmallSum::add(ByteView partial, uint32_t ranks) {
  const auto is_zero = [](std::byte byte) { return byte == std::byte{0}; };
  const bool adds_nothing = count_ == 0 || (gathers_ && std::ranges::all_of(partial, is_zero));
  if (!adds_nothing && !combine_with(partial, ranks)) return false;
  ranks_ += ranks;
  return true;
}

bool SmallSum::combine_with(ByteView partial, uint32_t ranks) {
  if (partial_.empty()) {
    partial_.assign(partial.begin(), partial.end());
    return !partial.empty();
  }
  const std::array operands{sum::Operand{sum::Form::kPartial, partial_},
                            sum::Operand{sum::Form::kPartial, partial}};
  // The buffer is sized for the worst case, over thirty times the usual one, so it is not zeroed.
  const size_t capacity = sum::partial_capacity_bytes(reduction_, count_, uint64_t{ranks_} + ranks);
  const auto both = std::make_unique_for_overwrite<std::byte[]>(capacity);
  const auto bytes =
      sum::combine(reduction_, count_, operands, sum::Form::kPartial, {both.get(), capacity});
  if (bytes) partial_.assign(both.get(), both.get() + *bytes);
  return bytes.has_value();
}

std::optional<Bytes> SmallSum::rounded() const {
  Bytes result(count_ * sum::element_bytes(reduction_.type));
  if (partial_.empty()) return result;
  const sum::Operand total{sum::Form::kPartial, partial_};
  sum::Reduction whole = reduction_;
  whole.ranks = ranks_;
  if (!sum::combine(whole, count_, {&total, 1}, sum::Form::kRaw, result)) return std::nullopt;
  return result;
}

}  // namespace lc::protocol
