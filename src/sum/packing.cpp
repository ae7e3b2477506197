#include "sum/packing.hpp"

#include "sum/kernels.hpp"
#include "sum/packed_block.hpp"

namespace lc::sum {
namespace {

constexpr size_t kBlockBytes = kBlockElements * sizeof(double);
// Packing must save one part in this many.
constexpr size_t kLeastGainDivisor = 32;
// Data that does not pack is given up on this early.
constexpr size_t kTrialBytes = 2 * kBlockBytes;

// What lies beyond the doubles is likely to be another core's work.
size_t ahead_bytes_for(size_t bytes_left) { return bytes_left > kBlockBytes ? kBlockBytes : 0; }

void prefetch_first_block(ByteView bytes) {
  for (size_t at = 0; at < std::min(bytes.size(), kBlockBytes); at += kCacheLineBytes)
    __builtin_prefetch(&bytes[at]);
}

// Packs the first block of `doubles`. The bytes written, if they fit.
std::optional<size_t> pack_first(const Kernels& kernels, ByteView doubles,
                                 std::span<std::byte> out) {
  constexpr size_t kMostBytes = PackedBlock::kHeaderBytes + kBlockBytes;
  const size_t count = std::min(doubles.size(), kBlockBytes) / sizeof(double);
  if (count == kBlockElements && out.size() >= kMostBytes)
    return kernels.pack_block(doubles.data(), count, ahead_bytes_for(doubles.size()), out.data());
  std::byte whole[kBlockBytes] = {};
  std::byte packed[kMostBytes];
  std::memcpy(whole, doubles.data(), count * sizeof(double));
  const size_t bytes = kernels.pack_block(whole, count, 0, packed);
  if (bytes > out.size()) return std::nullopt;
  std::memcpy(out.data(), packed, bytes);
  return bytes;
}

}  // namespace

std::optional<size_t> pack(ByteView doubles, std::span<std::byte> out) {
  if (doubles.empty() || doubles.size() % sizeof(double) != 0) return std::nullopt;
  prefetch_first_block(doubles);
  prefetch_first_block(out);
  const Kernels& kernels = dispatched_kernels();
  size_t written = 0;
  for (size_t read = 0; read < doubles.size();) {
    const auto bytes = pack_first(kernels, doubles.subspan(read), out.subspan(written));
    if (!bytes) return std::nullopt;
    written += *bytes;
    read = std::min(read + kBlockBytes, doubles.size());
    const bool on_trial = read < std::min(kTrialBytes, doubles.size());
    if (!on_trial && written >= read - read / kLeastGainDivisor) return std::nullopt;
  }
  return written;
}

bool unpack(ByteView packed, std::span<std::byte> doubles) {
  if (doubles.size() % sizeof(double) != 0) return false;
  prefetch_first_block(packed);
  prefetch_first_block(doubles);
  const Kernels& kernels = dispatched_kernels();
  for (; doubles.size() >= kBlockBytes; doubles = doubles.subspan(kBlockBytes)) {
    if (!kernels.unpack_block(packed, kBlockElements, ahead_bytes_for(doubles.size()),
                              doubles.data()))
      return false;
  }
  if (!doubles.empty()) {
    std::byte whole[kBlockBytes];
    if (!kernels.unpack_block(packed, doubles.size() / sizeof(double), 0, whole)) return false;
    std::memcpy(doubles.data(), whole, doubles.size());
  }
  return packed.empty();
}

bool seem_mostly_zeros(ByteView doubles) {
  const size_t count = doubles.size() / sizeof(double);
  // An odd stride, so that it seldom falls in with a structure of the data.
  const size_t stride = (count / kZeroSamples - 1) | 1;
  size_t zeros = 0;
  for (size_t k = 0; k < kZeroSamples && count >= kBlockElements; ++k)
    zeros += load<uint64_t>(doubles.data(), k * stride + stride / 2) == 0;
  return are_mostly_zeros(zeros);
}

}  // namespace lc::sum
