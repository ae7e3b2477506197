#pragma once

// Measures how fast a node's link delivers, from the payloads that arrive.
//
// Payloads are timed in *batches*. A batch is abandoned when the link falls idle, or the program's
// computing would pass for a slow link. Few batches find the link busy throughout, so a rate is one
// of the best of many: not the very best, which may have come in a rush after a stall.

#include <array>

#include "base/types.hpp"

namespace lc::protocol {

class RateMeter {
 public:
  // A payload has been read. Nothing that is still unread can have come before `earliest`.
  void observe(Time now, Time earliest, uint64_t bytes, bool after_idleness) {
    if (after_idleness) return begin_batch(earliest);
    batch_bytes_ += bytes;
    const bool enough = ++batch_payloads_ >= kBatchPayloads && batch_bytes_ >= kLeastBatchBytes;
    if (!enough && batch_bytes_ < kMostBatchBytes) return;
    end_batch(now);
    begin_batch(earliest);
  }
  // What other processes have read from the same link, since the latest payload.
  void observe_others(uint64_t bytes) { batch_bytes_ += bytes; }

  // Both in bytes a nanosecond, and zero until they are known. The first is of the latest few
  // vectors, and the second of a few dozen.
  double recent() const { return recent_; }
  double best() const { return best_; }

 private:
  static constexpr uint32_t kBatchPayloads = 16;
  // With less, a batch would time the messages and not the link.
  static constexpr uint64_t kLeastBatchBytes = 256 * kKiB;
  static constexpr uint64_t kMostBatchBytes = 2 * kMiB;

  // The two highest rates in a group of batches.
  struct Group {
    float highest = 0;
    float second = 0;
  };

  void begin_batch(Time start) {
    batch_start_ = start;
    batch_bytes_ = 0;
    batch_payloads_ = 0;
  }
  void end_batch(Time now);

  Time batch_start_{0};
  uint64_t batch_bytes_ = 0;
  uint32_t batch_payloads_ = 0;
  uint32_t batches_ = 0;
  double recent_ = 0;
  double best_ = 0;
  std::array<Group, 10> groups_{};
};

}  // namespace lc::protocol
