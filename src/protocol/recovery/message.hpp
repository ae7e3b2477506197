#pragma once

// The control datagrams. The socket below authenticates them and names their sender.

#include <variant>

#include "protocol/recovery/knowledge.hpp"

namespace lc::protocol::recovery {

// "This process runs." It lists communicators in which the sender relies on the receiver, so that
// one who knows that they are over can say so.
struct Heartbeat {
  static constexpr size_t kMaxComms = 128;

  bool wants_reply = false;
  uint64_t serial = 0;  // One that a later heartbeat has overtaken is no sign of life.
  std::vector<CommId> comms;

  bool operator==(const Heartbeat&) const = default;
};

// "This communicator is frozen, and here is what I know."
struct News {
  bool wants_reply = false;
  bool archived = false;  // The sender may no longer act for its node.
  CommId comm = 0;
  Knowledge knowledge;

  bool operator==(const News&) const = default;
};

// The reply to News of a communicator that this process has not joined yet, or has forgotten.
struct Shrug {
  CommId comm = 0;
  bool kept = false;  // The news was a last word, and will be read on joining.

  bool operator==(const Shrug&) const = default;
};

using Message = std::variant<Heartbeat, News, Shrug>;

Bytes encode(const Heartbeat& heartbeat);
Bytes encode(const Shrug& shrug);
Bytes encode(const Knowledge& knowledge);
Bytes encode_news(bool wants_reply, bool archived, CommId comm, ByteView encoded_knowledge);
std::optional<Message> decode_message(ByteView datagram);

// Where datagrams go. Sending never blocks, and may lose them.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  virtual void send(JobRank to, ByteView datagram) = 0;
};

}  // namespace lc::protocol::recovery
