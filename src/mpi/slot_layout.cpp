#include "mpi/slot_layout.hpp"

#include "base/hash.hpp"
#include "sum/block.hpp"
#include "sum/unaligned.hpp"

namespace lc::mpi {

namespace {

// As integers, since the program may have floating-point traps on.
template <typename Bits>
Exponents find_exponents(FloatFormat format, ByteView numbers) {
  const int shift = format.exponent_shift();
  const Bits infinity = static_cast<Bits>(format.infinite_exponent()) << shift;
  const Bits below_sign = infinity | (infinity - 1);
  Bits least = infinity;
  Bits greatest = 0;
  for (size_t i = 0; i < numbers.size() / sizeof(Bits); ++i) {
    const Bits magnitude = sum::load<Bits>(numbers.data(), i) & below_sign;
    least = std::min<Bits>(least, magnitude == 0 ? infinity : magnitude);
    greatest = std::max<Bits>(greatest, magnitude >= infinity ? 0 : magnitude);
  }
  return {-static_cast<int>(least >> shift), static_cast<int>(greatest >> shift)};
}

}  // namespace

Exponents exponents_of(FloatFormat format, ByteView numbers) {
  if (format.bytes == sizeof(uint16_t)) return find_exponents<uint16_t>(format, numbers);
  if (format.bytes == sizeof(uint32_t)) return find_exponents<uint32_t>(format, numbers);
  if (format.bytes == sizeof(uint64_t)) return find_exponents<uint64_t>(format, numbers);
  return find_exponents<unsigned __int128>(format, numbers);
}

// Each mixing is one to one, so unlike vectors never have one seal for blocks of the same number.
SlotLayout::Seal SlotLayout::seal_of(uint64_t index) const {
  return mix(count_ << 8 | format_.fraction_bits, index);
}

void SlotLayout::fill(uint64_t index, const std::byte* in, std::byte* slot) const {
  const uint64_t first = index * block_bytes_;
  sum::store(seal_of(index), slot);
  fill_body({in + first, std::min(count_ * format_.bytes - first, block_bytes_)},
            slot + sizeof(Seal));
}

void SlotLayout::add_by(AddBodies add_bodies, ByteView term, std::span<std::byte> sum) {
  if (sum::load<Seal>(term.data()) != sum::load<Seal>(sum.data()) ||
      !add_bodies(term.subspan(sizeof(Seal)), sum.subspan(sizeof(Seal))))
    sum::store(Seal{0}, sum.data());
}

bool SlotLayout::round(uint64_t index, const std::byte* slot, uint64_t offset,
                       std::span<std::byte> out) const {
  const uint64_t first = index * block_bytes_;
  const uint64_t begin = std::max(first, offset);
  const uint64_t end = std::min(first + block_bytes_, offset + out.size());
  if (begin >= end) return true;
  std::byte block[sum::kBlockElements * sizeof(double)];
  if (sum::load<Seal>(slot) != seal_of(index) ||
      !round_body({slot + sizeof(Seal), body_bytes_}, block))
    return false;
  std::memcpy(&out[begin - offset], &block[begin - first], end - begin);
  return true;
}

}  // namespace lc::mpi
