#pragma once

// The memory that all the rig's processes share: a link for each node, and an inbox for each
// endpoint. It is zero at first.
//
// Whoever starts a transfer books both links, and so knows at once when it is due. The sender's
// link serves payloads in turn. The receiver's is a calendar of *ticks*, each the time of one full
// packet, and a packet takes the first free tick from its arrival on. What is shorter than a packet
// slips in between, and waits for neither. A workload's bursts count from the first payload.

#include <sys/uio.h>

#include <array>
#include <atomic>

#include "rig/shared_files.hpp"

namespace lc::rig {

using EndpointId = uint32_t;

inline constexpr size_t kMostParts = 4;
inline constexpr size_t kInlineBytes = 192;

// Addresses in one process.
struct Parts {
  uint32_t count = 0;
  std::array<iovec, kMostParts> at;

  void add(const void* address, size_t bytes) { at[count++] = {const_cast<void*>(address), bytes}; }
  size_t bytes() const {
    size_t total = 0;
    for (uint32_t index = 0; index < count; ++index) total += at[index].iov_len;
    return total;
  }
};

// Bytes on their way into the process that owns the inbox.
struct alignas(kCacheLineBytes) Transfer {
  enum class Kind : uint8_t { kSend, kWrite, kRead };

  std::atomic<uint64_t> number_after;  // Its place in the inbox, plus one, once it is complete.
  Time due;
  Kind kind;
  bool is_inline;
  bool has_data;
  pid_t source_pid;
  uint64_t data;
  uint64_t bytes;
  void* context;  // Of a read.
  alignas(kCacheLineBytes) std::array<std::byte, kInlineBytes> inlined;
  MappedFile source_file;  // Of the first part.
  Parts source;
  Parts target;  // A send lands in a posted buffer instead.

  // In the inbox's process. Returns false if the source's has ended.
  bool copy_to(const Parts& place) const;
};

struct Inbox {
  static constexpr uint64_t kTransfers = 1024;

  pid_t pid;
  uint32_t node;
  // How many transfers have been started, taken by a card's thread, carried, and forgotten.
  alignas(kCacheLineBytes) std::atomic<uint64_t> started;
  alignas(kCacheLineBytes) std::atomic<uint64_t> taken;
  alignas(kCacheLineBytes) std::atomic<uint64_t> carried;
  alignas(kCacheLineBytes) std::atomic<uint64_t> forgotten;
  std::array<Transfer, kTransfers> transfers;

  Transfer& at(uint64_t number) { return transfers[number % kTransfers]; }
  bool holds(uint64_t number) {
    return at(number).number_after.load(std::memory_order_acquire) > number;
  }
};

class Wire {
 public:
  static Wire& of_job();

  EndpointId open_inbox();
  uint32_t open_inboxes() const { return opened_; }
  // Before the first use of an inbox, so that later ones take no page faults.
  void map_pages(EndpointId id);
  Inbox& inbox(EndpointId id) { return inboxes_[id]; }
  // When the last byte of a transfer that is ready at `start` reaches node `to`.
  Time book(Time start, uint32_t from, uint32_t to, uint64_t bytes);

 private:
  static constexpr uint32_t kMostEndpoints = 2048;
  static constexpr int64_t kCalendarTicks = 1 << 15;

  struct Link {
    alignas(kCacheLineBytes) std::atomic<Time> sending_until;
    // Each holds the latest tick for which it was taken, modulo 2^32.
    alignas(kCacheLineBytes) std::array<std::atomic<uint32_t>, kCalendarTicks> calendar;

    bool take(int64_t tick);
  };

  Time book_arrival(Time arrival, uint32_t to, uint64_t bytes);

  std::atomic<EndpointId> claimed_;
  std::atomic<EndpointId> opened_;
  std::atomic<Time> first_payload_;
  std::array<Link, kMostEndpoints> links_;
  std::array<Inbox, kMostEndpoints> inboxes_;
};

}  // namespace lc::rig
