#pragma once

// Where one rank's time in a step's exchange went. A preloaded library keeps the sheet
// (benchmarks/peers/time_sheet.cpp), from Latecomer's timers and from any library's system calls.

#include <array>

#include "base/types.hpp"

namespace lc::bench {

struct TimeSheet {
  enum Kind : uint8_t {
    kHalo,
    kStage,
    kFold,
    kSum,
    kPut,  // With its digest, if it has one.
    kSend,
    kReceive,
    kVerify,
    kCopyOut,
    kPoll,  // Calls to sockets that moved nothing.
    kKinds,
  };

  struct Line {
    Duration own{0};     // By the rank's thread.
    Duration others{0};  // By the process's other threads.
    Duration waited{0};  // By the rank's thread, from its previous work to this.
    int64_t bytes = 0;
    int64_t count = 0;
    Time last_end{0};  // Of a piece of work on at least kLeastBytes. Zero if there was none.
  };
  static constexpr int64_t kLeastBytes = 2048;

  std::array<Line, kKinds> lines;
  Duration waited_at_end{0};
  Duration own_cpu{0};
  Duration others_cpu{0};
};

}  // namespace lc::bench

// Null, unless that library is preloaded.
extern "C" {
[[gnu::weak, gnu::visibility("default")]] void lc_begin_time_sheet();
[[gnu::weak, gnu::visibility("default")]] void lc_end_time_sheet(lc::bench::TimeSheet* sheet);
}
