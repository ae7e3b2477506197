#include "protocol/commit/small_sum.hpp"

#include <memory>

namespace lc::protocol {

void SmallSum::restart(const Operation& operation) {
  reduction_ = operation.call.reduction();
  count_ = operation.is_bulk() ? 0 : operation.count;
  gathers_ = operation.call.gathers();
  ranks_ = 0;
  partial_.clear();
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
    assign_bytes(partial_, partial);
    return !partial.empty();
  }
  const std::array operands{sum::Operand{sum::Form::kPartial, partial_},
                            sum::Operand{sum::Form::kPartial, partial}};
  // The buffer is sized for the worst case, over thirty times the usual one, so it is not zeroed.
  const size_t capacity = sum::partial_capacity_bytes(reduction_, count_, uint64_t{ranks_} + ranks);
  std::array<std::byte, 4 * kKiB> near;
  std::unique_ptr<std::byte[]> far;
  if (capacity > near.size()) far = std::make_unique_for_overwrite<std::byte[]>(capacity);
  const std::span<std::byte> both(far ? far.get() : near.data(), capacity);
  const auto bytes = sum::combine(reduction_, count_, operands, sum::Form::kPartial, both);
  if (bytes) assign_bytes(partial_, both.first(*bytes));
  return bytes.has_value();
}

bool SmallSum::round(Bytes& result) const {
  result.assign(count_ * sum::element_bytes(reduction_.type), std::byte{0});
  if (partial_.empty()) return true;
  const sum::Operand total{sum::Form::kPartial, partial_};
  sum::Reduction whole = reduction_;
  whole.ranks = ranks_;
  return sum::combine(whole, count_, {&total, 1}, sum::Form::kRaw, result).has_value();
}

}  // namespace lc::protocol
