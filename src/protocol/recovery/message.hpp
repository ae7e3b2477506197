#pragma once

// The control datagrams. The socket below authenticates them and names their sender.

#include <variant>

#include "base/codec.hpp"
#include "protocol/recovery/recovery_state.hpp"

namespace lc::protocol::recovery {

// With its seal and headers this fills 576 bytes, which any path carries.
inline constexpr size_t kShortDatagramBytes = 520;

// See LongQueues. In units of Timing.
struct LongQueueNews {
  uint16_t round_trip_units = 0;
  uint16_t units_left = 0;  // For how much longer that counts.

  auto fields() { return std::tie(round_trip_units, units_left); }
  bool operator==(const LongQueueNews&) const = default;
};

// "This process runs." It lists communicators in which the sender relies on the receiver, so that
// one who knows that they are over can say so.
struct Heartbeat {
  static constexpr size_t kMaxComms = (kShortDatagramBytes - 72) / sizeof(CommId);

  bool wants_reply = false;
  // The sender's real time in nanoseconds, made unique. One that a later heartbeat has overtaken is
  // no sign of life.
  uint64_t serial = 0;
  std::vector<CommId> comms;
  bool is_reply = false;  // Which shows that the path works both ways.
  // The sender hears the receiver, all ranks of its node run, and it knows of no failure.
  bool all_is_well = false;
  uint64_t echo = 0;  // See PathDelay.
  LongQueueNews long_queue;
  // Zero if the sender hears the receiver and all ranks of its node run. Else since when they may
  // not.
  uint16_t impaired_units = 0;
  // Zero unless the sender has been paused, and has heard nothing new of the receiver since. It
  // then cannot tell a cut from a pause of the whole job, but the receiver can. This is the serial
  // of the last heartbeat that it has had, or 1.
  uint64_t deaf_after = 0;

  auto fields() {
    return std::tie(wants_reply, serial, comms, is_reply, all_is_well, echo, long_queue,
                    impaired_units, deaf_after);
  }
  bool operator==(const Heartbeat&) const = default;
};

// "Another process of my node runs, but has no core just now."
struct ProxyHeartbeat {
  JobRank starved = 0;
  Time seen_at{};  // By that node's clock. It serves as a serial, whichever proxy sends it.

  auto fields() { return std::tie(starved, seen_at); }
  bool operator==(const ProxyHeartbeat&) const = default;
};

// "Is that process of your node stopped?" Only a yes is answered. See stopped_peers.hpp.
struct StopQuery {
  JobRank subject = 0;
  Time asked_at{};  // By the clock of the process that asks.
  bool is_answer = false;

  auto fields() { return std::tie(subject, asked_at, is_answer); }
  bool operator==(const StopQuery&) const = default;
};

// "That operation has outlasted LATECOMER_DEADLINE on some rank." See stopped_peers.hpp.
struct DeadlineNotice {
  CommId comm = 0;
  Seq seq = 0;

  auto fields() { return std::tie(comm, seq); }
  bool operator==(const DeadlineNotice&) const = default;
};

// A probe that goes to its peer through one or more other processes, the relays, and comes back the
// same way. Nobody keeps anything for it.
struct IndirectProbe {
  CommId comm = 0;
  JobRank peer = 0;
  Time sent_at{};              // By the clock of the process that asks.
  std::vector<JobRank> ahead;  // Where it goes after this leg. Empty as it comes home.

  JobRank take_next_leg() {
    const JobRank next = ahead.front();
    ahead.erase(ahead.begin());
    return next;
  }

  auto fields() { return std::tie(comm, peer, sent_at, ahead); }
  bool operator==(const IndirectProbe&) const = default;
};

// How long ago the trouble began. See Deadline.
struct TroubleAge {
  uint32_t real_ms = 0;
  uint32_t apparent_ms = 0;

  auto fields() { return std::tie(real_ms, apparent_ms); }
  bool operator==(const TroubleAge&) const = default;
};

// "This communicator is frozen, and here is what I know."
struct StateGossip {
  bool wants_reply = false;
  bool archived = false;  // The sender may no longer act for its node.
  CommId comm = 0;
  RecoveryState state;
  TroubleAge age;

  auto fields() { return std::tie(wants_reply, archived, comm, state, age); }
  bool operator==(const StateGossip&) const = default;
};

// From one Courier to another.
struct Parcel {
  struct Bundle {
    Bytes bytes;

    auto fields() { return std::tie(bytes); }
    bool operator==(const Bundle&) const = default;
  };

  // Of a long datagram.
  struct Part {
    uint64_t serial = 0;
    uint8_t index = 0;
    uint8_t count = 0;
    Bytes bytes;

    auto fields() { return std::tie(serial, index, count, bytes); }
    bool operator==(const Part&) const = default;
  };

  // "You have just been sent a datagram of this length." It comes back if that has not arrived. One
  // of no length always comes back, and only shows that the peer runs.
  struct Receipt {
    uint32_t bytes = 0;
    bool is_answer = false;

    auto fields() { return std::tie(bytes, is_answer); }
    bool operator==(const Receipt&) const = default;
  };

  std::variant<Bundle, Part, Receipt> content;

  auto fields() { return std::tie(content); }
  bool operator==(const Parcel&) const = default;
};

// The reply to StateGossip of a communicator that this process has not joined yet, or has
// forgotten.
struct UnknownComm {
  CommId comm = 0;
  bool kept = false;  // The gossip was a final state, and will be read on joining.

  auto fields() { return std::tie(comm, kept); }
  bool operator==(const UnknownComm&) const = default;
};

// "This process will never join that communicator." See withdrawals.hpp.
struct Withdrawal {
  CommId comm = 0;
  bool is_tacit = false;  // Its program has let the time to shrink go by.

  auto fields() { return std::tie(comm, is_tacit); }
  bool operator==(const Withdrawal&) const = default;
};

// "Is that communicator still not frozen on your node?" Only a yes is answered. See quarantine.hpp.
struct Inquiry {
  CommId comm = 0;
  Time began_at{};  // By the clock of the process that asks.
  bool is_answer = false;

  auto fields() { return std::tie(comm, began_at, is_answer); }
  bool operator==(const Inquiry&) const = default;
};

// "My node has taken this many steps, and all are to go on to that goal." See lockstep.hpp.
struct Step {
  CommId comm = 0;
  uint64_t steps = 0;
  uint64_t goal = 0;
  bool wants_reply = false;

  auto fields() { return std::tie(comm, steps, goal, wants_reply); }
  bool operator==(const Step&) const = default;
};

using Message = std::variant<Heartbeat, StateGossip, Parcel, Step, UnknownComm, Withdrawal,
                             IndirectProbe, ProxyHeartbeat, StopQuery, Inquiry, DeadlineNotice>;

Bytes encode(Message message);
Bytes encode(const RecoveryState& state, bool with_results = true);
// The same as for a StateGossip, from a state that is encoded already.
Bytes encode_gossip(bool wants_reply, bool archived, CommId comm, ByteView encoded_state,
                    TroubleAge age = {});
std::optional<Message> decode_message(ByteView datagram);

// Where datagrams go. Sending never blocks, and may lose them. An address may have come from the
// wire, so what is sent to a process that does not exist must be dropped.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  virtual void send(JobRank to, ByteView datagram) = 0;
};

}  // namespace lc::protocol::recovery
