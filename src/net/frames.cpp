#include "net/frames.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/wire.hpp"

namespace lc::net {
namespace {

// Copying a body this small costs less than two more entries in a system call's vector.
constexpr size_t kCopiedBodyBytes = 512;
constexpr size_t kMaxBytesBeforeBody = kFramePrefixBytes + kMaxHeadBytes;

// How many bytes a frame has before its body, as far as its first bytes, `start`, tell.
size_t bytes_before_body(ByteView start) {
  if (start.size() < kFramePrefixBytes) return kFramePrefixBytes;
  return kFramePrefixBytes + WireReader(start).get<uint32_t>();
}

}  // namespace

void FrameQueue::push(ByteView head, Body body) {
  LC_CHECK(head.size() <= kMaxHeadBytes);
  bytes_ += kFramePrefixBytes + head.size() + body.bytes.size();
  if (runs_.empty() || !runs_.back().body.bytes.empty()) runs_.emplace_back();
  Run& run = runs_.back();

  const size_t copied_before = copied_.size();
  WireWriter out(copied_);
  out.put(static_cast<uint32_t>(head.size()), uint64_t{body.bytes.size()});
  out.put_raw(head);
  if (body.bytes.size() <= kCopiedBodyBytes) {
    out.put_raw(body.bytes);
  } else {
    run.body = std::move(body);
  }
  run.copied_bytes += copied_.size() - copied_before;
}

FrameQueue::Gathered FrameQueue::gather(std::span<iovec> pieces, size_t max_bytes) {
  Gathered gathered;
  std::byte* copied = copied_.data() + copied_popped_;
  for (const Run& run : runs_) {
    for (const auto part : {std::span(copied, run.copied_bytes), run.body.bytes}) {
      if (gathered.pieces == pieces.size() || gathered.bytes == max_bytes) return gathered;
      if (part.empty()) continue;
      const size_t count = std::min(part.size(), max_bytes - gathered.bytes);
      pieces[gathered.pieces++] = {part.data(), count};
      gathered.bytes += count;
    }
    copied += run.copied_bytes;
  }
  return gathered;
}

const Body* FrameQueue::front_body() const {
  return !runs_.empty() && runs_.front().copied_bytes == 0 ? &runs_.front().body : nullptr;
}

void FrameQueue::pop(size_t count) {
  LC_CHECK(count <= bytes_);
  bytes_ -= count;
  while (count > 0) {
    Run& run = runs_.front();
    const size_t of_copied = std::min(count, run.copied_bytes);
    const size_t of_body = std::min(count - of_copied, run.body.bytes.size());
    run.copied_bytes -= of_copied;
    copied_popped_ += of_copied;
    run.body.bytes = run.body.bytes.subspan(of_body);
    count -= of_copied + of_body;
    if (run.copied_bytes == 0 && run.body.bytes.empty()) runs_.pop_front();
  }
  // Moving the rest only once half is gone makes the cost of a byte constant.
  if (2 * copied_popped_ >= copied_.size()) {
    copied_.erase(copied_.begin(), copied_.begin() + std::exchange(copied_popped_, 0));
  }
}

// If the receiver throws, the rest of the bytes fed are lost with it.
template <typename Call>
void FrameParser::call_receiver(Call call) {
  try {
    call();
  } catch (...) {
    broken_ = true;
    throw;
  }
}

std::span<std::byte> FrameParser::body_room() const {
  return body_.bytes.empty() ? body_.bytes : body_.bytes.last(body_missing_);
}

void FrameParser::body_arrived(size_t count, Receiver& receiver) {
  body_missing_ -= count;
  if (body_missing_ > 0) return;
  if (!body_.bytes.empty()) {
    deliver(ByteView(held_).subspan(kFramePrefixBytes), receiver);
  }
  held_.clear();
}

bool FrameParser::feed(ByteView bytes, Receiver& receiver) {
  while (!bytes.empty() && !broken_) {
    bytes = body_missing_ > 0 ? feed_body(bytes, receiver) : feed_head(bytes, receiver);
  }
  return !broken_;
}

ByteView FrameParser::feed_body(ByteView bytes, Receiver& receiver) {
  const size_t count = std::min<uint64_t>(bytes.size(), body_missing_);
  if (!body_.bytes.empty()) std::memcpy(body_room().data(), bytes.data(), count);
  body_arrived(count, receiver);
  return bytes.subspan(count);
}

ByteView FrameParser::feed_head(ByteView bytes, Receiver& receiver) {
  const size_t wanted = bytes_before_body(held_.empty() ? bytes : ByteView(held_));
  broken_ = wanted > kMaxBytesBeforeBody;
  if (broken_) return {};
  if (held_.empty() && wanted <= bytes.size()) {
    begin_frame(bytes.first(wanted), receiver);
    return bytes.subspan(wanted);
  }
  const size_t count = std::min(bytes.size(), wanted - held_.size());
  WireWriter(held_).put_raw(bytes.first(count));
  broken_ = bytes_before_body(held_) > kMaxBytesBeforeBody;
  if (held_.size() == bytes_before_body(held_)) begin_frame(held_, receiver);
  return bytes.subspan(count);
}

void FrameParser::begin_frame(ByteView prefix_and_head, Receiver& receiver) {
  const ByteView head = prefix_and_head.subspan(kFramePrefixBytes);
  body_missing_ = WireReader(prefix_and_head.subspan(sizeof(uint32_t))).get<uint64_t>();
  if (body_missing_ == 0) {
    deliver(head, receiver);
    held_.clear();
    return;
  }
  if (held_.empty()) WireWriter(held_).put_raw(prefix_and_head);
  call_receiver([&] { body_ = receiver.place_body(from_, head, body_missing_); });
  if (body_.bytes.size() >= body_missing_) {
    body_.bytes = body_.bytes.first(body_missing_);
  } else {
    body_ = {};
  }
}

void FrameParser::deliver(ByteView head, Receiver& receiver) {
  call_receiver([&] { receiver.on_frame(from_, head, std::exchange(body_, {})); });
}

}  // namespace lc::net
