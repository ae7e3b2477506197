#include "net/frames.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "net/auth.hpp"
#include "net/stale_reads.hpp"

namespace lc::net {
namespace {

// Copying a body this small costs less than two more entries in a system call's vector.
constexpr size_t kCopiedBodyBytes = 512;
// For less, the further system calls cost what the copy would.
constexpr size_t kLeastSplicedBytes = 32 * kKiB;
// Three packets, so that a part has a fair chance wherever a handshake has.
constexpr size_t kPartBytes = 4 * kKiB;

uint64_t parts_in(uint64_t bytes) { return bytes / kPartBytes + (bytes % kPartBytes != 0 ? 1 : 0); }

std::span<std::byte> part_at(const Body& body, uint64_t offset) {
  return body.bytes.subspan(offset, std::min(kPartBytes, body.bytes.size() - offset));
}

FilePlace file_place_of(const Body& body) {
  return body.file_offset == 0 ? FilePlace{} : FilePlace{body.home->file, body.file_offset};
}

FramePrefix sealed(const StreamKey& key, FramePrefix prefix) {
  prefix.checksum = prefix.expected_checksum(key);
  return prefix;
}

void withdraw(FramePrefix& prefix, Body& body) {
  prefix.kind = FrameKind::kWithdrawn;
  prefix.body_bytes = 0;
  body = {};
}

bool is_sound(const StreamKey& key, const FramePrefix& prefix) {
  return prefix.checksum == prefix.expected_checksum(key) && prefix.kind <= FrameKind::kResume &&
         (prefix.in_parts == 0 || prefix.body_bytes <= INT64_MAX) &&
         prefix.head_bytes <= (prefix.is_data() ? kMaxHeadBytes : 0) &&
         (prefix.kind == FrameKind::kData || prefix.kind == FrameKind::kResume ||
          prefix.body_bytes == 0);
}

}  // namespace

StreamKey StreamKey::of(const DigestKey& bodies, const JobKey& key, JobRank from, JobRank to,
                        Lane lane) {
  return {bodies, derive_key(key, "frames", {bytes_of(from), bytes_of(to), bytes_of(lane)})};
}

Checksum FramePrefix::expected_checksum(const StreamKey& key) const {
  const Mac mac = compute_quick_mac(key.prefixes, bytes_of(*this).subspan(sizeof checksum));
  return WireReader(mac).get<Checksum>();
}

FramePrefix FrameQueue::resume_frame(uint64_t received, Resume resume) const {
  return sealed(key_, {.body_bytes = resume.kept_bytes,
                       .received = received,
                       .kind = FrameKind::kResume,
                       .short_packets = resume.short_packets});
}

void FrameQueue::push(ByteView head, Body body, FrameKind kind, uint64_t received) {
  LC_CHECK(head.size() <= kMaxHeadBytes);
  const Checksum of_body = body.bytes.empty() ? 0 : digest_to_send(key_.bodies, body);
  const FramePrefix prefix = sealed(key_, {.head_checksum = key_.of_head(head, pushed()),
                                           .body_checksum = of_body,
                                           .body_bytes = body.bytes.size(),
                                           .received = received,
                                           .head_bytes = static_cast<uint32_t>(head.size()),
                                           .kind = kind});
  const Body small = body.bytes.size() <= kCopiedBodyBytes ? std::exchange(body, {}) : Body{};
  const size_t copied_bytes = sizeof prefix + head.size() + small.bytes.size();
  // Memory is had first, so that a lack of it leaves no part of a frame in the stream.
  if (copied_.capacity() < copied_.size() + copied_bytes)
    copied_.reserve(2 * copied_.size() + copied_bytes);
  frames_.push({copied_bytes, std::move(body)});
  WireWriter out(copied_);
  out.put(prefix);
  out.put_raw(head);
  out.put_raw(small.bytes);
  bytes_ += frames_.back().bytes();
}

// Its methods return false once there is no room for more.
class FrameQueue::Gatherer {
 public:
  Gatherer(std::span<iovec> pieces, std::span<FilePlace> places, size_t max_bytes, uint64_t skip)
      : pieces_(pieces), places_(places), max_bytes_(max_bytes), skip_(skip) {}

  Gathered gathered() const { return gathered_; }

  bool add(std::span<std::byte> bytes, FilePlace file = {}) {
    const size_t skipped = std::min<uint64_t>(skip_, bytes.size());
    skip_ -= skipped;
    bytes = bytes.subspan(skipped, std::min(bytes.size() - skipped, max_bytes_ - gathered_.bytes));
    if (bytes.empty()) return true;
    const bool spliced = file.fd >= 0 && !places_.empty() && bytes.size() >= kLeastSplicedBytes;
    if (spliced || bytes.data() != end_of_piece_) {
      if (gathered_.pieces == pieces_.size()) return false;
      if (!places_.empty())
        places_[gathered_.pieces] =
            spliced ? FilePlace{file.fd, file.offset + skipped} : FilePlace{};
      pieces_[gathered_.pieces++] = {bytes.data(), 0};
    }
    pieces_[gathered_.pieces - 1].iov_len += bytes.size();
    end_of_piece_ = spliced ? nullptr : bytes.data() + bytes.size();
    gathered_.bytes += bytes.size();
    return gathered_.bytes < max_bytes_;
  }

  bool add_body(Frame& frame) {
    if (frame.part_checksums.empty()) return add(frame.body.bytes, file_place_of(frame.body));
    constexpr size_t kStride = kPartBytes + sizeof(Checksum);
    size_t index = skip_ / kStride;
    for (skip_ %= kStride; index < frame.part_checksums.size(); ++index) {
      const uint64_t offset = frame.first_byte + index * kPartBytes;
      const std::span<std::byte> part = part_at(frame.body, offset);
      Checksum& checksum = frame.part_checksums[index];
      if (checksum == kNoChecksum) checksum = checksum_of(part, offset);
      if (!add(part) || !add(std::as_writable_bytes(std::span(&checksum, 1)))) return false;
    }
    return true;
  }

 private:
  std::span<iovec> pieces_;
  std::span<FilePlace> places_;
  size_t max_bytes_;
  uint64_t skip_;
  Gathered gathered_;
  const std::byte* end_of_piece_ = nullptr;
};

FrameQueue::Gathered FrameQueue::gather(std::span<iovec> pieces, size_t max_bytes,
                                        std::span<FilePlace> places) {
  Gatherer gatherer(pieces, places, max_bytes, next_written_);
  std::byte* copied = copied_.data() + copied_of_next_;
  for (size_t index = next_; index < frames_.size(); copied += frames_[index++].copied_bytes) {
    Frame& frame = frames_[index];
    if (!gatherer.add({copied, frame.copied_bytes}) || !gatherer.add_body(frame)) break;
  }
  return gatherer.gathered();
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
    frames_.drop_front();
  }
  // Moving the rest only once half is gone makes the cost of a byte constant.
  if (2 * copied_of_first_ >= copied_.size()) {
    copied_of_next_ -= copied_of_first_;
    copied_.erase(copied_.begin(), copied_.begin() + std::exchange(copied_of_first_, 0));
  }
  return true;
}

// A body that is under way is not read whole each time. If it has changed, the peer finds that out
// at its end, and then keeps none of it.
void FrameQueue::rewind(uint64_t kept_bytes) {
  next_ = next_written_ = bytes_ = 0;
  copied_of_next_ = copied_of_first_;
  std::span<std::byte> copied = std::span(copied_).subspan(copied_of_first_);
  for (size_t index = 0; index < frames_.size(); ++index) {
    Frame& frame = frames_[index];
    auto prefix = WireReader(copied).get<FramePrefix>();
    const ByteView body = frame.body.bytes;
    frame.first_byte = kept_bytes < body.size() && body.size() > kPartBytes ? kept_bytes : 0;
    kept_bytes = 0;
    if (!body.empty() && frame.first_byte == 0 &&
        allowing_stale_reads([&] { return digest_of(key_.bodies, body); }) != prefix.body_checksum)
      withdraw(prefix, frame.body);
    prefix.in_parts = frame.body.bytes.size() > kPartBytes;
    frame.part_checksums.assign(prefix.in_parts ? parts_in(body.size() - frame.first_byte) : 0,
                                kNoChecksum);
    copy_bytes(bytes_of(sealed(key_, prefix)), copied.data());
    copied = copied.subspan(frame.copied_bytes);
    bytes_ += frame.bytes();
  }
}

void FrameQueue::withdraw_bodies() {
  std::span<std::byte> copied = std::span(copied_).subspan(copied_of_first_);
  for (size_t index = 0; index < frames_.size(); ++index) {
    Frame& frame = frames_[index];
    auto prefix = WireReader(copied).get<FramePrefix>();
    if (!frame.body.bytes.empty()) withdraw(prefix, frame.body);
    frame.first_byte = 0;
    frame.part_checksums.clear();
    copy_bytes(bytes_of(sealed(key_, prefix)), copied.data());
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

std::span<std::byte> FrameParser::body_room() {
  return (part_.empty() ? body_.bytes : std::span(part_)).last(body_room_bytes());
}

size_t FrameParser::body_room_bytes() const {
  return !part_.empty() ? part_missing_ : body_.bytes.empty() ? 0 : body_missing_;
}

void FrameParser::body_arrived(size_t count, Receiver& receiver, std::optional<Checksum> checksum) {
  body_missing_ -= count;
  if (!part_.empty()) {
    part_missing_ -= count;
    damaged_ = part_missing_ == 0 && !take_part();
  }
  if (damaged_ || body_missing_ > 0) return;
  kept_bytes_ = 0;
  damaged_ = !verify_body(checksum);
  if (!damaged_) end_frame(held_, receiver);
}

void FrameParser::begin_part() {
  part_missing_ = part_at(body_, kept_bytes_).size() + sizeof(Checksum);
  part_.resize(part_missing_);
}

bool FrameParser::take_part() {
  const ByteView part = ByteView(part_).first(part_.size() - sizeof(Checksum));
  const auto checksum = WireReader(ByteView(part_).last(sizeof(Checksum))).get<Checksum>();
  if (checksum_of(part, kept_bytes_) != checksum) return false;
  copy_bytes(part, part_at(body_, kept_bytes_).data());
  kept_bytes_ += part.size();
  if (body_missing_ > 0) begin_part();
  return true;
}

// In one pass, since a body fits in the cache that it has just been written to.
bool FrameParser::verify_body(std::optional<Checksum> checksum) {
  if (body_.bytes.empty()) return true;
  const sum::WorkTimer timer(sum::TimedWork::kVerify, body_.bytes.size());
  if ((checksum ? *checksum : digest_of(key_.bodies, body_.bytes)) != prefix_->body_checksum)
    return false;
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
  feedback_.resumed.reset();
  forget_frame();
}

FrameParser::Feedback FrameParser::take_feedback() { return std::exchange(feedback_, {}); }

ByteView FrameParser::feed_body(ByteView bytes, Receiver& receiver) {
  const std::span<std::byte> room = body_room();
  const size_t count = std::min<uint64_t>(bytes.size(), room.empty() ? body_missing_ : room.size());
  if (!room.empty()) std::memcpy(room.data(), bytes.data(), count);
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
  damaged_ = !is_sound(key_, *prefix_);
  if (damaged_) return;
  feedback_.received = std::max(feedback_.received, prefix_->received);
  feedback_.wants_acknowledgement |= prefix_->kind == FrameKind::kAcknowledgementRequest;
  if (prefix_->kind == FrameKind::kResume) {
    feedback_.resumed = {prefix_->body_bytes, prefix_->short_packets != 0};
    forget_frame();
  } else if (prefix_->head_bytes == 0) {
    take_head({}, receiver);
  }
}

void FrameParser::take_head(ByteView head, Receiver& receiver) {
  damaged_ = key_.of_head(head, received_) != prefix_->head_checksum;
  if (damaged_) return;
  const bool in_parts = prefix_->in_parts != 0;
  if (!in_parts || body_.bytes.size() != prefix_->body_bytes) kept_bytes_ = 0;
  if (kept_bytes_ == 0) body_ = {};
  if (prefix_->body_bytes == 0) return end_frame(head, receiver);
  if (held_.empty()) WireWriter(held_).put_raw(head);
  if (kept_bytes_ == 0) call_receiver([&] { place_body(head, receiver); });
  body_missing_ = prefix_->body_bytes - kept_bytes_;
  if (!in_parts) return;
  body_missing_ += parts_in(body_missing_) * sizeof(Checksum);
  if (!body_.bytes.empty()) begin_part();
}

void FrameParser::place_body(ByteView head, Receiver& receiver) {
  body_ = receiver.place_body(from_, head, prefix_->body_bytes);
  if (body_.bytes.size() >= prefix_->body_bytes) {
    body_.bytes = body_.bytes.first(prefix_->body_bytes);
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
  if (kept_bytes_ == 0) body_ = {};
  body_missing_ = 0;
  part_.clear();
}

}  // namespace lc::net
