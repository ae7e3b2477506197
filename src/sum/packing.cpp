#include "sum/packing.hpp"

#include <algorithm>

#include "sum/unaligned.hpp"

namespace lc::sum {

namespace {

constexpr size_t kBlockElements = 256;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kPackedBytes = 7;
constexpr size_t kExponentBytes = sizeof(uint16_t);
// Packing must save one part in this many.
constexpr size_t kLeastGainDivisor = 32;

constexpr int kMantissaBits = 52;
constexpr uint64_t kMantissaMask = (uint64_t{1} << kMantissaBits) - 1;
constexpr uint64_t kExponentMask = 0x7ff;
constexpr int kSignShift = 63;
constexpr int kPackedSignShift = 55;
constexpr uint64_t kFarBelow = 7;

uint64_t exponent_of(uint64_t bits) { return bits >> kMantissaBits & kExponentMask; }

// Elements are moved as whole words, so the last one has a spare byte after it.
size_t fixed_bytes(size_t count) { return kExponentBytes + count * kPackedBytes + 1; }

size_t pack_block(const std::byte* doubles, size_t count, std::byte* out) {
  uint32_t top = 0;
  for (size_t i = 0; i < count; ++i)
    top = std::max<uint32_t>(top, exponent_of(load<uint64_t>(doubles, i)));
  store<uint16_t>(top, out);
  size_t end = fixed_bytes(count);
  for (size_t i = 0; i < count; ++i) {
    const auto bits = load<uint64_t>(doubles, i);
    const uint64_t below = std::min(top - exponent_of(bits), kFarBelow);
    store(bits >> kSignShift << kPackedSignShift | below << kMantissaBits | (bits & kMantissaMask),
          out + kExponentBytes + i * kPackedBytes);
    // Always written and seldom kept, which is cheaper than a branch that cannot be predicted.
    store<uint16_t>(exponent_of(bits), out + end);
    end += below == kFarBelow ? kExponentBytes : 0;
  }
  return end;
}

// The bytes read.
std::optional<size_t> unpack_block(ByteView packed, size_t count, std::byte* doubles) {
  size_t end = fixed_bytes(count);
  if (packed.size() < end) return std::nullopt;
  const uint64_t top = load<uint16_t>(packed.data());
  for (size_t i = 0; i < count; ++i) {
    const auto bits = load<uint64_t>(&packed[kExponentBytes + i * kPackedBytes]);
    const uint64_t below = bits >> kMantissaBits & kFarBelow;
    uint64_t exponent = top - below;
    if (below == kFarBelow) {
      if (packed.size() < end + kExponentBytes) return std::nullopt;
      exponent = load<uint16_t>(&packed[end]);
      end += kExponentBytes;
    }
    store(bits >> kPackedSignShift << kSignShift | (exponent & kExponentMask) << kMantissaBits |
              (bits & kMantissaMask),
          doubles, i);
  }
  return end;
}

}  // namespace

std::optional<size_t> pack(ByteView doubles, std::span<std::byte> out) {
  if (doubles.size() % kWordBytes != 0) return std::nullopt;
  size_t written = 0;
  for (size_t read = 0; read < doubles.size();) {
    const size_t count = std::min(kBlockElements, (doubles.size() - read) / kWordBytes);
    if (out.size() - written < fixed_bytes(count) + count * kExponentBytes) return std::nullopt;
    written += pack_block(&doubles[read], count, &out[written]);
    read += count * kWordBytes;
    // Data that does not pack is given up on at its first block.
    if (written > read - read / kLeastGainDivisor) return std::nullopt;
  }
  return written;
}

bool unpack(ByteView packed, std::span<std::byte> doubles) {
  if (doubles.size() % kWordBytes != 0) return false;
  for (size_t written = 0; written < doubles.size();) {
    const size_t count = std::min(kBlockElements, (doubles.size() - written) / kWordBytes);
    const std::optional<size_t> read = unpack_block(packed, count, &doubles[written]);
    if (!read) return false;
    packed = packed.subspan(*read);
    written += count * kWordBytes;
  }
  return packed.empty();
}

}  // namespace lc::sum
