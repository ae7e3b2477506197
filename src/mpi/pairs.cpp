#include "mpi/pairs.hpp"

#include <cstring>

namespace lc::mpi {

namespace {

// By its bits, since a comparison could trap.
template <typename Word>
void clear_sign_of_zero(std::byte* value) {
  Word bits = 0;
  std::memcpy(&bits, value, sizeof bits);
  if (bits << 1 == 0) std::memset(value, 0, sizeof bits);
}

}  // namespace

void PairLayout::pack(const std::byte* pairs, std::span<std::byte> packed) const {
  for (; !packed.empty(); packed = packed.subspan(copies() * extent_bytes())) {
    std::memcpy(packed.data(), pairs, value_bytes + index_bytes);
    if (floating) {
      std::byte* second = packed.data() + extent_bytes();
      std::memcpy(second, pairs, value_bytes + index_bytes);
      value_bytes == 8 ? clear_sign_of_zero<uint64_t>(second)
                       : clear_sign_of_zero<uint32_t>(second);
    }
    pairs += extent_bytes();
  }
}

void PairLayout::unpack(ByteView packed, std::byte* pairs) const {
  for (; !packed.empty(); packed = packed.subspan(copies() * extent_bytes())) {
    const std::byte* last = packed.data() + (copies() - 1) * extent_bytes();
    std::memcpy(pairs, packed.data(), value_bytes);
    std::memcpy(pairs + value_bytes, last + value_bytes, index_bytes);
    pairs += extent_bytes();
  }
}

}  // namespace lc::mpi
