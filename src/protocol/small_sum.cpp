#include "protocol/small_sum.hpp"

namespace lc::protocol {

SmallSum::SmallSum(const Operation& operation)
    : reduction_(operation.call.reduction()), count_(operation.is_bulk() ? 0 : operation.count) {
  if (operation.call.kind == Kind::kHalo) {
    reduction_ = {LC_UINT64, LC_SUM};
    count_ = 1;
  }
}

bool SmallSum::add(ByteView partial, uint32_t ranks) {
  if (ranks_ == 0) {
    partial_.assign(partial.begin(), partial.end());
  } else if (count_ > 0) {
    const std::array operands{sum::Operand{sum::Form::kPartial, partial_},
                              sum::Operand{sum::Form::kPartial, partial}};
    Bytes both(sum::partial_capacity_bytes(reduction_, count_, uint64_t{ranks_} + ranks));
    const auto bytes = sum::combine(reduction_, count_, operands, sum::Form::kPartial, both);
    if (!bytes) return false;
    partial_.assign(both.begin(), both.begin() + *bytes);
  }
  ranks_ += ranks;
  return true;
}

std::optional<Bytes> SmallSum::rounded() const {
  Bytes result(count_ * sum::element_bytes(reduction_.type));
  const sum::Operand total{sum::Form::kPartial, partial_};
  if (count_ > 0 && !sum::combine(reduction_, count_, {&total, 1}, sum::Form::kRaw, result)) {
    return std::nullopt;
  }
  return result;
}

}  // namespace lc::protocol
