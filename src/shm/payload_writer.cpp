#include "shm/payload_writer.hpp"

#include <thread>

#include "engine/cache_paths.hpp"
#include "sum/packing.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

CachePath path_to_other_cores(uint64_t bytes, uint32_t local_ranks) {
  static const uint32_t machine_cores = std::thread::hardware_concurrency();
  return engine::path_to_other_cores(bytes, local_ranks, machine_cores);
}

std::span<std::byte> PayloadWriter::room_for(std::span<std::byte> place, uint64_t usual_bytes) {
  const bool streams =
      path_to_other_cores(usual_bytes, memory_.local_ranks()) == CachePath::kToMemory;
  return streams ? scratch(place.size()) : place;
}

std::span<std::byte> PayloadWriter::scratch(uint64_t most_bytes) {
  size_t bytes = most_bytes + kCacheLineBytes;
  if (scratch_bytes_ < bytes) {
    scratch_ = std::make_unique_for_overwrite<std::byte[]>(bytes);
    scratch_bytes_ = bytes;
  }
  void* start = scratch_.get();
  return {static_cast<std::byte*>(std::align(kCacheLineBytes, most_bytes, start, bytes)),
          most_bytes};
}

void PayloadWriter::put(ByteView made, std::byte* place) const {
  if (made.data() == place) return;
  const sum::WorkTimer timer(sum::TimedWork::kPut, made.size());
  copy_lines(place, made, path_to_other_cores(made.size(), memory_.local_ranks()));
}

Seal PayloadWriter::put_sealed(ByteView made, std::byte* place) const {
  if (made.data() == place) return memory_.seal(made);
  const sum::WorkTimer timer(sum::TimedWork::kSeal, made.size());
  const CachePath cache_path = path_to_other_cores(made.size(), memory_.local_ranks());
  return {copy_and_digest(memory_.body_key(), made, place, cache_path),
          sum::seem_mostly_zeros(made)};
}

}  // namespace lc::shm
