#pragma once

// Frames as a stream of bytes, with no I/O. Each is a prefix, the head, and the body.
//
// Each part is verified before it is used. The prefix has a MAC under the stream's own key, and
// holds keyed digests of the head and the body. So whoever is on the path can neither change a
// frame nor move it to another stream. The head's digest includes the frame's number in the stream,
// so a frame that is missing or repeated counts as damage too.
//
// A stream outlives its connections. Every prefix says how many frames of the other direction have
// been received, and the sender keeps the rest. A new connection opens with a *resume* frame from
// each end, which says the same, and the stream goes on from there: each frame is delivered once.
// Bodies are kept by reference. One whose memory has been reused meanwhile, as after a failed
// collective, no longer has its checksum, and only its head is sent again.
//
// A long body that is sent again goes in *parts*, each followed by a checksum of its own. The
// receiver keeps those that were right, and its resume frame says how many bytes that is. So a body
// of any length gets through a path on which connections are short-lived.

#include <sys/uio.h>

#include "base/fifo.hpp"
#include "net/body_key.hpp"
#include "net/socket_write.hpp"

namespace lc::net {

enum class FrameKind : uint16_t {
  kData,
  kWithdrawn,  // Data that has lost its body.
  // The rest are nothing but a prefix.
  kAcknowledgement,
  kAcknowledgementRequest,
  kResume,  // The only kind that takes no number.
};

// For one direction of one lane.
struct StreamKey {
  static StreamKey of(const DigestKey& bodies, const JobKey& key, JobRank from, JobRank to,
                      Lane lane);
  Checksum of_head(ByteView head, uint64_t number) const {
    return digest_of(bodies, head) ^ number;
  }

  const DigestKey& bodies;
  JobKey prefixes{};
};

struct FramePrefix {
  Checksum checksum = 0;  // Of the other fields.
  Checksum head_checksum = 0;
  Checksum body_checksum = 0;
  uint64_t body_bytes = 0;  // In a resume frame: those kept of the next body.
  uint64_t received = 0;    // Frames of the other direction.
  uint32_t head_bytes = 0;
  FrameKind kind = FrameKind::kData;
  uint8_t in_parts = 0;       // The body is, and starts after the bytes that were kept.
  uint8_t short_packets = 0;  // In a resume frame: its sender has a PacketLimit.

  Checksum expected_checksum(const StreamKey& key) const;
  bool is_data() const { return kind < FrameKind::kAcknowledgement; }
};

struct Resume {
  uint64_t kept_bytes = 0;
  bool short_packets = false;
};

// The part of a stream that has not been acknowledged yet.
class FrameQueue {
 public:
  explicit FrameQueue(const StreamKey& key) : key_(key) {}

  // It is not queued.
  FramePrefix resume_frame(uint64_t received, Resume resume = {}) const;
  void push(ByteView head, Body body, FrameKind kind = FrameKind::kData, uint64_t received = 0);
  // Not written yet.
  uint64_t bytes() const { return bytes_; }

  struct Gathered {
    size_t pieces = 0;
    size_t bytes = 0;
  };
  // Points `pieces` at the next bytes to write. They are valid until the queue changes. If there
  // are as many `places`, those say which pieces are worth splicing, and from where.
  Gathered gather(std::span<iovec> pieces, size_t max_bytes, std::span<FilePlace> places = {});
  // Those of them that the queue has copied lie in here.
  ByteView copied() const { return copied_; }
  // Says that the next `count` bytes have been written.
  void pop(size_t count);

  // These three count frames from the start of the stream.
  uint64_t pushed() const { return acknowledged_ + frames_.size(); }
  uint64_t written() const { return acknowledged_ + next_; }
  uint64_t acknowledged() const { return acknowledged_; }
  // Lets go of the first `count` frames of the stream. False if they have not all been written.
  bool acknowledge(uint64_t count);
  // Whether the peer may have any of what is kept.
  bool in_flight() const {
    return next_ > 0 || next_written_ > 0 || (!frames_.empty() && frames_.front().first_byte > 0);
  }
  // Goes back to the first frame that has not been acknowledged, of whose body the peer has
  // `kept_bytes`.
  void rewind(uint64_t kept_bytes = 0);
  // Keeps only the heads. If frames are in flight, `rewind` must come before the next write.
  void withdraw_bodies();

 private:
  struct Frame {
    size_t copied_bytes;  // In `copied_`: the prefix, the head, and a small body.
    Body body;            // A large one.
    // If that goes in parts: where they start, and their checksums as far as they are known.
    uint64_t first_byte = 0;
    std::vector<Checksum> part_checksums;

    uint64_t bytes() const {
      return copied_bytes + body.bytes.size() - first_byte +
             part_checksums.size() * sizeof(Checksum);
    }
  };
  class Gatherer;

  StreamKey key_;
  Fifo<Frame> frames_;
  uint64_t acknowledged_ = 0;
  size_t next_ = 0;            // The first of `frames_` that has not been written in full,
  uint64_t next_written_ = 0;  // and how much of it has.
  Bytes copied_;
  size_t copied_of_first_ = 0;  // Offsets in `copied_`.
  size_t copied_of_next_ = 0;
  uint64_t bytes_ = 0;
};

// Turns one peer's stream back into frames.
class FrameParser {
 public:
  FrameParser(JobRank from, const StreamKey& key) : from_(from), key_(key) {}

  // Where the stream's next bytes belong, if they are part of a body. Reading straight into it
  // saves a copy.
  std::span<std::byte> body_room();
  size_t body_room_bytes() const;
  ByteView body() const { return body_.bytes; }
  // More than the room, if the body is being skipped or comes in parts.
  uint64_t body_missing() const { return body_missing_; }
  // Says that the next `count` bytes were put in body_room(), or were skipped. If they complete
  // the body, the caller may have computed its `checksum`.
  void body_arrived(size_t count, Receiver& receiver, std::optional<Checksum> checksum = {});

  // Takes the stream's next bytes. False if it cannot be followed any further.
  [[nodiscard]] bool feed(ByteView bytes, Receiver& receiver);
  bool broken() const { return damaged_ || refused_; }
  // The receiver threw, so it may have acted on a part of a frame. That cannot be mended.
  bool refused() const { return refused_; }
  // Forgets the unfinished or damaged frame, for a new connection, but keeps its good parts.
  void restart();
  uint64_t kept_bytes() const { return kept_bytes_; }
  // Between connections: lets go of those parts, and of their place.
  void drop_parts() {
    kept_bytes_ = 0;
    body_ = {};
  }

  uint64_t received() const { return received_; }
  // What `received` was after the latest frame of data.
  uint64_t received_at_last_data() const { return received_at_last_data_; }

  // What the prefixes have said.
  struct Feedback {
    uint64_t received = 0;
    std::optional<Resume> resumed;
    bool wants_acknowledgement = false;
  };
  // Since the last call.
  Feedback take_feedback();

 private:
  ByteView feed_body(ByteView bytes, Receiver& receiver);
  ByteView feed_head(ByteView bytes, Receiver& receiver);
  void take_prefix(ByteView bytes, Receiver& receiver);
  void take_head(ByteView head, Receiver& receiver);
  void place_body(ByteView head, Receiver& receiver);
  void begin_part();
  bool take_part();
  bool verify_body(std::optional<Checksum> checksum);
  template <typename Call>
  void call_receiver(Call call);
  void end_frame(ByteView head, Receiver& receiver);
  void forget_frame();

  JobRank from_;
  StreamKey key_;
  bool damaged_ = false;
  bool refused_ = false;
  bool damage_untold_ = false;
  uint64_t received_ = 0;
  uint64_t received_at_last_data_ = 0;
  Feedback feedback_;

  std::optional<FramePrefix> prefix_;
  Bytes held_;  // The prefix or the head, when it must outlast a call to feed.
  Body body_;   // Empty if the body is being skipped.
  uint64_t body_missing_ = 0;

  Bytes part_;  // With its checksum. Empty unless the body comes in parts.
  size_t part_missing_ = 0;
  uint64_t kept_bytes_ = 0;  // While there are any, `body_` outlasts its connection.
};

}  // namespace lc::net
