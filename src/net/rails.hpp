#pragma once

// A *rail* is a network to which every node has a card of its own. Most jobs have one. A process
// has the same ports on all its rails, so an Endpoint on the first stands for all.

#include <memory>
#include <vector>

#include "net/socket.hpp"

namespace lc::net {

using Rail = uint8_t;
// Each needs a bulk lane.
inline constexpr Rail kMaxRails = 4;

// The addresses of this process and of its peers, on each rail. Cheap to copy.
class Rails {
 public:
  // By rail. Zero where the process has no card, which is never on the first.
  using Ips = std::array<uint32_t, kMaxRails>;

  // Just one. Implicit, so that an address will do wherever rails are asked for.
  Rails(uint32_t ip = 0) : own_{ip} {}
  // `all` is by job rank. `place` is that of this process among its node's.
  Rails(JobRank self, std::vector<Ips> all, uint32_t place = 0);

  uint32_t ip(Rail rail = 0) const { return own_[rail]; }
  // For what can use only one card. A node's processes take turns, and so its engines do.
  uint32_t ip_in_turn() const { return ip(numbers_[place_ % count_]); }
  // Those on which this process has a card.
  std::span<const Rail> own() const { return std::span(numbers_).first(count_); }
  bool are_several() const { return count_ > 1; }
  bool reaches(JobRank peer, Rail rail) const;
  // Where the peer's socket is on that rail, if on the first it is at `first`.
  Endpoint locate(JobRank peer, Rail rail, Endpoint first) const {
    return {rail == 0 ? first.ip : all_->at(peer)[rail], first.port};
  }
  // Of a socket that is bound to one of this process's addresses.
  Rail rail_of(int socket) const;

  // A socket for each of `own`, all with one port. `open` is listen_tcp or bind_udp.
  std::vector<Fd> open_on_each(Fd (*open)(uint32_t, PortRange), PortRange ports) const;

 private:
  Ips own_;
  std::array<Rail, kMaxRails> numbers_{};
  Rail count_ = 1;
  uint32_t place_ = 0;
  std::shared_ptr<const std::vector<Ips>> all_;
};

}  // namespace lc::net
