#include "sum/accumulator.hpp"

#include <cmath>
#include <utility>

#include "sum/element_list.hpp"
#include "sum/near_overflow.hpp"
#include "sum/quotient.hpp"

namespace lc::sum {
namespace {

// A wrong guess of more would waste too much. One limb is then used just to find the range.
constexpr int kMostGuessedLimbs = 4;

BitRange united(BitRange a, BitRange b) {
  a.include(b);
  return a;
}

// The last may come alone. A loop over a list of elements mispredicts its end, so few are better.
template <typename Visit>
void for_pairs_of_limbs(int count, Visit visit) {
  for (int j = 0; j + 1 < count; j += 2) visit(j, j + 1);
  if (count % 2 != 0) visit(count - 1);
}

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

Accumulator::Accumulator(const Kernels& kernels, const RawKernels& raw_kernels, uint32_t divisor,
                         std::pmr::memory_resource* memory)
    : kernels_(kernels),
      raw_kernels_(raw_kernels),
      divisor_(divisor),
      // Numbers near 1.
      guess_{-raw_kernels.digits - 16, 4},
      taken_(memory),
      storage_(memory),
      sparse_storage_(memory),
      whole_rows_(memory) {}

bool Accumulator::sum(std::span<const std::byte* const> raws, std::span<const Section> sections,
                      size_t rows) {
  begin(raws.size() + sections.size(), rows);
  BitRange packed;
  for (const Section& section : sections) packed.include(section.header.range());

  RawBlocks blocks{raws, false};
  cover(raws.empty() ? packed : united(packed, guess_));
  if (!raws.empty() && (limbs_.count > kMostGuessedLimbs || near_overflow())) cover({});
  BitRange found = split(blocks);
  if (found.high > raw_kernels_.highest_bit) {
    blocks.mask_non_finite = true;
    found = split(blocks);
  }
  raws_were_zeros_ = found.empty();
  if (!found.empty()) guess_ = found;
  if (const BitRange all = united(packed, found); !covers(all)) {
    cover(all);
    split(blocks);
  }

  for (size_t i = 0; i < sections.size(); ++i) {
    add(sections[i]);
    if ((i + 1) % kTermsBetweenCarries == 0) normalise();
  }
  raws_were_finite_ = !blocks.mask_non_finite;
  return raws_were_finite_;
}

bool Accumulator::sum_in_one_pass(std::span<const std::byte* const> raws,
                                  std::span<const Section> sections, std::byte* out) {
  if (!raws_were_finite_ || sections.size() >= kTermsBetweenCarries) return false;
  BitRange expected = raws.empty() ? BitRange{} : guess_;
  taken_.clear();
  for (const Section& section : sections) {
    expected.include(section.header.range());
    if (OnePass::takes(section.header)) taken_.push_back(&section);
  }
  if (raws.empty() && taken_.empty()) return false;
  begin(raws.size() + sections.size(), rows_of(kBlockElements));
  cover(expected);
  if (limbs_.count != 2 || near_overflow()) return false;

  bool has_others = false;
  for (const Section& section : sections) {
    if (OnePass::takes(section.header) || section.header.width == 0) continue;
    if (!std::exchange(has_others, true)) split({});
    add(section);
  }
  rounded_ = out != nullptr && divisor_ == 1;
  const BitRange found = pass_over({raws, taken_, has_others, rounded_ ? out : nullptr});
  raws_were_zeros_ = found.empty();
  if (found.high > raw_kernels_.highest_bit) return false;
  if (!found.empty()) guess_ = found;
  return covers(found);
}

// In groups, of which only the last may round.
BitRange Accumulator::pass_over(OnePass all) {
  BitRange found;
  for (bool last = false; !last; all.adds_to_limbs = true) {
    const size_t raws = std::min(all.raws.size(), kStreams);
    const size_t sections = std::min(all.sections.size(), kStreams - raws);
    last = raws == all.raws.size() && sections == all.sections.size();
    const OnePass::Outcome outcome =
        kernels_.sum_in_one_pass({all.raws.first(raws), all.sections.first(sections),
                                  all.adds_to_limbs, last ? all.rounded : nullptr},
                                 limbs_);
    all.raws = all.raws.subspan(raws);
    all.sections = all.sections.subspan(sections);
    found.include(outcome.raws);
    extent_ = outcome.extent;
  }
  return found;
}

void Accumulator::begin(size_t terms, size_t rows) {
  limbs_.rows = rows;
  growth_bits_ = std::bit_width(terms);
  extent_.reset();
  rounded_ = false;
}

// Most of the bits to spare go at the bottom: the least of many numbers varies more than the
// greatest.
void Accumulator::cover(BitRange range) {
  if (range.empty()) range = {0, 0};
  const int needed_bits = range.high + growth_bits_ - range.low;
  limbs_.count = limbs_for(needed_bits);
  limbs_.at = at_least(limbs_.count, storage_);
  const int spare_bits = kTopLimbBits + limbs_.top() * kDigitBits - needed_bits;
  limbs_.base = std::max(range.low - spare_bits * 3 / 4, kLowestBit<double>);
}

bool Accumulator::covers(BitRange range) const {
  return range.low >= limbs_.base &&
         range.high + growth_bits_ <= limbs_.unit(limbs_.top()) + kTopLimbBits;
}

BitRange Accumulator::split(RawBlocks raws) {
  BitRange found;
  if (near_overflow()) {
    split_near_overflow(raws.each, limbs_);
    return found;
  }
  size_t done = 0;
  do {
    const std::span group = raws.each.subspan(done, std::min(raws.each.size() - done, kStreams));
    found.include(raw_kernels_.split({group, raws.mask_non_finite}, limbs_, done == 0));
    done += group.size();
    if (done > 0 && done % kTermsBetweenCarries == 0) normalise();
  } while (done < raws.each.size());
  return found;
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
  kernels_.unpack(planes, layout.width, section.header.base - limbs_.base,
                  limbs_for_planes(layout));
}

// Apart, so that dense sections do without its stack frame.
[[gnu::noinline]] void Accumulator::add_sparse(const Section& section, const std::byte* planes) {
  // The kernel's own distance would skip several sections as short as these.
  const ByteView body = section.body;
  for (size_t at = 0; limbs_.ahead_bytes > 0 && at <= body.size(); at += kCacheLineBytes)
    __builtin_prefetch(body.data() + body.size() + kCacheLineBytes + at);
  const ElementList elements(section.present);
  const Limbs dense{at_least(limbs_.count, sparse_storage_), limbs_.count, limbs_.base,
                    section.layout().rows()};
  for (int j = 0; j < dense.count; ++j) std::fill_n(dense.at[j].of, dense.rows * kRowElements, 0);
  kernels_.unpack(planes, section.header.width, section.header.base - dense.base, dense);
  for_pairs_of_limbs(limbs_.count, [&, sums = limbs_.at](auto... j) {
    for (size_t k = 0, count = elements.size(); k < count; ++k) {
      const size_t element = elements[k];
      ((sums[j].of[element] += dense.at[j].of[k]), ...);
    }
  });
}

bool Accumulator::round(std::byte* out) {
  if (rounded_ && extent_) return extent_->has_zeros;
  const bool divides_doubles = divisor_ > 1 && &raw_kernels_ == &kernels_.float64;
  if (!divides_doubles && !near_overflow()) return raw_kernels_.round(limbs_, divisor_, out);
  const bool has_zeros = normalise().has_zeros;
  if (divides_doubles) {
    round_quotients(limbs_, divisor_, out);
  } else {
    round_near_overflow(limbs_, out);
  }
  return has_zeros;
}

// The limbs have room for one more term. Rounding leaves them as they are once they are normalised.
bool Accumulator::round_both_ends(double slack, std::byte* least, std::byte* greatest) {
  if (!std::isfinite(slack)) return false;
  const int bit = std::max(std::ilogb(slack) + 1, limbs_.base);
  if (!covers({bit, bit})) return false;
  normalise();
  extent_.reset();
  round(least);
  const int limb = std::min((bit - limbs_.base) / kDigitBits, limbs_.top());
  const uint64_t term = uint64_t{1} << (bit - limbs_.unit(limb));
  for (uint64_t& sum : std::span(limbs_.at[limb].of, limbs_.rows * kRowElements)) sum += term;
  round(greatest);
  return true;
}

void Accumulator::keep_only(const ElementMask& mask) {
  const ElementList elements(mask);
  const size_t count = elements.size();
  limbs_.rows = rows_of(count);
  for_pairs_of_limbs(limbs_.count, [&, sums = limbs_.at](auto... j) {
    for (size_t k = 0; k < count; ++k) {
      const size_t element = elements[k];
      ((sums[j].of[k] = sums[j].of[element]), ...);
    }
    (std::fill(sums[j].of + count, sums[j].of + rows_of(count) * kRowElements, 0), ...);
  });
}

void Accumulator::pack(PlaneLayout layout, int shift, std::byte* planes) {
  if (layout.bytes() == 0) return;
  if (layout.row_bytes() == kRowBytes)
    return kernels_.pack(limbs_for_planes(layout), layout.width, shift, planes);
  std::byte* whole = whole_rows_for(layout);
  kernels_.pack(limbs_, layout.width, shift, whole);
  copy_rows(layout, whole, kRowBytes, planes, layout.row_bytes());
}

// Planes are read side by side, so a distance of less than a section would fetch the top one late.
Limbs Accumulator::limbs_for_planes(PlaneLayout layout) const {
  Limbs limbs = limbs_;
  if (limbs.ahead_bytes > 0) limbs.ahead_bytes = std::max(limbs.ahead_bytes, layout.bytes());
  return limbs;
}

std::byte* Accumulator::whole_rows_for(PlaneLayout layout) {
  whole_rows_.assign(layout.word_rows() * kRowBytes, std::byte{0});
  return whole_rows_.data();
}

}  // namespace lc::sum
