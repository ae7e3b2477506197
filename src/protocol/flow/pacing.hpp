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
    kStatic,  // Every payload needs a grant, and the window never changes.
  };

  Mode mode = Mode::kAuto;
  uint64_t window_bytes = 0;  // If static.

  // From "auto", "off" or a size such as 256K.
  static std::optional<Pacing> parse(std::string_view text);
};

// The pacing header of every message between engines. A request for a grant, or a grant, is only
// this header.
struct Stamp {
  enum class Kind : uint8_t {
    kMessage,
    kGrantedMessage,
    kAsk,    // The sender holds further payloads until they are granted.
    kGrant,  // May be for no payloads, just to give a lease.
  };
  using ShortDuration = std::chrono::duration<uint32_t, std::nano>;
  static constexpr Duration kUnknown = Duration::max();

  Time sent{0};  // By the sender's clock. Never, if the transport had no room for it.
  // The least by which a stamp going the other way has been behind the sender's clock.
  Duration least_lag = kUnknown;
  // How long the latest payload going the other way has waited. Zero if that has been said.
  ShortDuration delay{0};
  // Of a grant: for this long, further payloads must be asked for. Of an ask: packets were lost.
  ShortDuration lease{0};
  // Of an ask, the size of a payload. Of a message, what was ahead of it on the sender's own link.
  uint32_t bytes = 0;
  uint16_t payloads = 0;  // Asked for, or granted.
  Kind kind = Kind::kMessage;
  Urgency urgency = Urgency::kControl;  // Of what is asked for.

  bool has_message() const { return kind == Kind::kMessage || kind == Kind::kGrantedMessage; }
};

}  // namespace lc::protocol
