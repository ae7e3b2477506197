#pragma once

// An engine does not look at communicators that are idle (runtime/served.hpp). It gives each the
// number of a *bell*, which a rank rings once there is something to see. Several may share a bell,
// and a ring is never needed by anybody but the ringer, who may therefore be paused halfway.

#include <array>
#include <atomic>
#include <bit>

#include "base/types.hpp"

namespace lc::shm {

// May live in shared memory, and is zero at first.
class alignas(kCacheLineBytes) Bells {
 public:
  static constexpr uint32_t kCount = 512;

  void ring(uint32_t bell) { words_[bell % kCount / 64] |= uint64_t{1} << bell % 64; }

  // For the engine. Calls `answer` for each bell that has rung since the last time.
  template <typename Answer>
  void answer_all(Answer answer) {
    for (uint32_t word = 0; word < words_.size(); ++word) {
      if (words_[word].load() == 0) continue;
      for (uint64_t rung = words_[word].exchange(0); rung != 0; rung &= rung - 1)
        answer(64 * word + std::countr_zero(rung));
    }
  }

 private:
  std::array<std::atomic<uint64_t>, kCount / 64> words_;
};

}  // namespace lc::shm
