#pragma once

// One read or write of a socket, which a transport has prepared for any thread to carry out while
// another goes on using the transport. The kernel's copies are most of what TCP costs a core, so
// this is what lets several cores share a node's traffic.
//
// It has its own copy of whatever the transport may move meanwhile. The socket and the bodies stay
// valid because their channel awaits the outcome before it lets go of either.

#include <sys/uio.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/digest.hpp"
#include "net/socket_write.hpp"

namespace lc::net {

class IoBoard;

class DeferredIo {
 public:
  // Room for the start of the frame that follows a body.
  static constexpr size_t kScratchBytes = kKiB;

  explicit DeferredIo(const DigestKey& body_key) : body_key_(body_key) {}

  // Never blocks. The caller must not touch this object afterwards.
  void run() noexcept;

  // The rest is for the transport. Pieces that lie within `movable` are copied.
  void prepare_write(int socket, std::span<const iovec> pieces, std::span<const FilePlace> places,
                     ByteView movable);
  // `room` is where the next bytes of `body` belong.
  void prepare_read(int socket, std::span<std::byte> room, ByteView body);

  struct Outcome {
    bool wrote = false;
    size_t offered_bytes = 0;
    ssize_t result = 0;
    int error = 0;
    // If a read has completed its body, which was then still in that core's cache.
    std::optional<Checksum> body_checksum;
  };
  bool done() const { return done_.load(std::memory_order_acquire); }
  Outcome await() const;
  ByteView scratch() const { return own_bytes_; }

 private:
  friend class IoBoard;

  void prepare(int socket, bool writes);

  const DigestKey& body_key_;
  IoBoard* board_ = nullptr;  // If it has been posted on one.
  int socket_ = -1;
  std::vector<iovec> pieces_;
  std::vector<FilePlace> places_;
  Bytes own_bytes_;
  ByteView completed_body_;  // If the first piece is filled.
  Outcome outcome_;
  std::atomic<bool> done_ = true;
};

}  // namespace lc::net
