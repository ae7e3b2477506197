#include "shm/operand_list.hpp"

#include <bit>
#include <cerrno>

#include "base/error.hpp"

#include "base/x.hpp"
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

void OperandList::clear() {
  operands_.clear();
  privates_.clear();
  lacks_input_ = false;
}

void OperandList::add(sum::Form form, Address address, uint64_t bytes) {
  if (address.area != Address::kPrivate) return add(form, memory_.at(address, bytes));
  if (own_ == uint32_t(address.owner)) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return add(form, {reinterpret_cast<const std::byte*>(uintptr_t{address.offset}), bytes});
  }
  privates_.push_back({operands_.size(), address});
  private_bytes_ = bytes;
  add(form, {});
}

std::optional<size_t> OperandList::combine(sum::TimedWork::Kind work, sum::Reduction reduction,
                                           size_t count, sum::Form out_form,
                                           std::span<std::byte> out) {
  if (privates_.empty()) return timed_combine(work, reduction, count, operands_, out_form, out);
  const size_t size = sum::element_bytes(reduction.type);
  const size_t most = slice_elements(reduction, count);
  size_t written = 0;
  for (size_t first = 0; first < count; first += most) {
    const bool is_last = first + most >= count;
    const size_t elements = is_last ? count - first : most;
    slices_.clear();
    for (sum::Operand& rest : operands_)
      slices_.push_back(is_last ? rest : sum::take_front(reduction, elements, rest));
    if (!fetch(slices_, first * size, elements * size, is_last)) return std::nullopt;
    const std::optional<size_t> bytes =
        timed_combine(work, reduction, elements, slices_, out_form, out.subspan(written));
    if (bytes.value_or(0) == 0) {
      // Another process's bytes must not be blamed on this one, nor start a refetch.
      return fetch(slices_, 0, 0, /*is_last=*/true) ? bytes : std::nullopt;
    }
    written += *bytes;
  }
  return written;
}

std::optional<ByteView> OperandList::read_only_operand() {
  if (!privates_.empty() && !fetch(operands_, 0, private_bytes_, /*is_last=*/true))
    return std::nullopt;
  return operands_.front().bytes;
}

size_t OperandList::slice_elements(sum::Reduction reduction, size_t count) const {
  const auto is_packed = [&](const sum::Operand& operand) {
    return !operand.bytes.empty() && sum::is_packed(reduction, count, operand);
  };
  if (std::ranges::any_of(operands_, is_packed)) return count;
  const uint64_t bytes =
      std::max(kLeastSliceBytes, std::bit_floor(kCopiesBytes / privates_.size()));
  if (X(SLICE)) return X(SLICE) * 128;
  return round_up(bytes / sum::element_bytes(reduction.type), sum::kSplitElements);
}

// The kernel pins a process's pages under a lock, so each rank begins with another process.
bool OperandList::fetch(std::span<sum::Operand> operands, uint64_t offset, uint64_t bytes,
                        bool is_last) {
  const uint64_t stride = round_up(bytes, kCacheLineBytes) + kSkewBytes;
  copies_.resize(std::max(copies_.size(), privates_.size() * stride));
  for (size_t i = 0; i < privates_.size(); ++i) {
    const auto [operand, address] = privates_[(i + own_.value_or(0)) % privates_.size()];
    // The kernel's string instruction is slow unless both ends are aligned alike.
    const uint64_t from = address.offset + offset;
    const uint64_t lead = (from - reinterpret_cast<uintptr_t>(copies_.data())) % kCacheLineBytes;
    const std::span copy = std::span(copies_).subspan(lead + i * stride, bytes);
    // From the freeze on, the owner may have had its error, and with it its buffer.
    const int error =
        memory_.ledger().frozen()
            ? ESRCH
            : memory_.local_process(address.owner)->private_memory().read(from, copy, is_last);
    if (error == EFAULT) {
      memory_.header().unreadable_input = address.owner + 1;
      memory_.header().wait_queue.wake();
    } else if (error != 0 && error != ESRCH) {
      errno = error;
      throw_errno(LC_ERR_RESOURCE, "read another local rank's input");
    }
    lacks_input_ = error != 0;
    if (lacks_input_) return false;
    operands[operand].bytes = copy;
  }
  return true;
}

}  // namespace lc::shm
