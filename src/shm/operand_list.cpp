#include "shm/operand_list.hpp"

#include <bit>

namespace lc::shm {

namespace {

// The copies should fit a second-level cache, but a shorter read is not worth its system call.
constexpr uint64_t kCopiesBytes = scaled(256 * kKiB);
constexpr uint64_t kLeastSliceBytes = scaled(32 * kKiB);
// Operands that start at the same place in their pages would compete for the same sets of a cache.
constexpr uint64_t kSkewBytes = 4 * kCacheLineBytes;

std::optional<size_t> timed_combine(sum::TimedWork::Kind work, sum::Reduction reduction,
                                    size_t count, std::span<const sum::Operand> operands,
                                    sum::Form out_form, std::span<std::byte> out) {
  sum::WorkTimer timer(work);
  const std::optional<size_t> bytes = sum::combine(reduction, count, operands, out_form, out);
  timer.note_sum(reduction, count, operands, out_form, bytes);
  return bytes;
}

}  // namespace

// Every rank folds, and so would map every input. A core unmaps 8 to 20 GiB in a second, which its
// ranks must wait for when they free the communicator. Beyond their share, they read copies.
bool input_stays_unmapped(const Entry& entry, int ranks_to_a_core) {
  constexpr int kLeastRanksToACore = 8;
  constexpr uint64_t kMostMappedBytesOfACore = scaled(4096 * kMiB);
  const protocol::Operation& operation = entry.operation;
  if (ranks_to_a_core < kLeastRanksToACore || operation.piece_count() == 1 ||
      operation.call.kind != protocol::Kind::kAllreduce)
    return false;
  return entry.local_index * operation.bytes() >= kMostMappedBytesOfACore / ranks_to_a_core &&
         (entry.input.area == Address::kBlocks || entry.input.area == Address::kHeap);
}

void OperandList::clear() {
  operands_.clear();
  unmapped_.clear();
}

void OperandList::add_unmapped(Address address) {
  unmapped_.push_back({operands_.size(), address});
  add(sum::Form::kRaw, {});
}

std::optional<size_t> OperandList::combine(sum::TimedWork::Kind work, sum::Reduction reduction,
                                           size_t count, sum::Form out_form,
                                           std::span<std::byte> out) {
  if (unmapped_.empty()) return timed_combine(work, reduction, count, operands_, out_form, out);
  const size_t size = sum::element_bytes(reduction.type);
  const size_t most = slice_elements(reduction, count);
  unread_ = operands_;
  size_t written = 0;
  for (size_t first = 0; first < count; first += most) {
    const bool is_last = first + most >= count;
    const size_t elements = is_last ? count - first : most;
    slices_.clear();
    for (sum::Operand& rest : unread_)
      slices_.push_back(is_last ? rest : sum::take_front(reduction, elements, rest));
    fetch(first * size, elements * size);
    const std::optional<size_t> bytes =
        timed_combine(work, reduction, elements, slices_, out_form, out.subspan(written));
    if (bytes.value_or(0) == 0) return bytes;
    written += *bytes;
  }
  return written;
}

size_t OperandList::slice_elements(sum::Reduction reduction, size_t count) const {
  const auto is_packed = [&](const sum::Operand& operand) {
    return !operand.bytes.empty() && sum::is_packed(reduction, count, operand);
  };
  if (std::ranges::any_of(operands_, is_packed)) return count;
  const uint64_t bytes =
      std::max(kLeastSliceBytes, std::bit_floor(kCopiesBytes / unmapped_.size()));
  return round_up(bytes / sum::element_bytes(reduction.type), sum::kSplitElements);
}

void OperandList::fetch(uint64_t offset, uint64_t bytes) {
  const uint64_t stride = round_up(bytes, kCacheLineBytes) + kSkewBytes;
  copies_.resize(std::max(copies_.size(), unmapped_.size() * stride));
  for (size_t i = 0; i < unmapped_.size(); ++i) {
    const Address from = unmapped_[i].address + offset;
    // The kernel's string instruction is slow unless both ends are aligned alike.
    const uint64_t lead =
        (from.offset - reinterpret_cast<uintptr_t>(copies_.data())) % kCacheLineBytes;
    const std::span copy = std::span(copies_).subspan(lead + i * stride, bytes);
    memory_.read_unmapped(from, copy);
    slices_[unmapped_[i].operand].bytes = copy;
  }
}

}  // namespace lc::shm
