#include "runtime/history.hpp"

#include <fmt/format.h>

#include <utility>

namespace lc::runtime {

bool History::is_long_sum(const protocol::Call& call) {
  constexpr uint64_t kLeastElements = 16 * 1024;
  return call.kind == protocol::Kind::kAllreduce && call.count >= kLeastElements;
}

void History::note_long_sum(Duration copying_in) {
  const Record& before = at(latest_ - 1);
  const Time entered = at(latest_).entered;
  const Duration step = entered - std::exchange(last_long_sum_, entered);
  ++pattern_.long_sums;
  pattern_.copying_in += copying_in;
  if (before.succeeded && !is_long_sum(before.call) && before.ended < entered &&
      entered - before.ended < step / 10)
    ++pattern_.long_sums_after_short_call;
}

std::string History::to_text(Time now) const {
  const auto ms = [](Duration time) {
    return std::chrono::duration<double, std::milli>(time).count();
  };
  std::string text;
  for (uint64_t number = latest_ - std::min(latest_, kLength) + 1; number <= latest_; ++number) {
    const Record& record = records_[number % kLength];
    const std::string end =
        record.ended == kNever
            ? "in flight"
            : fmt::format("{} after {:.3f} ms", record.succeeded ? "completed" : "failed",
                          ms(record.ended - record.entered));
    text += fmt::format("  #{} {}: entered {:.3f} ms ago, {}\n", number, describe(record.call),
                        ms(now - record.entered), end);
  }
  return text;
}

}  // namespace lc::runtime
