#pragma once

// What send gives to Gloo, and the room in which a receive takes it.

#include <atomic>
#include <chrono>
#include <mutex>

#include "tensors.hpp"

namespace lc::pytorch {

inline constexpr int kNoSender = -1;

// Gloo moves plain bytes, so a message starts with this.
struct Header {
  int32_t type;
  int32_t sender =
      kNoSender;  // So it stays in a receive's room until its message begins to arrive.
  int64_t count;
};

inline int64_t message_bytes(const Tensor& tensor) {
  return static_cast<int64_t>(sizeof(Header) + checked(tensor).nbytes());
}

// Gloo aborts the process if a message is longer than its room, as one of a wider type would be.
inline Tensor room_for(const Tensor& tensor) {
  constexpr int64_t kWidestBytes = 16;
  constexpr int64_t kMostSpareBytes = 1 << 20;
  const int64_t spare = tensor.numel() * (kWidestBytes - tensor.element_size());
  return at::empty({message_bytes(tensor) + std::min(spare, kMostSpareBytes)}, at::kByte);
}

inline Header& header_of(const Tensor& message) {
  return *static_cast<Header*>(message.data_ptr());
}

inline Tensor body_of(const Tensor& message, const Tensor& like) {
  return at::from_blob(&header_of(message) + 1, like.sizes(), like.scalar_type());
}

inline void unpack(const Tensor& message, const Tensor& tensor) {
  const Unobserved unobserved;
  const Header header = header_of(message);
  if (header.type != static_cast<int32_t>(tensor.scalar_type())) {
    throw Error(Error::kOther, c10::str("the tensor to receive is of torch.",
                                        c10::getDtypeNames(tensor.scalar_type()).first,
                                        ", but the one that was sent is not"));
  }
  if (header.count > tensor.numel()) {
    throw Error(Error::kOther, c10::str("the tensor to receive has ", tensor.numel(),
                                        " elements, but ", header.count, " were sent"));
  }
  const Tensor body = body_of(message, tensor);
  if (header.count < tensor.numel()) {  // Gloo allows that.
    const Tensor old = at::empty_like(body);
    copy_values(tensor, old);
    copy_values(old.view(-1).slice(0, header.count), body.view(-1).slice(0, header.count));
  }
  copy_values(body, tensor.variable_data());  // As with Gloo, autograd does not count this write.
}

// How far a message has got. Gloo tells only of its end, and only one who waits for that. But its
// thread fills the room from the front, and so overwrites the marks that are left there.
class Arrival {
 public:
  explicit Arrival(Tensor room) : room_(std::move(room)) {
    header_of(room_) = {};
    for (size_t at = kBytesBetweenMarks; is_in_room(at); at += kBytesBetweenMarks) word(at) = kMark;
  }

  int sender() const { return std::atomic_ref(header_of(room_).sender); }

  // When a call of this has first seen it as far as it is now. It must have begun.
  std::chrono::steady_clock::time_point latest_progress() {
    const std::lock_guard lock(mutex_);
    size_t reached = std::max(reached_, kBytesBetweenMarks);
    while (is_in_room(reached) && std::atomic_ref(word(reached)) != kMark)
      reached += kBytesBetweenMarks;
    if (std::exchange(reached_, reached) != reached) latest_ = std::chrono::steady_clock::now();
    return latest_;
  }

 private:
  static constexpr size_t kBytesBetweenMarks = 16 * 1024;
  static constexpr uint64_t kMark = 0x9e3779b97f4a7c15;

  bool is_in_room(size_t at) const { return at + sizeof kMark <= room_.nbytes(); }
  uint64_t& word(size_t at) const {
    return static_cast<uint64_t*>(room_.data_ptr())[at / sizeof kMark];
  }

  const Tensor room_;
  std::mutex mutex_;
  size_t reached_ = 0;
  std::chrono::steady_clock::time_point latest_;
};

}  // namespace lc::pytorch
