#pragma once

// How long a channel's packets may be. A wrong MTU loses long packets and passes short ones. So
// does a full queue whose other packets are short, and a faulty card may damage only long ones.
// Nothing tells these apart, but short packets get through all of them.
//
// So a channel in trouble *steps down* to shorter packets, without asking why. It steps up again
// when a ping of the longer size is answered, which after any other trouble takes one round trip.
// While full length does not pass, every other ping tries a *medium* one. Most wrong MTUs are only
// a tunnel's header short, and among loss TCP's speed goes with the length of its packets.

#include <vector>

#include "base/types.hpp"

namespace lc::net {

// Every handshake fits into this, and heartbeats are about as long.
inline constexpr uint32_t kShortestPacketBytes = 144;

class PacketLimit {
 public:
  bool is_short() const { return step_ > 0; }
  // For the payload of one packet. SIZE_MAX unless it is short.
  size_t payload_bytes() const;
  void step_down(Time now);

  // Whether a ping is to go now, with `pinged_at` as its time.
  bool begin_ping(Time pinged_at);
  // Its length, where packets without a limit have `full_bytes`.
  uint32_t ping_bytes(uint32_t full_bytes) const;
  // Whether so many in a row have had no answer that the user should hear of it.
  bool is_lasting() const;
  // It may be for any ping.
  void handle_pong(Time pinged_at, Time now);

 private:
  void go_to(size_t step, Time now);
  bool tries_medium(size_t ping) const {
    return step_ == 1 && ping < medium_from_ && ping % 2 == 1;
  }
  bool is_medium() const { return medium_from_ != SIZE_MAX; }

  size_t step_ = 0;
  size_t medium_from_ = SIZE_MAX;  // How many pings had gone when a medium one was answered.
  Time changed_at_ = -kNever / 2;
  Duration hold_{0};  // Before the first ping of full length.
  Time ping_at_{};
  std::vector<Time> pings_;  // Since the change.
};

}  // namespace lc::net
