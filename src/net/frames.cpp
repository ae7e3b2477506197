#include "net/frames.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "net/auth.hpp"

namespace lc::net {
namespace {

// Copying a body this small costs less than two more entries in a system call's vector.
constexpr size_t kCopiedBodyBytes = 512;

Checksum checksum_of_body(const Body& body) {
  if (body.bytes.empty()) return 0;
  if (body.checksum == nullptr) return checksum_of(body.bytes);
  if (!*body.checksum) *body.checksum = checksum_of(body.bytes);
  return **body.checksum;
}

}  // namespace

Checksum FramePrefix::expected_checksum() const {
  return checksum_of(bytes_of(*this).subspan(sizeof checksum));
}

void FrameQueue::push(ByteView head, Body body, FrameKind kind) {
  LC_CHECK(head.size() <= kMaxHeadBytes);
  FramePrefix prefix{.head_checksum = checksum_of(head, pushed_++),
                     .body_checksum = kind == FrameKind::kData ? checksum_of_body(body) : 0,
                     .body_bytes = body.bytes.size(),
                     .head_bytes = static_cast<uint32_t>(head.size()),
                     .kind = kind};
  prefix.checksum = prefix.expected_checksum();
  bytes_ += sizeof prefix + head.size() + body.bytes.size();
  if (runs_.empty() || !runs_.back().body.bytes.empty()) runs_.emplace_back();
  Run& run = runs_.back();

  const size_t copied_before = copied_.size();
  WireWriter out(copied_);
  out.put(prefix);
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
  broken_ = !verify_body();
  if (!broken_ && !body_.bytes.empty()) deliver(held_, receiver);
  end_frame();
}

// In one pass, since a body fits in the cache that it has just been written to.
bool FrameParser::verify_body() {
  if (body_.bytes.empty() || prefix_->kind == FrameKind::kDataWithoutBodyChecksum) return true;
  if (checksum_of(body_.bytes) != prefix_->body_checksum) return false;
  if (body_.checksum != nullptr) *body_.checksum = prefix_->body_checksum;
  return true;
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
  const size_t wanted = prefix_ ? prefix_->head_bytes : sizeof(FramePrefix);
  const size_t count = std::min(bytes.size(), wanted - held_.size());
  ByteView part = bytes.first(count);
  if (count < wanted) {
    WireWriter(held_).put_raw(part);
    part = held_;
  }
  if (part.size() == wanted && prefix_) {
    take_head(part, receiver);
  } else if (part.size() == wanted) {
    take_prefix(part, receiver);
  }
  return bytes.subspan(count);
}

void FrameParser::take_prefix(ByteView bytes, Receiver& receiver) {
  prefix_ = WireReader(bytes).get<FramePrefix>();
  held_.clear();
  broken_ =
      prefix_->checksum != prefix_->expected_checksum() || prefix_->head_bytes > kMaxHeadBytes;
  if (!broken_ && prefix_->head_bytes == 0) take_head({}, receiver);
}

void FrameParser::take_head(ByteView head, Receiver& receiver) {
  broken_ = checksum_of(head, received_) != prefix_->head_checksum;
  if (broken_) return;
  body_missing_ = prefix_->body_bytes;
  if (body_missing_ == 0) {
    deliver(head, receiver);
    return end_frame();
  }
  if (held_.empty()) WireWriter(held_).put_raw(head);
  call_receiver([&] { body_ = receiver.place_body(from_, head, body_missing_); });
  if (body_.bytes.size() >= body_missing_) {
    body_.bytes = body_.bytes.first(body_missing_);
  } else {
    body_ = {};
  }
}

void FrameParser::end_frame() {
  ++received_;
  prefix_.reset();
  held_.clear();
  body_ = {};
}

void FrameParser::deliver(ByteView head, Receiver& receiver) {
  call_receiver([&] { receiver.on_frame(from_, head, std::exchange(body_, {})); });
}

}  // namespace lc::net
