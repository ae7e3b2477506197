#pragma once

#include <optional>

#include "net/channel_id.hpp"
#include "net/frames.hpp"
#include "net/loss_counter.hpp"
#include "net/packet_limit.hpp"
#include "net/poller.hpp"
#include "net/receipt_watch.hpp"
#include "net/send_throttle.hpp"
#include "net/stall_clock.hpp"

namespace lc::net {

// One reliable lane to one peer: its two streams of frames, and the connection that carries them at
// present. Acknowledgements ride on frames, and go alone only if much or long has gone without one.
class TcpChannel {
 public:
  TcpChannel(ChannelId id, JobRank self, const JobKey& key, const DigestKey& body_key)
      : id_(id),
        queue_(StreamKey::of(body_key, key, self, id.peer, id.lane)),
        parser_(id.peer, StreamKey::of(body_key, key, id.peer, self, id.lane)),
        io_(body_key) {}

  ChannelId id() const { return id_; }
  bool connected() const { return connection_.has_value(); }
  bool relayed() const { return connected() && connection_->relayed; }
  // Takes the place of any earlier connection.
  void attach(Poller& poller, Fd socket, bool relayed, Time now);
  void disconnect(Time now);
  // Disconnects from a connection that has ended. Either end may have thrown away what it carried.
  void handle_end(Time now);
  // Disconnects, lets go of the bodies of both directions, and forgets what has failed so far.
  void rest(Time now);
  // Starts the checks, unless they are running.
  void await_answer(Time now);

  void queue(ByteView head, Body body);
  // Does nothing if frames are waiting to be written, which show as well that this end is alive.
  void queue_keepalive();
  void queue_acknowledgement_request();
  // To be called about once a second. Acknowledges what was waiting for that at the last call too.
  void queue_overdue_acknowledgement();
  uint64_t queued_bytes() const { return queue_.bytes(); }
  uint64_t frames_queued() const { return queue_.pushed(); }
  uint64_t frames_acknowledged() const { return queue_.acknowledged(); }
  // Whether to write without waiting for the poller to say that there is room.
  bool can_write() const;
  bool blocked() const { return connected() && connection_->blocked; }
  // Whether the peer has said that it has all the data, and all that it is owed has been written.
  bool drained() const;
  // Read since the peer was last told what has arrived. It keeps them until then.
  uint64_t untold_bytes() const { return untold_bytes_; }

  struct Moved {
    size_t bytes = 0;
    const char* end = nullptr;  // Why the connection has ended, if it has.
    bool closed = false;        // In good order, as when the peer's process ends.
    bool more = false;          // A read has stopped before the socket was empty.
  };
  // Each moves a limited amount, so that other channels get their turn. `scratch` takes whatever is
  // not known to be part of a body.
  Moved write(Time now);
  Moved read(Receiver& receiver, std::span<std::byte> scratch, bool leave_long_body = false);

  // The same two, for another thread. Until the outcome is taken the channel is *busy*, and must
  // not be read or written: the kernel would make the second caller wait in any case.
  bool has_long_write() const;
  bool has_long_read() const;
  DeferredIo& defer_write();
  DeferredIo& defer_read();
  bool busy() const { return busy_; }
  bool io_done() const { return io_.done(); }
  // Waits for it, if need be.
  Moved take_outcome(Receiver& receiver, Time now);

  // Reads all that the kernel holds at this moment.
  void read_remains(Receiver& receiver, std::span<std::byte> scratch);
  // Grows with every frame of data that arrives.
  uint64_t data_received() const { return parser_.received_at_last_data(); }
  uint64_t body_missing() const { return parser_.body_missing(); }
  bool damaged() const { return parser_.broken(); }
  // Whether no other connection could go on with the streams.
  bool beyond_repair() const { return parser_.refused() || malformed_; }

  // Connections in a row that have carried no data although there was some, and since when.
  struct FailedAttempts {
    uint32_t connections = 0;
    Time since{};
    bool crawling = false;  // Some have delivered a few packets before they fell silent.
  };
  FailedAttempts failed_attempts() const {
    return data_moved() == data_moved_then_ ? failed_attempts_ : FailedAttempts{};
  }

  // As Transport::departing_bytes. Nothing once all that was queued has left the machine.
  std::optional<uint64_t> departing_bytes() const;

  struct Health {
    bool stalled = false;     // Receiver::on_stalled is due.
    bool holds_data = false;  // If it is silent: more than acknowledgements are held up.
    Duration silence{0};      // And for how long.
    // An answer is overdue, going by recent ones but allowing `longest_answer_time` at most.
    bool silent = false;
    bool may_flood = false;   // It could not be deafened, so its connection must end now.
    bool needs_ping = false;  // To show what that time is.
  };
  // To be called every kStallCheckPeriod while it needs checks.
  Health check(Time now, Duration longest_answer_time);
  // Of the IP packets that the connection uses, or a little less.
  uint32_t packet_bytes() const;
  // Whether the network has dropped packets of this connection, since the last call.
  bool has_lost_packets() { return connected() && connection_->losses.look(socket()); }
  bool needs_checks() const { return needs_checks_; }

  // While this holds, the checks must go on too.
  bool awaits_receipt() const { return connected() && connection_->receipts.waiting(); }
  // Whether to ask the peer for one now.
  bool begin_asking(Time now) { return connected() && connection_->receipts.begin_asking(now); }
  void handle_receipt(Time asked_at, Receipt receipt, Time now);
  // Nothing while bytes wait to be read.
  std::optional<Receipt> receipt() const;

  // The length of a ping that is to try longer packets now, if one is.
  std::optional<uint32_t> begin_long_ping(Time pinged_at);
  void handle_pong(Time pinged_at, Time now);
  bool lacks_long_packets() const { return limit_.is_lasting(); }
  bool sends_short_packets() const { return limit_.is_short() && !relayed(); }

 private:
  struct Connection {
    Connection(Poller& poller, Fd fd, uint64_t tag) : socket(poller, std::move(fd), tag) {}

    PolledSocket socket;
    bool relayed = false;
    bool resuming = false;  // The peer has yet to say where the stream goes on.
    bool blocked = false;
    bool was_reset = false;  // The kernel says so only once, and then reads as if it were closed.
    uint64_t written_bytes = 0;
    uint64_t data_end_bytes = 0;  // What had been written with the last data.
    uint64_t read_bytes = 0;
    uint64_t progress_bytes = 0;  // At the latest check.
    bool held_up = false;         // The network had taken nothing since the check before.
    bool deaf = false;            // Lest it keep a queue full. It then counts as silent.
    Time open_since = kNever;     // If so, when its path first answered a ping again.
    ReceiptWatch receipts;
    SendThrottle throttle;
    LossCounter losses;
  };

  int socket() const { return connection_->socket.get(); }
  void push(ByteView head, Body body, FrameKind kind);
  Moved write_once(size_t most_bytes, int flags, Time now);
  Moved read_once(Receiver& receiver, std::span<std::byte> scratch);
  Moved note_written(DeferredIo::Outcome outcome, Time now);
  Moved parse(DeferredIo::Outcome outcome, size_t room_bytes, ByteView scratch, Receiver& receiver);
  Moved note_read(Moved moved);
  void take_feedback();
  void resume(Resume peers, Time now);
  bool is_end_to_end() const { return connection_->relayed || connection_->resuming; }
  void measure_progress(Time now);
  Health check_deaf(Time now);
  Health check_receipts(Time now, bool handed_over);
  bool owes_acknowledgement() const { return parser_.received_at_last_data() > told_; }
  bool data_unacknowledged() const { return queue_.acknowledged() < pushed_at_last_data_; }
  bool data_may_be_missing() const {
    return data_unacknowledged() && confirmed_ < pushed_at_last_data_;
  }
  bool data_unwritten() const { return queue_.written() < pushed_at_last_data_; }
  uint64_t data_moved() const;

  ChannelId id_;
  std::optional<Connection> connection_;
  FrameQueue queue_;
  FrameParser parser_;
  bool malformed_ = false;
  DeferredIo io_;
  bool busy_ = false;

  uint64_t pushed_at_last_data_ = 0;
  uint64_t pushed_at_last_request_ = 0;
  // Frames that the peer's machine has taken, as far as is known before the peer resumes.
  uint64_t confirmed_ = 0;
  bool ended_directly_ = false;  // The peer may not know that, and think its data is here.
  uint64_t told_ = 0;            // The count of received frames that the peer was last sent.
  uint64_t untold_bytes_ = 0;
  bool acknowledgement_is_old_ = false;

  PacketLimit limit_;
  std::pair<uint64_t, uint64_t>
      resumed_at_;  // A frame, and the bytes of it that the peer had kept.
  uint32_t fruitless_resumes_ = 0;

  FailedAttempts failed_attempts_;
  uint64_t data_moved_then_ = 0;
  bool needs_checks_ = false;
  StallClock clock_;
  Time pinged_at_ = -kNever / 2;  // Of the latest pong.
  bool was_silent_ = false;       // At the last check.
  Duration ping_trip_{0};
};

}  // namespace lc::net
