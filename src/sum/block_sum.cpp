#include "sum/block_sum.hpp"

namespace lc::sum {
namespace {

// Spreading a sparse section's integers is scalar work, so it has to save a good deal.
bool is_worth_a_mask(PlaneLayout sparse, PlaneLayout dense) {
  return 4 * (sizeof(ElementMask) + sparse.bytes()) <= 3 * dense.bytes();
}

std::byte* append(const ElementMask& mask, std::byte* out) {
  store(mask, out);
  return out + sizeof mask;
}

}  // namespace

template <typename T>
BlockSum<T>::BlockSum(std::span<const Operand> operands, std::pmr::memory_resource* memory)
    : kernels_(dispatched_kernels()),
      raw_kernels_(kernels_.of<T>()),
      accumulator_(kernels_, raw_kernels_, memory),
      unread_(operands.begin(), operands.end(), memory),
      raws_(memory),
      sections_(memory) {
  raws_.reserve(operands.size());
  sections_.reserve(std::ranges::count(operands, Form::kPartial, &Operand::form));
  // The kernels ask for each block while they work on the one before, and the first has none.
  for (const Operand& operand : operands) {
    const size_t bytes = std::min(operand.bytes.size(), prefetch_bytes(operands.size()));
    for (size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(&operand.bytes[at]);
  }
}

template <typename T>
bool BlockSum<T>::sum_next(size_t elements_left) {
  count_ = std::min(elements_left, kBlockElements);
  // What lies beyond the operands is likely to be another core's work.
  accumulator_.prefetch_ahead(std::min(prefetch_bytes(1), (elements_left - count_) * sizeof(T)));
  if (!gather_terms()) return false;
  if (count_ % kRowElements != 0) pad_raws_to_whole_rows();

  const bool raws_are_finite = accumulator_.sum(raws_, sections_, rows_of(count_));
  find_infinities(!raws_are_finite);
  return true;
}

template <typename T>
bool BlockSum<T>::operands_are_used_up() const {
  return std::ranges::all_of(unread_, [](const Operand& rest) { return rest.bytes.empty(); });
}

template <typename T>
bool BlockSum<T>::gather_terms() {
  raws_.clear();
  sections_.clear();
  for (Operand& operand : unread_) {
    if (operand.form == Form::kRaw) {
      raws_.push_back(operand.bytes.data());
      operand.bytes = operand.bytes.subspan(count_ * sizeof(T));
      continue;
    }
    for (bool more = true; more;) {
      Section& section = sections_.emplace_back();
      if (!read_section<T>(operand.bytes, count_, section)) return false;
      more = section.header.has(SectionHeader::kMore);
      if (section.header.has(SectionHeader::kVerbatim)) {
        raws_.push_back(section.body.data());
        sections_.pop_back();
      }
    }
  }
  return true;
}

// Only the last block needs this, so the copies are left for the memory resource to release.
template <typename T>
void BlockSum<T>::pad_raws_to_whole_rows() {
  constexpr size_t kRawRowBytes = kRowElements * sizeof(T);
  const size_t bytes = rows_of(count_) * kRawRowBytes;
  auto* copy = static_cast<std::byte*>(raws_.get_allocator().allocate_bytes(raws_.size() * bytes));
  for (const std::byte*& raw : raws_) {
    std::memset(copy + bytes - kRawRowBytes, 0, kRawRowBytes);
    std::memcpy(copy, raw, count_ * sizeof(T));
    raw = copy;
    copy += bytes;
  }
}

template <typename T>
void BlockSum<T>::find_infinities(bool in_raws) {
  plus_infinities_ = minus_infinities_ = {};
  for (size_t i = 0; in_raws && i < raws_.size(); ++i) {
    plus_infinities_ |= raw_kernels_.find(raws_[i], rows_of(count_), Special::kPlusInfinityOrNan);
    minus_infinities_ |= raw_kernels_.find(raws_[i], rows_of(count_), Special::kMinusInfinityOrNan);
  }
  for (const Section& section : sections_) {
    if (!section.header.has(SectionHeader::kInfinities)) continue;
    plus_infinities_ |= section.plus_infinities() &= ElementMask::first(count_);
    minus_infinities_ |= section.minus_infinities() &= ElementMask::first(count_);
  }
}

template <typename T>
ElementMask BlockSum<T>::minus_zeros() const {
  ElementMask in_all = ElementMask::first(count_);
  for (const Section& section : sections_) {
    if (!section.header.has(SectionHeader::kMinusZeros)) return {};
    in_all &= section.minus_zeros();
  }
  for (size_t i = 0; i < raws_.size() && in_all.any(); ++i) {
    in_all &= raw_kernels_.find(raws_[i], rows_of(count_), Special::kMinusZero);
  }
  return in_all;
}

template <typename T>
size_t BlockSum<T>::write_rounded(std::byte* out) {
  using Limits = std::numeric_limits<T>;
  const bool whole_rows = count_ % kRowElements == 0;
  std::byte padded[kBlockElements * sizeof(T)];
  const bool has_zeros = accumulator_.round(whole_rows ? out : padded);
  if (!whole_rows) std::memcpy(out, padded, count_ * sizeof(T));

  if (has_zeros) {
    minus_zeros().for_each([out](size_t i) {
      if (load<T>(out, i) == 0) store(-T{0}, out, i);
    });
  }
  plus_infinities_.for_each([out](size_t i) { store(Limits::infinity(), out, i); });
  minus_infinities_.for_each([&](size_t i) {
    store(plus_infinities_.test(i) ? Limits::quiet_NaN() : -Limits::infinity(), out, i);
  });
  return count_ * sizeof(T);
}

template <typename T>
std::optional<size_t> BlockSum<T>::write_sections(std::span<std::byte> out) {
  const Extent extent = accumulator_.normalise();
  SectionHeader header{0, extent.width, accumulator_.base() + extent.shift};
  PlaneLayout layout{extent.width, count_};
  ElementMask negative_zeros;
  ElementMask present;
  if (extent.has_zeros) {
    negative_zeros = minus_zeros();
    present = accumulator_.non_zeros() &= ElementMask::first(count_);
    const PlaneLayout sparse{extent.width, present.count()};
    header.set(SectionHeader::kMinusZeros, negative_zeros.any());
    header.set(SectionHeader::kSparse, is_worth_a_mask(sparse, layout));
    if (header.has(SectionHeader::kSparse)) layout = sparse;
  }
  header.set(SectionHeader::kInfinities, plus_infinities_.any() || minus_infinities_.any());

  const size_t packed_bytes = SectionHeader::kBytes + header.mask_bytes() + layout.bytes();
  const size_t bytes = std::min(packed_bytes, verbatim_bytes());
  if (bytes > out.size()) return std::nullopt;
  if (bytes < packed_bytes) {
    write_verbatim(out.data());
    return bytes;
  }
  header.write(out.data());
  std::byte* body = out.data() + SectionHeader::kBytes;
  if (header.has(SectionHeader::kInfinities))
    body = append(minus_infinities_, append(plus_infinities_, body));
  if (header.has(SectionHeader::kMinusZeros)) body = append(negative_zeros, body);
  if (header.has(SectionHeader::kSparse)) {
    body = append(present, body);
    accumulator_.keep_only(present);
  }
  accumulator_.pack(layout, extent.shift, body);
  return bytes;
}

template <typename T>
size_t BlockSum<T>::verbatim_bytes() const {
  size_t bytes = raws_.size() * (SectionHeader::kBytes + count_ * sizeof(T));
  for (const Section& section : sections_) bytes += SectionHeader::kBytes + section.body.size();
  return bytes;
}

template <typename T>
void BlockSum<T>::write_verbatim(std::byte* out) const {
  size_t left = raws_.size() + sections_.size();
  const auto write = [&](SectionHeader header, ByteView body) {
    header.set(SectionHeader::kMore, --left > 0);
    header.write(out);
    out = std::ranges::copy(body, out + SectionHeader::kBytes).out;
  };
  for (const std::byte* raw : raws_) write({SectionHeader::kVerbatim}, {raw, count_ * sizeof(T)});
  for (const Section& section : sections_) write(section.header, section.body);
}

template class BlockSum<double>;
template class BlockSum<float>;

}  // namespace lc::sum
