#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "base/types.hpp"

namespace lc {

static_assert(std::endian::native == std::endian::little, "wire formats are little-endian");

// Fields without padding, so that no uninitialised byte reaches the wire.
template <typename T>
concept WireField = std::has_unique_object_representations_v<T>;

class WireWriter {
 public:
  explicit WireWriter(Bytes& out) : out_(out) {}

  template <WireField... T>
  void put(const T&... fields) {
    std::array<std::byte, (sizeof(T) + ...)> joined;
    std::byte* at = joined.data();
    ((std::memcpy(at, &fields, sizeof(T)), at += sizeof(T)), ...);
    put_raw(joined);
  }
  void put_raw(ByteView bytes) {
    if (bytes.empty()) return;
    const size_t at = out_.size();
    out_.resize(at + bytes.size());
    std::memcpy(out_.data() + at, bytes.data(), bytes.size());
  }
  void put_sized(ByteView bytes) {
    put(static_cast<uint32_t>(bytes.size()));
    put_raw(bytes);
  }

 private:
  Bytes& out_;
};

// The same for a buffer that is used again and again. It is written from its start and never made
// shorter, since a vector clears whatever it grows by.
class RoomWriter {
 public:
  explicit RoomWriter(Bytes& room) : room_(room) {}

  template <WireField... T>
  void put(const T&... fields) {
    std::byte* at = extend((sizeof(T) + ...));
    ((std::memcpy(at, &fields, sizeof(T)), at += sizeof(T)), ...);
  }
  void put_raw(ByteView bytes) { copy_bytes(bytes, extend(bytes.size())); }
  ByteView written() const { return {room_.data(), size_}; }

 private:
  std::byte* extend(size_t bytes) {
    size_ += bytes;
    if (size_ > room_.size()) [[unlikely]]
      room_.resize(size_);
    return room_.data() + size_ - bytes;
  }

  Bytes& room_;
  size_t size_ = 0;
};

// Reading past the end yields zeros and clears ok(), so that a decoder checks once, at its end.
class WireReader {
 public:
  explicit WireReader(ByteView in) : rest_(in) {}

  template <WireField T>
  T get() {
    T field{};
    const ByteView bytes = get_raw(sizeof field);
    if (ok_) std::memcpy(static_cast<void*>(&field), bytes.data(), sizeof field);
    return field;
  }
  template <WireField... T>
  void get_into(T&... fields) {
    const ByteView bytes = get_raw((sizeof(T) + ...));
    const std::byte* at = bytes.data();
    if (ok_) {
      ((std::memcpy(static_cast<void*>(&fields), at, sizeof(T)), at += sizeof(T)), ...);
    } else {
      ((fields = T{}), ...);
    }
  }
  ByteView get_raw(size_t count) {
    ok_ = ok_ && count <= rest_.size();
    if (!ok_) return {};
    const ByteView bytes = rest_.first(count);
    rest_ = rest_.subspan(count);
    return bytes;
  }
  ByteView get_sized() { return get_raw(get<uint32_t>()); }

  void fail() { ok_ = false; }

  ByteView rest() const { return rest_; }
  bool ok() const { return ok_; }
  bool finished() const { return ok_ && rest_.empty(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace lc
