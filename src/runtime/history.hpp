#pragma once

#include <array>

#include "protocol/core/operation.hpp"
#include "status/report.hpp"

namespace lc::runtime {

// A rank's latest calls on one communicator, for finding out what went wrong, and the pattern of
// all its calls, for advice.
class History {
 public:
  void note_entered(uint64_t number, const protocol::Call& call, Time now) {
    latest_ = number;
    at(number) = {call, now};
  }
  void note_ended(uint64_t number, bool succeeded, Time now) {
    if (number + kLength <= latest_) return;
    at(number).ended = now;
    at(number).succeeded = succeeded;
  }

  // The latest call, which was a long sum, has taken this long to copy its input, if it had to.
  void note_long_sum(Duration copying_in);
  static bool is_long_sum(const protocol::Call& call);

  const status::CallPattern& pattern() const { return pattern_; }
  // A line for each call, oldest first.
  std::string to_text(Time now) const;

 private:
  static constexpr uint64_t kLength = 32;

  struct Record {
    protocol::Call call;
    Time entered{};
    Time ended = kNever;
    bool succeeded = false;
  };

  Record& at(uint64_t number) { return records_[number % kLength]; }

  std::array<Record, kLength> records_;
  uint64_t latest_ = 0;
  status::CallPattern pattern_;
  Time last_long_sum_{};
};

}  // namespace lc::runtime
