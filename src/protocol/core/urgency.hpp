#pragma once

#include <cstddef>
#include <cstdint>

namespace lc::protocol {

// A message's priority on the node's link, highest first.
enum class Urgency : uint8_t {
  kExpress,   // As kControl, but a shortcut that may be lost and that needs no connection.
  kControl,   // No payload. Never waits behind one.
  kUpward,    // Between rows, towards a root.
  kDownward,  // From a root towards the rows, and to substitutes.
  kHalo,
  kContribution,
  kFanOut,
};
inline constexpr size_t kUrgencies = static_cast<size_t>(Urgency::kFanOut) + 1;

}  // namespace lc::protocol
