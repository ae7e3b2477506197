#include "shm/operand_list.hpp"

#include <bit>
#include <cerrno>
#include <thread>

#include "base/error.hpp"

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
  own_input_.reset();
  lacks_input_ = false;
}

void OperandList::add(sum::Form form, Address address, uint64_t bytes) {
  if (address.area != Address::kPrivate) return add(form, memory_.at(address, bytes));
  private_bytes_ = bytes;
  if (own_ == uint32_t(address.owner) &&
      !memory_.local_process(address.owner)->private_memory().has_rescued()) {
    own_input_ = {operands_.size(), address};
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return add(form, {reinterpret_cast<const std::byte*>(uintptr_t{address.offset}), bytes});
  }
  add_unmapped(address, bytes);
}

void OperandList::add_unmapped(Address address, uint64_t bytes) {
  private_bytes_ = bytes;
  privates_.push_back({operands_.size(), address});
  add(sum::Form::kRaw, {});
}

bool OperandList::follow_rescued_input() {
  if (!own_input_ ||
      !memory_.local_process(own_input_->address.owner)->private_memory().has_rescued())
    return false;
  operands_[own_input_->operand].bytes = {};
  privates_.push_back(*own_input_);
  own_input_.reset();
  return true;
}

std::optional<size_t> OperandList::combine(sum::TimedWork::Kind work, sum::Reduction reduction,
                                           size_t count, sum::Form out_form,
                                           std::span<std::byte> out) {
  const std::optional<size_t> bytes = combine_slices(work, reduction, count, out_form, out);
  return follow_rescued_input() ? combine_slices(work, reduction, count, out_form, out) : bytes;
}

std::optional<size_t> OperandList::combine_slices(sum::TimedWork::Kind work,
                                                  sum::Reduction reduction, size_t count,
                                                  sum::Form out_form, std::span<std::byte> out) {
  if (privates_.empty()) return timed_combine(work, reduction, count, operands_, out_form, out);
  const size_t size = sum::element_bytes(reduction.type);
  const size_t most = slice_elements(reduction, count);
  const bool was_refused_before = was_refused_;
  unread_ = operands_;
  size_t written = 0;
  for (size_t first = 0; first < count; first += most) {
    const bool is_last = first + most >= count;
    const size_t elements = is_last ? count - first : most;
    slices_.clear();
    for (sum::Operand& rest : unread_)
      slices_.push_back(is_last ? rest : sum::take_front(reduction, elements, rest));
    if (!fetch(slices_, first * size, elements * size, is_last)) return std::nullopt;
    // No check will vouch for the earlier reads any more.
    if (was_refused_ != was_refused_before) return combine(work, reduction, count, out_form, out);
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
    if (address.area != Address::kPrivate) {
      memory_.read_unmapped(address + offset, copy);
      operands[operand].bytes = copy;
      continue;
    }
    // From the freeze on, the owner may have had its error, and with it its buffer.
    int error = memory_.ledger().frozen() ? ESRCH : was_refused_ ? EPERM : 0;
    if (error == 0)
      error = memory_.local_process(address.owner)->private_memory().read(from, copy, is_last);
    std::optional<ByteView> read = copy;
    if (error != 0) read = error == ESRCH ? std::nullopt : await_late_copy(address + offset, bytes);
    lacks_input_ = !read;
    if (lacks_input_) return false;
    operands[operand].bytes = *read;
  }
  return true;
}

// The owner needs a millisecond, unless it has been paused or lost.
std::optional<ByteView> OperandList::await_late_copy(Address address, uint64_t bytes) {
  was_refused_ = true;
  DirectReadHints& hints = memory_.header().direct_reads;
  const LateCopies& copies = memory_.late_copies(address.owner);
  while (!copies.made.load()) {
    if (memory_.ledger().frozen()) return std::nullopt;
    hints.refused = true;
    hints.lenders.wake();
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  if (const std::optional<Address> copy = copies.find(address.offset, bytes))
    return memory_.at(*copy, bytes);
  if (memory_.ledger().frozen()) return std::nullopt;
  throw Error(LC_ERR_RESOURCE,
              "another local rank is exiting, and had no memory to keep its input");
}

}  // namespace lc::shm
