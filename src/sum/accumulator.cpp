#include "sum/accumulator.hpp"

#include "sum/near_overflow.hpp"

namespace lc::sum {
namespace {

// A term adds at most three digits to a limb, so this many keep it well within 63 bits.
constexpr size_t kTermsBetweenCarries = 2048;

int limbs_for(int magnitude_bits) {
  return 1 + ceil_div(std::max(magnitude_bits - kTopLimbBits, 0), kDigitBits);
}

Limb* at_least(int count, std::pmr::vector<Limb>& storage) {
  if (storage.size() < static_cast<size_t>(count)) {
    storage.clear();
    storage.resize(count);
  }
  return storage.data();
}

void copy_rows(PlaneLayout layout, const std::byte* from, size_t from_stride, std::byte* to,
               size_t to_stride) {
  for (size_t row = 0; row < layout.word_rows(); ++row) {
    std::memcpy(to + row * to_stride, from + row * from_stride, layout.row_bytes());
  }
}

}  // namespace

Accumulator::Accumulator(const Kernels& kernels, const RawKernels& raw_kernels,
                         std::pmr::memory_resource* memory)
    : kernels_(kernels), raw_kernels_(raw_kernels), storage_(memory), sparse_storage_(memory), whole_rows_(memory) {}

void Accumulator::sum(RawBlocks raws, std::span<const Section> sections, BitRange range) {
  if (range.empty()) {
    range = {0, 0};
    raws.each = {};
  }
  const int growth_bits = std::bit_width(raws.each.size() + sections.size());
  const int count = limbs_for(range.high + growth_bits - range.low);
  limbs_ = {at_least(count, storage_), count, range.low, raws.rows};

  const auto split = near_overflow() ? split_near_overflow : raw_kernels_.split;
  for (std::span rest = raws.each;; normalise()) {
    const bool first = rest.data() == raws.each.data();
    const std::span batch = rest.first(std::min(rest.size(), kTermsBetweenCarries));
    split({batch, raws.rows, raws.mask_non_finite}, limbs_, first);
    rest = rest.subspan(batch.size());
    if (rest.empty()) break;
  }
  for (size_t i = 0; i < sections.size(); ++i) {
    add(sections[i]);
    if ((i + 1) % kTermsBetweenCarries == 0) normalise();
  }
}

void Accumulator::add(const Section& section) {
  const PlaneLayout layout = section.layout();
  if (layout.width == 0 || layout.integers == 0) return;
  const std::byte* planes = section.planes();
  if (layout.row_bytes() < kRowBytes) {
    std::byte* widened = whole_rows_for(layout);
    copy_rows(layout, planes, layout.row_bytes(), widened, kRowBytes);
    planes = widened;
  }
  if (section.header.has(SectionHeader::kSparse)) return add_sparse(section, planes);
  kernels_.unpack(planes, layout.width, section.header.base - limbs_.base, limbs_);
}

void Accumulator::add_sparse(const Section& section, const std::byte* planes) {
  const Limbs dense{at_least(limbs_.count, sparse_storage_), limbs_.count, limbs_.base,
                    section.layout().rows()};
  for (int j = 0; j < dense.count; ++j) std::fill_n(dense.at[j].of, dense.rows * kRowElements, 0);
  kernels_.unpack(planes, section.header.width, section.header.base - dense.base, dense);
  for (int j = 0; j < dense.count; ++j) {
    section.present.for_each(
        [from = dense.at[j].of, to = limbs_.at[j].of](size_t i) mutable { to[i] += *from++; });
  }
}

bool Accumulator::round(std::byte* out) {
  if (!near_overflow()) return raw_kernels_.round(limbs_, out);
  const bool has_zeros = normalise().has_zeros;
  round_near_overflow(limbs_, out);
  return has_zeros;
}

void Accumulator::keep_only(const ElementMask& elements) {
  limbs_.rows = rows_of(elements.count());
  for (int j = 0; j < limbs_.count; ++j) {
    uint64_t* const limb = limbs_.at[j].of;
    uint64_t* kept = limb;
    elements.for_each([&](size_t i) { *kept++ = limb[i]; });
    std::fill(kept, limb + limbs_.rows * kRowElements, 0);
  }
}

void Accumulator::pack(PlaneLayout layout, int shift, std::byte* planes) {
  if (layout.bytes() == 0) return;
  if (layout.row_bytes() == kRowBytes) return kernels_.pack(limbs_, layout.width, shift, planes);
  std::byte* whole = whole_rows_for(layout);
  kernels_.pack(limbs_, layout.width, shift, whole);
  copy_rows(layout, whole, kRowBytes, planes, layout.row_bytes());
}

std::byte* Accumulator::whole_rows_for(PlaneLayout layout) {
  whole_rows_.assign(layout.word_rows() * kRowBytes, std::byte{0});
  return whole_rows_.data();
}

}  // namespace lc::sum
