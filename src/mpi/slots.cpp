#include "mpi/slots.hpp"

#include <memory>

#include "base/hash.hpp"
#include "sum/block.hpp"
#include "sum/exact_sum.hpp"
#include "sum/unaligned.hpp"

namespace lc::mpi {

namespace {

using sum::kBlockElements;

struct Header {
  uint32_t seal;   // Tells which block of which vector this is. Zero in a spoilt slot.
  uint32_t bytes;  // That are used.
  uint16_t count;
  uint8_t type;
  sum::Form form;

  sum::Reduction reduction() const { return {type == LC_FLOAT32 ? LC_FLOAT32 : LC_FLOAT64}; }
  bool fits(size_t slot_bytes) const {
    return count <= kBlockElements && bytes <= slot_bytes - sizeof(Header);
  }
  sum::Operand operand(const std::byte* slot) const {
    return {form == sum::Form::kRaw ? form : sum::Form::kPartial, {slot + sizeof(Header), bytes}};
  }
};

// As integers, since the program may have floating-point traps on.
template <typename Float, typename Bits>
Exponents find_exponents(ByteView numbers) {
  constexpr int kFractionBits = std::numeric_limits<Float>::digits - 1;
  constexpr auto kInfinity = std::bit_cast<Bits>(std::numeric_limits<Float>::infinity());
  Bits least = kInfinity;
  Bits greatest = 0;
  for (size_t i = 0; i < numbers.size() / sizeof(Bits); ++i) {
    const Bits magnitude = sum::load<Bits>(numbers.data(), i) & ~Bits{0} >> 1;
    least = std::min(least, magnitude == 0 ? kInfinity : magnitude);
    greatest = std::max(greatest, magnitude >= kInfinity ? 0 : magnitude);
  }
  return {-static_cast<int>(least >> kFractionBits), static_cast<int>(greatest >> kFractionBits)};
}

}  // namespace

Exponents exponents_of(lc_type type, ByteView numbers) {
  return type == LC_FLOAT32 ? find_exponents<float, uint32_t>(numbers)
                            : find_exponents<double, uint64_t>(numbers);
}

Slots::Slots(lc_type type, uint64_t count, int ranks)
    : Slots(type, count, ranks, {0, 2 * sum::kHighestBit<double>}) {}

Slots::Slots(lc_type type, uint64_t count, int ranks, Exponents exponents)
    : type_(type), count_(count) {
  const int spread = std::max(exponents.greatest + exponents.negated_least, 0);
  const size_t room =
      sum::exact_capacity_bytes(type, std::min(count, kBlockElements), ranks, spread);
  const size_t raw = std::min(count, kBlockElements) * sum::element_bytes(type);
  bytes_each_ = round_up(sizeof(Header) + std::max(room, raw), sizeof(double));
}

uint64_t Slots::size() const { return ceil_div(count_, kBlockElements); }

uint32_t Slots::seal_of(uint64_t index) const { return mix(mix(2 * count_ + type_) + index) | 1; }

void Slots::fill(uint64_t index, const std::byte* in, std::byte* slot) const {
  const uint64_t first = index * kBlockElements;
  const uint16_t count = std::min(count_ - first, kBlockElements);
  const uint32_t bytes = count * sum::element_bytes(type_);
  sum::store(Header{seal_of(index), bytes, count, static_cast<uint8_t>(type_), sum::Form::kRaw},
             slot);
  std::memcpy(slot + sizeof(Header), in + first * sum::element_bytes(type_), bytes);
}

void Slots::add(ByteView term, std::span<std::byte> sum) {
  const auto added = sum::load<Header>(term.data());
  auto header = sum::load<Header>(sum.data());
  const size_t room = sum.size() - sizeof(Header);
  const auto partial = std::make_unique_for_overwrite<std::byte[]>(room);
  std::optional<size_t> bytes;
  if (added.seal == header.seal && added.fits(term.size()) && header.fits(sum.size())) {
    const sum::Operand operands[] = {added.operand(term.data()), header.operand(sum.data())};
    bytes = sum::combine(header.reduction(), header.count, operands, sum::Form::kPartial,
                         {partial.get(), room});
  }
  if (!bytes) return sum::store(Header{}, sum.data());
  header.bytes = *bytes;
  header.form = sum::Form::kPartial;
  sum::store(header, sum.data());
  std::memcpy(sum.data() + sizeof(Header), partial.get(), *bytes);
}

bool Slots::round(uint64_t index, const std::byte* slot, uint64_t offset,
                  std::span<std::byte> out) const {
  const uint64_t block_bytes = kBlockElements * sum::element_bytes(type_);
  const uint64_t begin = std::max(index * block_bytes, offset);
  const uint64_t end = std::min((index + 1) * block_bytes, offset + out.size());
  if (begin >= end) return true;
  const auto header = sum::load<Header>(slot);
  if (header.seal != seal_of(index) || !header.fits(bytes_each_)) return false;
  std::byte block[kBlockElements * sizeof(double)];
  const sum::Operand total[] = {header.operand(slot)};
  if (!sum::combine(header.reduction(), header.count, total, sum::Form::kRaw, block)) return false;
  std::memcpy(&out[begin - offset], &block[begin - index * block_bytes], end - begin);
  return true;
}

}  // namespace lc::mpi
