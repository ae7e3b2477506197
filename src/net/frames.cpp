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

FramePrefix sealed(FramePrefix prefix) {
  prefix.checksum = prefix.expected_checksum();
  return prefix;
}

// `copied` starts with the frame's prefix.
void withdraw(std::span<std::byte> copied, Body& body) {
  auto prefix = WireReader(copied).get<FramePrefix>();
  prefix.kind = FrameKind::kWithdrawn;
  prefix.body_bytes = 0;
  copy_bytes(bytes_of(sealed(prefix)), copied.data());
  body = {};
}

void withdraw_if_changed(std::span<std::byte> copied, Body& body) {
  const auto prefix = WireReader(copied).get<FramePrefix>();
  if (!body.bytes.empty() && checksum_of(body.bytes) != prefix.body_checksum)
    withdraw(copied, body);
}

bool is_sound(const FramePrefix& prefix) {
  return prefix.checksum == prefix.expected_checksum() && prefix.kind <= FrameKind::kResume &&
         prefix.head_bytes <= (prefix.is_data() ? kMaxHeadBytes : 0) &&
         (prefix.kind == FrameKind::kData || prefix.body_bytes == 0);
}

}  // namespace

Checksum FramePrefix::expected_checksum() const {
  return checksum_of(bytes_of(*this).subspan(sizeof checksum));
}

FramePrefix resume_frame(uint64_t received) {
  return sealed({.received = received, .kind = FrameKind::kResume});
}

void FrameQueue::push(ByteView head, Body body, FrameKind kind, uint64_t received) {
  LC_CHECK(head.size() <= kMaxHeadBytes);
  const FramePrefix prefix = sealed({.head_checksum = checksum_of(head, pushed()),
                                     .body_checksum = checksum_of_body(body),
                                     .body_bytes = body.bytes.size(),
                                     .received = received,
                                     .head_bytes = static_cast<uint32_t>(head.size()),
                                     .kind = kind});
  const Body small = body.bytes.size() <= kCopiedBodyBytes ? std::exchange(body, {}) : Body{};
  const size_t copied_bytes = sizeof prefix + head.size() + small.bytes.size();
  // Memory is had first, so that a lack of it leaves no part of a frame in the stream.
  if (copied_.capacity() < copied_.size() + copied_bytes)
    copied_.reserve(2 * copied_.size() + copied_bytes);
  frames_.push_back({copied_bytes, std::move(body)});
  WireWriter out(copied_);
  out.put(prefix);
  out.put_raw(head);
  out.put_raw(small.bytes);
  bytes_ += frames_.back().bytes();
}

FrameQueue::Gathered FrameQueue::gather(std::span<iovec> pieces, size_t max_bytes) {
  Gathered gathered;
  std::byte* copied = copied_.data() + copied_of_next_;
  const std::byte* end_of_piece = nullptr;
  uint64_t skip = next_written_;
  for (auto frame = frames_.begin() + static_cast<ptrdiff_t>(next_); frame != frames_.end();
       copied += frame++->copied_bytes) {
    for (std::span<std::byte> part : {std::span(copied, frame->copied_bytes), frame->body.bytes}) {
      const size_t skipped = std::min<uint64_t>(skip, part.size());
      skip -= skipped;
      part = part.subspan(skipped, std::min(part.size() - skipped, max_bytes - gathered.bytes));
      if (part.empty()) continue;
      if (part.data() != end_of_piece) {
        if (gathered.pieces == pieces.size()) return gathered;
        pieces[gathered.pieces++] = {part.data(), 0};
      }
      pieces[gathered.pieces - 1].iov_len += part.size();
      end_of_piece = part.data() + part.size();
      gathered.bytes += part.size();
      if (gathered.bytes == max_bytes) return gathered;
    }
  }
  return gathered;
}

void FrameQueue::pop(size_t count) {
  LC_CHECK(count <= bytes_);
  bytes_ -= count;
  next_written_ += count;
  for (; next_ < frames_.size() && next_written_ >= frames_[next_].bytes(); ++next_) {
    next_written_ -= frames_[next_].bytes();
    copied_of_next_ += frames_[next_].copied_bytes;
    frames_[next_].body.until_written.reset();
  }
}

bool FrameQueue::acknowledge(uint64_t count) {
  if (count > written()) return false;
  for (; acknowledged_ < count; ++acknowledged_, --next_) {
    copied_of_first_ += frames_.front().copied_bytes;
    frames_.pop_front();
  }
  // Moving the rest only once half is gone makes the cost of a byte constant.
  if (2 * copied_of_first_ >= copied_.size()) {
    copied_of_next_ -= copied_of_first_;
    copied_.erase(copied_.begin(), copied_.begin() + std::exchange(copied_of_first_, 0));
  }
  return true;
}

void FrameQueue::rewind() {
  next_ = next_written_ = bytes_ = 0;
  copied_of_next_ = copied_of_first_;
  std::span<std::byte> copied = std::span(copied_).subspan(copied_of_first_);
  for (Frame& frame : frames_) {
    withdraw_if_changed(copied, frame.body);
    copied = copied.subspan(frame.copied_bytes);
    bytes_ += frame.bytes();
  }
}

void FrameQueue::withdraw_bodies() {
  std::span<std::byte> copied = std::span(copied_).subspan(copied_of_first_);
  for (Frame& frame : frames_) {
    if (!frame.body.bytes.empty()) withdraw(copied, frame.body);
    copied = copied.subspan(frame.copied_bytes);
  }
  if (!in_flight()) rewind();
}

// If the receiver throws, the rest of the bytes fed are lost with it.
template <typename Call>
void FrameParser::call_receiver(Call call) {
  try {
    call();
  } catch (...) {
    refused_ = true;
    throw;
  }
}

std::span<std::byte> FrameParser::body_room() const {
  return body_.bytes.empty() ? body_.bytes : body_.bytes.last(body_missing_);
}

void FrameParser::body_arrived(size_t count, Receiver& receiver, std::optional<Checksum> checksum) {
  body_missing_ -= count;
  if (body_missing_ > 0) return;
  damaged_ = !verify_body(checksum);
  if (!damaged_) end_frame(held_, receiver);
}

// In one pass, since a body fits in the cache that it has just been written to.
bool FrameParser::verify_body(std::optional<Checksum> checksum) {
  if (body_.bytes.empty()) return true;
  if ((checksum ? *checksum : checksum_of(body_.bytes)) != prefix_->body_checksum) return false;
  if (body_.checksum != nullptr) *body_.checksum = prefix_->body_checksum;
  return true;
}

bool FrameParser::feed(ByteView bytes, Receiver& receiver) {
  while (!bytes.empty() && !broken()) {
    bytes = body_missing_ > 0 ? feed_body(bytes, receiver) : feed_head(bytes, receiver);
  }
  return !broken();
}

void FrameParser::restart() {
  damage_untold_ |= std::exchange(damaged_, false);
  feedback_.resumed = false;
  forget_frame();
}

FrameParser::Feedback FrameParser::take_feedback() { return std::exchange(feedback_, {}); }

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
  damaged_ = !is_sound(*prefix_);
  if (damaged_) return;
  feedback_.received = std::max(feedback_.received, prefix_->received);
  feedback_.wants_acknowledgement |= prefix_->kind == FrameKind::kAcknowledgementRequest;
  if (prefix_->kind == FrameKind::kResume) {
    feedback_.resumed = true;
    forget_frame();
  } else if (prefix_->head_bytes == 0) {
    take_head({}, receiver);
  }
}

void FrameParser::take_head(ByteView head, Receiver& receiver) {
  damaged_ = checksum_of(head, received_) != prefix_->head_checksum;
  if (damaged_) return;
  body_missing_ = prefix_->body_bytes;
  if (body_missing_ == 0) return end_frame(head, receiver);
  if (held_.empty()) WireWriter(held_).put_raw(head);
  call_receiver([&] { body_ = receiver.place_body(from_, head, body_missing_); });
  if (body_.bytes.size() >= body_missing_) {
    body_.bytes = body_.bytes.first(body_missing_);
  } else {
    body_ = {};
  }
}

// The frame is counted first, so that an answer sent from within on_frame acknowledges it. If it
// comes back withdrawn, it was the sender's memory that had changed, and the link is not to blame.
void FrameParser::end_frame(ByteView head, Receiver& receiver) {
  ++received_;
  if (prefix_->is_data()) received_at_last_data_ = received_;
  const bool withdrawn = prefix_->kind == FrameKind::kWithdrawn;
  call_receiver([&] {
    if (std::exchange(damage_untold_, false) && !withdrawn) receiver.on_damaged(from_);
    if (withdrawn) {
      receiver.on_withdrawn(from_, head);
    } else if (prefix_->is_data() && body_.bytes.size() == prefix_->body_bytes) {
      receiver.on_frame(from_, head, std::move(body_));
    }
  });
  forget_frame();
}

void FrameParser::forget_frame() {
  prefix_.reset();
  held_.clear();
  body_ = {};
  body_missing_ = 0;
}

}  // namespace lc::net
