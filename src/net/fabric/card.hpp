#pragma once

// What the transport needs of a network card. Port answers with libfabric, and the tests with a
// fabric that is as unkind as libfabric's manual allows.
//
// Packets and writes are reliable, and may arrive in any order. So may the bytes of one write: they
// are all there only once the receiver has been given the write's data.

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "net/auth.hpp"

namespace lc::net::fabric {

inline constexpr size_t kPacketBytes = 8 * kKiB;

// The way to a peer.
struct Route {
  uint64_t address = 0;
  JobRank peer = 0;
};

// A place in a process's memory, as its peers name it.
struct Target {
  uint64_t address = 0;
  uint64_t key = 0;
};

// Memory that the card may touch. Dropping this need not stop peers from writing there.
struct Region {
  virtual ~Region() = default;
  Target target_of(const std::byte* data) const {
    return {reinterpret_cast<uintptr_t>(data) - origin, key};
  }

  void* descriptor = nullptr;
  uint64_t key = 0;
  uintptr_t origin = 0;  // The address that peers call zero.
};

enum class Access : uint8_t { kSource, kSourceAndTarget };

class Card {
 public:
  // The card's record of a write, which lies within the caller's.
  struct Scratch {
    alignas(uint64_t) std::array<std::byte, 104> bytes;
  };

  // Its methods must neither throw nor call `progress`.
  class Client {
   public:
    virtual ~Client() = default;
    virtual void on_packet(ByteView packet) = 0;
    // Somebody says that a write has arrived. The first is only a hint that the second will follow.
    virtual void prefetch_landed(uint64_t /*data*/) {}
    virtual void on_landed(uint64_t data) = 0;
    // The sources of our write will not be read again.
    virtual void on_written(Scratch& write) = 0;
    virtual void on_failed(JobRank peer, const std::string& why) = 0;
    // What the card takes for this peer from now on may go over a new connection.
    virtual void on_connecting(JobRank /*peer*/) {}
  };

  struct Source {
    ByteView bytes;
    void* descriptor = nullptr;
  };
  struct Write {
    Route to;
    Scratch* scratch = nullptr;     // The card's, until on_written.
    std::array<Source, 2> sources;  // They land back to back. The second may be empty.
    Target target;
    uint64_t data = 0;       // Within `data_mask`.
    bool is_silent = false;  // It has no data, and its receiver is told nothing.
  };

  virtual ~Card() = default;
  virtual std::string_view name() const = 0;
  // If not, the processor moves its bytes, and it may crawl.
  virtual bool is_hardware() const = 0;
  // The bits of a write's data that arrive: the lower 32, or all.
  virtual uint64_t data_mask() const = 0;
  virtual Bytes address() const = 0;
  // Must precede every call below. Packets need not pass between cards whose tags differ. Of a
  // packet, a card with another key learns only the header.
  virtual void start(Client& client, uint64_t tag, const JobKey& key) = 0;
  // Nothing if that is not the address of a card like this one.
  virtual std::optional<Route> route_to(JobRank peer, ByteView address) = 0;
  // Throws if it cannot. A region must be dropped before its card.
  virtual std::unique_ptr<Region> register_memory(std::span<std::byte> bytes, Access access) = 0;

  // For these two, false means: try again later. A packet is copied.
  virtual bool send(Route to, ByteView packet) = 0;
  virtual bool write(const Write& write) = 0;

  // Tells the client what has happened, and returns whether anything has.
  virtual bool progress() = 0;
  // Returns at once if `progress` has work. Sleeps only briefly if the card cannot say when it has.
  // Returns whether `other_fd` is readable, which ends the sleep too.
  virtual bool sleep(Duration timeout, int other_fd) = 0;
  // Afterwards the card touches no memory, whatever keys the peers still hold.
  virtual void close() = 0;
  // If so, its regions must be dropped before it closes. Otherwise they should outlast that.
  virtual bool binds_regions() const { return false; }
};

// For when a card must be called again, and no descriptor will say so.
inline constexpr Duration kBlindSleep = std::chrono::microseconds(500);

}  // namespace lc::net::fabric
