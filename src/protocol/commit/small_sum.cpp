#include "protocol/commit/small_sum.hpp"

#include <memory>

#include "base/wire.hpp"

namespace lc::protocol {

void SmallSum::restart(const Operation& operation) {
  reduction_ = operation.call.reduction();
  count_ = operation.is_bulk() ? 0 : operation.count;
  gathers_ = operation.call.gathers();
  ranks_ = 0;
  malformed_ = false;
  addends_.clear();
  lengths_.clear();
  if (operation.call.kind == Kind::kHalo) {
    reduction_ = {LC_UINT64, LC_SUM};
    count_ = 1;
  }
}

bool SmallSum::add(ByteView partial, uint32_t ranks) {
  // Longer addends are summed as they come, so that the last has little to wait for.
  constexpr size_t kMostWaitingBytes = kKiB;
  const auto is_zero = [](std::byte byte) { return byte == std::byte{0}; };
  const bool adds_nothing = count_ == 0 || (gathers_ && std::ranges::all_of(partial, is_zero));
  if (!adds_nothing && partial.empty()) return false;
  ranks_ += ranks;
  if (adds_nothing) return true;
  WireWriter(addends_).put_raw(partial);
  lengths_.push_back(partial.size());
  if (lengths_.size() == kMostAddends || addends_.size() > kMostWaitingBytes) merge();
  return !malformed_;
}

std::optional<size_t> SmallSum::combine(sum::Form form, std::span<std::byte> out) const {
  InplaceVector<sum::Operand, kMostAddends> operands;
  WireReader reader(addends_);
  for (const uint32_t length : lengths_)
    operands.push_back({sum::Form::kPartial, reader.get_raw(length)});
  sum::Reduction reduction = reduction_;
  reduction.ranks = ranks_;
  return sum::combine(reduction, count_, operands, form, out);
}

void SmallSum::merge() {
  if (lengths_.size() < 2) return;
  // The buffer is sized for the worst case, over thirty times the usual one, so it is not zeroed.
  const size_t capacity = sum::partial_capacity_bytes(reduction_, count_, ranks_);
  std::array<std::byte, 4 * kKiB> near;
  std::unique_ptr<std::byte[]> far;
  if (capacity > near.size()) far = std::make_unique_for_overwrite<std::byte[]>(capacity);
  const std::span<std::byte> all(far ? far.get() : near.data(), capacity);
  const std::optional<size_t> bytes = combine(sum::Form::kPartial, all);
  malformed_ |= !bytes;
  assign_bytes(addends_, all.first(bytes.value_or(0)));
  lengths_.clear();
  lengths_.push_back(addends_.size());
}

std::optional<ByteView> SmallSum::partial() {
  merge();
  return malformed_ ? std::nullopt : std::optional<ByteView>(addends_);
}

bool SmallSum::round(Bytes& result) const {
  result.assign(count_ * sum::element_bytes(reduction_.type), std::byte{0});
  return !malformed_ && (lengths_.empty() || combine(sum::Form::kRaw, result));
}

}  // namespace lc::protocol
