#pragma once

// Frames as a stream of bytes, with no I/O. Each is a prefix, the head, and the body.
//
// Each part is verified before it is used. The prefix has a checksum of its own, or a damaged size
// would leave the receiver waiting for bytes that never come. That of the head is seeded with the
// frame's number in the stream, so a frame that is missing or repeated counts as damage too.

#include <sys/uio.h>

#include <deque>

#include "net/transport.hpp"

namespace lc::net {

enum class FrameKind : uint32_t {
  kData,
  kDataWithoutBodyChecksum,  // For hardware that checks from end to end.
};

struct FramePrefix {
  Checksum checksum = 0;  // Of the other fields.
  Checksum head_checksum = 0;
  Checksum body_checksum = 0;
  uint64_t body_bytes = 0;
  uint32_t head_bytes = 0;
  FrameKind kind = FrameKind::kData;

  Checksum expected_checksum() const;
};

// The part of a stream that has not been written yet.
class FrameQueue {
 public:
  void push(ByteView head, Body body, FrameKind kind = FrameKind::kData);
  uint64_t bytes() const { return bytes_; }

  struct Gathered {
    size_t pieces = 0;
    size_t bytes = 0;
  };
  // Points `pieces` at the front of the stream. They are valid until the queue changes.
  Gathered gather(std::span<iovec> pieces, size_t max_bytes);
  // The rest of the body, if the front of the stream is in one that was not copied.
  const Body* front_body() const;
  void pop(size_t count);

 private:
  // Some of `copied_`, then a body. Frames without a body of their own join the next run.
  struct Run {
    size_t copied_bytes = 0;
    Body body;
  };

  std::deque<Run> runs_;
  Bytes copied_;
  size_t copied_popped_ = 0;
  uint64_t bytes_ = 0;
  uint64_t pushed_ = 0;
};

// Turns one peer's stream back into frames.
class FrameParser {
 public:
  explicit FrameParser(JobRank from) : from_(from) {}

  // Where the stream's next bytes belong, if they are part of a body. Reading straight into it
  // saves a copy.
  std::span<std::byte> body_room() const;
  const std::shared_ptr<const void>& body_owner() const { return body_.owner; }
  // More than the room, if the body is being skipped.
  uint64_t body_missing() const { return body_missing_; }
  // Says that the next `count` bytes were put in body_room(), or were skipped.
  void body_arrived(size_t count, Receiver& receiver);

  // Takes the stream's next bytes. False if it cannot be followed any further.
  [[nodiscard]] bool feed(ByteView bytes, Receiver& receiver);
  bool broken() const { return broken_; }

 private:
  ByteView feed_body(ByteView bytes, Receiver& receiver);
  ByteView feed_head(ByteView bytes, Receiver& receiver);
  void take_prefix(ByteView bytes, Receiver& receiver);
  void take_head(ByteView head, Receiver& receiver);
  bool verify_body();
  void end_frame();
  template <typename Call>
  void call_receiver(Call call);
  void deliver(ByteView head, Receiver& receiver);

  JobRank from_;
  bool broken_ = false;
  uint64_t received_ = 0;
  std::optional<FramePrefix> prefix_;
  Bytes held_;  // The prefix or the head, when it must outlast a call to feed.
  Body body_;   // Empty if the body is being skipped.
  uint64_t body_missing_ = 0;
};

}  // namespace lc::net
