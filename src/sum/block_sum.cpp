#include "sum/block_sum.hpp"

#include <cmath>

#include "base/cache.hpp"

namespace lc::sum {
namespace {

// A truncated block keeps this many bits more than an element has. With a thousand nodes, that
// leaves about one element in three million in doubt (journal/wide-data.md).
constexpr int kGuardBits = 35;
// Sums of ordinary data come close to that width, and must not be put in doubt for a bit or two.
constexpr int kLeastDroppedBits = 16;
// Makes up for the roundings in a sum of up to a million slacks.
constexpr double kSlackMargin = 1 + 0x1p-30;

// Spreading a sparse section's integers takes another pass, so it has to save a good deal.
bool is_worth_a_mask(PlaneLayout sparse, PlaneLayout dense) {
  return 4 * (sizeof(ElementMask) + sparse.bytes()) <= 3 * dense.bytes();
}

std::byte* append(const ElementMask& mask, std::byte* out) {
  store(mask, out);
  return out + sizeof mask;
}

// A block of +0 looks the same in packed doubles as in a partial.
bool take_zero_block(ByteView& in) {
  if (in.size() < SectionHeader::kBytes || load<uint32_t>(in.data()) != 0) return false;
  in = in.subspan(SectionHeader::kBytes);
  return true;
}

std::optional<size_t> write_zeros(std::span<std::byte> out) {
  if (out.size() < SectionHeader::kBytes) return std::nullopt;
  SectionHeader{}.write(out.data());
  return SectionHeader::kBytes;
}

}  // namespace

template <typename T>
BlockSum<T>::BlockSum(size_t count, std::span<const Operand> operands, Rounding rounding,
                      std::pmr::memory_resource* memory)
    : kernels_(dispatched_kernels()),
      raw_kernels_(kernels_.of<T>()),
      truncation_(rounding.truncation),
      accumulator_(kernels_, raw_kernels_, rounding.divisor, memory),
      unread_(memory),
      raws_(memory),
      sections_(memory) {
  unread_.reserve(operands.size());
  raws_.reserve(operands.size());
  sections_.reserve(std::ranges::count(operands, Form::kPartial, &Operand::form) + 1);
  // The kernels ask for each block while they work on the one before, and the first has none.
  for (const Operand& operand : operands) {
    const size_t streams = operand.form == Form::kPartial ? 1 : operands.size();
    const size_t bytes = std::min(operand.bytes.size(), prefetch_bytes(streams));
    for (size_t at = 0; at < bytes; at += kCacheLineBytes) prefetch_far(&operand.bytes[at]);
    Source& source = unread_.emplace_back(Source{Source::kPlain, operand.bytes});
    if (operand.form == Form::kPartial) {
      source.encoding = Source::kSections;
    } else if (operand.bytes.size() < count * sizeof(T)) {
      source.encoding = Source::kPacked;
      source.unpacked = static_cast<std::byte*>(memory->allocate(sizeof(Limb), alignof(Limb)));
    }
  }
}

template <typename T>
bool BlockSum<T>::sum_next(size_t elements_left, std::byte* rounded) {
  count_ = std::min(elements_left, kBlockElements);
  // What lies beyond the operands is likely to be another core's work.
  const size_t ahead_bytes = std::min(prefetch_bytes(1), (elements_left - count_) * sizeof(T));
  accumulator_.prefetch_ahead(ahead_bytes);
  if (!gather_terms(ahead_bytes)) return false;
  const auto is_zeros = [](const Section& section) {
    return section.header.width == 0 && section.header.mask_bytes() == 0 && section.slack == 0;
  };
  all_zeros_ = std::ranges::all_of(sections_, is_zeros) && raws_are_zeros(ahead_bytes);
  if (all_zeros_) return true;
  if (count_ % kRowElements != 0) pad_raws_to_whole_rows();

  const bool summed =
      std::is_same_v<T, double> && count_ == kBlockElements &&
      accumulator_.sum_in_one_pass(raws_, sections_, slack_ == 0 ? rounded : nullptr);
  const bool raws_are_finite = summed || accumulator_.sum(raws_, sections_, rows_of(count_));
  expect_zeros_ = accumulator_.raws_were_zeros();
  find_infinities(!raws_are_finite);
  return true;
}

template <typename T>
bool BlockSum<T>::operands_are_used_up() const {
  return std::ranges::all_of(unread_, [](const Source& rest) { return rest.bytes.empty(); });
}

// Each header is a cache miss, and the shorter this loop is, the more of those overlap.
template <typename T>
[[gnu::flatten]] bool BlockSum<T>::gather_terms(size_t ahead_bytes) {
  raws_.clear();
  sections_.clear();
  slack_ = 0;
  bool any_zeros = false;
  for (Source& source : unread_) {
    if (source.encoding == Source::kPlain) {
      raws_.push_back(source.bytes.data());
      source.bytes = source.bytes.subspan(count_ * sizeof(T));
    } else if (take_zero_block(source.bytes)) {
      any_zeros = true;
    } else if (source.encoding == Source::kPacked) {
      if (!kernels_.unpack_block(source.bytes, count_, ahead_bytes, source.unpacked)) return false;
      raws_.push_back(source.unpacked);
    } else if (!gather_sections(source.bytes)) {
      return false;
    }
  }
  if (any_zeros) sections_.emplace_back();
  slack_ *= kSlackMargin;
  return slack_ == 0 || truncation_ != Truncation::kNever;
}

template <typename T>
bool BlockSum<T>::gather_sections(ByteView& in) {
  for (bool more = true; more;) {
    Section& section = sections_.emplace_back();
    if (!read_section<T>(in, count_, section)) return false;
    more = section.header.has(SectionHeader::kMore);
    if (section.header.has(SectionHeader::kTruncated)) slack_ += section.slack;
    if (section.header.has(SectionHeader::kVerbatim)) {
      raws_.push_back(section.body.data());
      sections_.pop_back();
    }
  }
  return true;
}

template <typename T>
bool BlockSum<T>::raws_are_zeros(size_t ahead_bytes) const {
  if (raws_.empty()) return true;
  if (!expect_zeros_ || count_ < kBlockElements) return false;
  for (std::span rest(raws_); !rest.empty();) {
    const std::span group = rest.first(std::min(rest.size(), kStreams));
    if (!kernels_.all_bits_clear(group, kBlockElements * sizeof(T), ahead_bytes)) return false;
    rest = rest.subspan(group.size());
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
  if (all_zeros_) {
    std::memset(out, 0, count_ * sizeof(T));
    return count_ * sizeof(T);
  }
  const bool whole_rows = count_ % kRowElements == 0;
  std::byte padded[kBlockElements * sizeof(T)];
  std::byte* const rows = whole_rows ? out : padded;
  if (slack_ > 0 && !round_if_certain(rows)) return 0;
  const bool has_zeros = slack_ > 0 || accumulator_.round(rows);
  if (!whole_rows) std::memcpy(out, padded, count_ * sizeof(T));

  if (has_zeros) {
    minus_zeros().for_each([out](size_t i) {
      if (load<T>(out, i) == T{0}) store(-T{0}, out, i);
    });
  }
  plus_infinities_.for_each([out](size_t i) { store(Limits::infinity(), out, i); });
  minus_infinities_.for_each([&](size_t i) {
    store(plus_infinities_.test(i) ? Limits::quiet_NaN() : -Limits::infinity(), out, i);
  });
  return count_ * sizeof(T);
}

// Rounding is monotonic, so whatever lies between two sums that round alike rounds like them.
template <typename T>
bool BlockSum<T>::round_if_certain(std::byte* out) {
  alignas(Limb) std::byte greatest[kBlockElements * sizeof(T)];
  return accumulator_.round_both_ends(slack_, out, greatest) &&
         std::memcmp(out, greatest, count_ * sizeof(T)) == 0;
}

// Returns the slack of what is left. Dropping bits of two's complement can only make it less.
template <typename T>
double BlockSum<T>::truncate(Extent& extent) const {
  const int excess = extent.width - std::numeric_limits<T>::digits - kGuardBits;
  const bool wanted = truncation_ == Truncation::kWanted && excess >= kLeastDroppedBits;
  if (excess <= 0 || (!wanted && slack_ == 0)) return slack_;
  extent.shift += excess;
  extent.width -= excess;
  return (slack_ + std::ldexp(1.0, accumulator_.base() + extent.shift)) * kSlackMargin;
}

template <typename T>
std::optional<size_t> BlockSum<T>::write_sections(std::span<std::byte> out) {
  if (all_zeros_) return write_zeros(out);
  Extent extent = accumulator_.normalise();
  const double slack = truncate(extent);
  SectionHeader header{0, extent.width};
  header.set(SectionHeader::kTruncated, slack > 0);
  if (extent.width > 0) header.base = accumulator_.base() + extent.shift;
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

  const size_t packed_bytes =
      SectionHeader::kBytes + header.mask_bytes() + layout.bytes() + (slack > 0 ? sizeof slack : 0);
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
  if (slack > 0) store(slack, body + layout.bytes());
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
    out = copy_bytes(body, out + SectionHeader::kBytes);
  };
  for (const std::byte* raw : raws_) write({SectionHeader::kVerbatim}, {raw, count_ * sizeof(T)});
  for (const Section& section : sections_) write(section.header, section.body);
}

template class BlockSum<double>;
template class BlockSum<float>;
template class BlockSum<Float16>;
template class BlockSum<BFloat16>;

}  // namespace lc::sum
