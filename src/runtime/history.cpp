#include "runtime/history.hpp"

#include <fmt/format.h>

namespace lc::runtime {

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
