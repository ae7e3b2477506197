#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "node/address.hpp"
#include "protocol/host.hpp"

namespace lc::node {

// Where the engine leaves sums of received pieces for waiting ranks to make. Lives in shared
// memory, and is zero at first. Only the engine knows which places are vacant.
class JobBoard {
 public:
  static constexpr uint32_t kPlaces = 64;
  static constexpr uint64_t kFailed = UINT64_MAX;

  struct Buffer {
    Address address;
    uint64_t bytes;
    sum::Form form;
  };

  struct alignas(kCacheLineBytes) Job {
    sum::Reduction reduction;
    uint32_t count;
    uint32_t input_count;
    Buffer output;  // Afterwards, `bytes` is what was written, or kFailed.
    std::array<Buffer, protocol::Job::kMaxAddends> inputs;
  };

  Job& at(uint32_t place) { return jobs_[place]; }

  void post(uint32_t place) { waiting_.fetch_or(bit(place)); }
  uint32_t waiting() const { return std::popcount(waiting_.load()); }

  std::optional<uint32_t> claim() {
    for (uint64_t waiting = waiting_.load(); waiting != 0;) {
      const uint32_t place = std::countr_zero(waiting);
      if (waiting_.compare_exchange_weak(waiting, waiting & ~bit(place))) return place;
    }
    return std::nullopt;
  }
  void finish(uint32_t place) { finished_.fetch_or(bit(place)); }
  // A bit for each place whose job has finished since the last call.
  uint64_t collect() { return finished_.load() == 0 ? 0 : finished_.exchange(0); }

  static constexpr uint64_t bit(uint32_t place) { return uint64_t{1} << place; }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> waiting_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> finished_;
  std::array<Job, kPlaces> jobs_;
};

}  // namespace lc::node
