#pragma once

#include <optional>

#include "net/channel_id.hpp"
#include "net/frames.hpp"
#include "net/poller.hpp"
#include "net/send_throttle.hpp"
#include "net/stall_clock.hpp"

namespace lc::net {

// One reliable lane to one peer: the frames that wait for it and, once there is one, its
// connection.
class TcpChannel {
 public:
  explicit TcpChannel(ChannelId id) : id_(id), parser_(id.peer) {}

  ChannelId id() const { return id_; }
  bool connected() const { return socket_.has_value(); }
  void attach(Poller& poller, Fd socket);

  void queue(ByteView head, Body body) { queue_.push(head, std::move(body)); }
  uint64_t queued_bytes() const { return queue_.bytes(); }
  // Whether to write without waiting for the poller to say that there is room.
  bool can_write() const { return connected() && !blocked_ && queue_.bytes() > 0; }

  struct Moved {
    size_t bytes = 0;
    const char* end = nullptr;  // Why the connection has ended, if it has.
  };
  // Each moves a limited amount, so that other channels get their turn. `scratch` takes whatever is
  // not known to be part of a body.
  Moved write(Time now);
  Moved read(Receiver& receiver, std::span<std::byte> scratch);
  // Reads all that the kernel holds at this moment.
  void read_remains(Receiver& receiver, std::span<std::byte> scratch);

  // Bytes written that the peer's machine has not acknowledged.
  uint64_t unacknowledged_bytes() const;
  // As Transport::departing_bytes. Nothing once all that was queued has left the machine.
  std::optional<uint64_t> departing_bytes() const;

  enum class Health { kIdle, kWaiting, kStalled, kDead };
  // To be called every kStallCheckPeriod, from a write until it returns kIdle.
  Health check(Time now, Duration dead_path_timeout);
  // Whether an answer is overdue, going by recent ones but allowing `longest_answer_time` at most.
  bool is_silent(Time now, Duration longest_answer_time) const;
  bool needs_checks() const { return needs_checks_; }

 private:
  Moved read_once(Receiver& receiver, std::span<std::byte> scratch, bool& more);
  bool path_is_silent() const;

  ChannelId id_;
  std::optional<PolledSocket> socket_;
  FrameQueue queue_;
  FrameParser parser_;
  bool blocked_ = false;

  bool needs_checks_ = false;
  uint64_t written_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;  // At the latest check.
  StallClock clock_;
  SendThrottle throttle_;
};

}  // namespace lc::net
