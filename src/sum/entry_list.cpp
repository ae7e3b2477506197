#include "sum/entry_list.hpp"

#include "sum/element_list.hpp"

namespace lc::sum {
namespace {

// A bit for each mark that is not zero, eight at a time.
ElementMask marked_rows(const RowMarks& marks) {
  static_assert(sizeof marks == kBlockElements);
  constexpr uint64_t kLowBits = 0x7f7f'7f7f'7f7f'7f7f;
  constexpr uint64_t kGatherTopBits = 0x0002'0408'1020'4081;
  ElementMask mask;
  auto* const out = reinterpret_cast<uint8_t*>(mask.words.data());
  for (size_t i = 0; i < sizeof mask; ++i) {
    const auto bytes = load<uint64_t>(std::as_bytes(std::span(marks)).data(), i);
    const uint64_t top_bits = (((bytes & kLowBits) + kLowBits) | bytes) & ~kLowBits;
    out[i] = top_bits * kGatherTopBits >> 56;
  }
  return mask;
}

}  // namespace

bool EntryList::collect(std::span<const std::byte* const> blocks, size_t element_bytes,
                        size_t ahead_bytes) {
  count_ = 0;
  while (!blocks.empty()) {
    const std::span group = blocks.first(std::min(blocks.size(), kStreams));
    blocks = blocks.subspan(group.size());
    alignas(kRowBytes) RowMarks marks{};
    kernels_.mark_rows(group, kBlockElements * element_bytes, ahead_bytes, marks);
    if (marks == RowMarks{}) continue;
    if (element_bytes != sizeof(double) || !take(group, marks)) return false;
  }
  return true;
}

// A list has no way to say that a sum is -0, nor any masks for what is not finite.
bool EntryList::take(std::span<const std::byte* const> group, const RowMarks& marks) {
  constexpr uint64_t kDoubledInfinity = uint64_t{0x7ff} << 53;
  constexpr size_t kRows = rows_of(kBlockElements);
  const ElementList rows(marked_rows(marks));
  size_t count = count_;
  bool ordinary = true;
  for (size_t k = 0; k < rows.size(); ++k) {
    const size_t row = rows[k];
    unsigned columns = marks[row];
    do {
      const size_t place = row % kRows * kRowElements + std::countr_zero(columns);
      const auto bits = load<uint64_t>(group[row / kRows], place);
      ordinary &= (bits << 1) - 1 < kDoubledInfinity - 1;
      values_[count] = bits;
      places_[count++] = place;
    } while ((columns &= columns - 1) != 0);
    if (count > kMostEntries) return false;
  }
  count_ = count;
  return ordinary;
}

std::optional<size_t> EntryList::write(std::span<std::byte> out) const {
  const size_t bytes = SectionHeader::kBytes + count_ * kEntryBytes;
  if (bytes > out.size()) return std::nullopt;
  SectionHeader header{.width = static_cast<int>(count_)};
  header.set(SectionHeader::kListed, count_ > 0);
  header.write(out.data());
  if (count_ == 0) return bytes;
  std::byte* const body = out.data() + SectionHeader::kBytes;
  std::memcpy(body, values_, count_ * sizeof(double));
  std::memcpy(body + count_ * sizeof(double), places_, count_);
  return bytes;
}

}  // namespace lc::sum
