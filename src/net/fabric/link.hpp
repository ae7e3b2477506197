#pragma once

// One reliable lane to one peer over a fabric, with no I/O of its own.
//
// The lane's stream of frames (net/frames.hpp) is cut into numbered *packets*. A packet holds some
// bytes of the stream and may end with an *offer*, which stands for the next stretch of a large
// body: the receiver *pulls* that from the sender's memory straight into the body's place. So no
// process ever writes into another. Packets are taken in order, whatever order they come in, and
// acknowledged once their offer has been pulled. That ends the offer, and opens the window.

#include <map>
#include <optional>

#include "net/auth.hpp"
#include "net/channel_id.hpp"
#include "net/frames.hpp"

namespace lc::net::fabric {

inline constexpr size_t kPacketBytes = 8 * kKiB;

struct Offer {
  uint64_t address = 0;
  uint64_t key = 0;
  uint64_t bytes = 0;  // 0 if there is no offer.
};

struct PacketHeader {
  Mac mac;  // Of the receiver's rank and the rest of the header.
  JobRank from;
  uint16_t lane;
  uint16_t payload_bytes;
  uint64_t number;  // A packet with neither payload nor offer only acknowledges, and takes none.
  uint64_t taken;   // How many packets of the other direction are acknowledged.
  Offer offer;
};

struct Packet {
  PacketHeader header;
  ByteView payload;

  ChannelId channel() const { return {header.from, kReliableLanes[header.lane]}; }
};

struct Credentials {
  JobRank self = 0;
  JobKey key{};

  Mac mac_for(JobRank to, const PacketHeader& header) const;
  // Nothing, unless a rank of the job sent this to us.
  std::optional<Packet> open(ByteView bytes) const;
};

// What a link needs of the fabric. A failure is reported to whoever drives the link, not to it.
class Carrier {
 public:
  virtual ~Carrier() = default;
  // Copies the packet. False means: try again later.
  virtual bool post(JobRank to, ByteView packet) = 0;
  // If not, large bodies are copied into packets like the rest.
  virtual bool can_pull() const = 0;
  // Lets the peer read `body`, and keeps its owner, until the offer in that packet is withdrawn.
  virtual std::optional<Offer> expose(ChannelId to, uint64_t packet_number, Body body) = 0;
  virtual void withdraw(ChannelId to, uint64_t packet_number) = 0;
  // Keeps the owner until nothing more can be written there. False means: try again later.
  virtual bool pull(ChannelId from, const Offer& offer, Body into) = 0;
};

class Link {
 public:
  static constexpr uint64_t kWindowPackets = 32;

  Link(ChannelId id, const Credentials& credentials, Carrier& carrier)
      : id_(id), credentials_(credentials), carrier_(carrier), parser_(id.peer) {}

  ChannelId id() const { return id_; }
  void queue(ByteView head, Body body, FrameKind kind = FrameKind::kData) {
    queue_.push(head, std::move(body), kind);
  }

  void handle_packet(const Packet& packet, Receiver& receiver);
  void handle_pulled(Receiver& receiver);
  // Acknowledgements wait for this, or for a packet to ride on, unless the sender needs them.
  void hasten_acknowledgement() { acknowledge_now_ = taken_ > taken_told_; }

  // Whether `advance` has something to hand to the carrier.
  bool has_work() const;
  // Returns whether the carrier took anything.
  bool advance();

  bool malformed() const { return malformed_ || parser_.broken(); }
  // What the peer has yet to receive, apart from packets that the carrier has copied.
  uint64_t backlog_bytes() const { return queue_.bytes() + offered_bytes_; }
  bool awaits_peer() const { return queue_.bytes() > 0 || acknowledged_ < sent_; }
  uint64_t acknowledged() const { return acknowledged_; }

 private:
  struct Held {
    Bytes payload;
    Offer offer;
  };

  bool can_send_data() const {
    return queue_.bytes() > 0 && sent_ - acknowledged_ < kWindowPackets;
  }
  bool stage();
  Offer fill_staged();
  void handle_acknowledgement(uint64_t taken);
  void take(ByteView payload, const Offer& offer, Receiver& receiver);
  void take_held(Receiver& receiver);
  void finish_packet(bool had_offer);

  ChannelId id_;
  const Credentials& credentials_;
  Carrier& carrier_;

  FrameQueue queue_;
  Bytes staged_;  // The next packet, until the carrier takes it.
  uint64_t sent_ = 0;
  uint64_t acknowledged_ = 0;
  std::deque<std::pair<uint64_t, Offer>> offers_;  // With their packets' numbers.
  uint64_t offered_bytes_ = 0;

  FrameParser parser_;
  uint64_t taken_ = 0;
  uint64_t taken_told_ = 0;
  bool acknowledge_now_ = false;
  std::map<uint64_t, Held> held_;  // Packets that are ahead of their turn, by number.
  std::optional<Offer> pull_;      // Of packet `taken_`.
  bool pull_started_ = false;
  bool malformed_ = false;
};

}  // namespace lc::net::fabric
