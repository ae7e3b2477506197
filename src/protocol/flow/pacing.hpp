#pragma once

// What a user chooses about pacing, and what pacers tell each other. See pacer.hpp.

#include <optional>
#include <string_view>

#include "protocol/core/node_io.hpp"

namespace lc::protocol {

struct Pacing {
  enum class Mode : uint8_t {
    kAuto,
    kOff,     // Everything goes to the network at once.
    kStatic,  // Payloads wait only while the link holds a fixed window of them.
  };

  Mode mode = Mode::kAuto;
  uint64_t window_bytes = 0;  // If static.

  // From "auto", "off" or a size such as 256K.
  static std::optional<Pacing> parse(std::string_view text);
};

// The pacing header of every message between engines.
struct Stamp {
  enum class Kind : uint32_t {
    kMessage,
    kNotice,  // Only this header, sent for the sake of its `delay`.
    kScript,  // A script's message follows. In an Envelope, it is the value of the `message`.
  };
  using ShortDuration = std::chrono::duration<uint32_t, std::nano>;
  static constexpr Duration kUnknown = Duration::max();

  Time sent{0};  // By the sender's clock. kNever for a payload that came without a header.
  // The least by which a stamp going the other way has been behind the sender's clock.
  Duration least_lag = kUnknown;
  // How long the latest payload going the other way was delayed. Zero if that has been said.
  ShortDuration delay{0};
  // The sender wants a notice if this payload is delayed for longer. Zero if it wants none.
  ShortDuration tolerance{0};
  uint32_t backlog_bytes = 0;  // What was ahead of the message on the sender's own link.
  Kind kind = Kind::kMessage;

  bool has_message() const { return kind == Kind::kMessage; }
};

}  // namespace lc::protocol
