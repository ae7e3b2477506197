#pragma once

// Tries whether TCP and UDP pass between addresses of two machines, as the job will use them.

#include <array>
#include <functional>

#include "base/thread.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

// Where a Prober answers, at one of its machine's addresses.
struct ProbeAddress {
  uint32_t ip = 0;
  uint16_t tcp_port = 0;
  uint16_t udp_port = 0;

  auto fields() { return std::tie(ip, tcp_port, udp_port); }
};

// What has come of trying one address from another.
struct ProbeResult {
  enum class Tcp : uint8_t {
    kSilent,
    kUnroutable,
    kRefused,    // Or something else has answered.
    kStalled,    // The connection was made, but a message of several packets has not passed.
    kShortOnly,  // Nor has it yet, but another connection has carried a short one.
    kAnswered,
  };

  Tcp tcp = Tcp::kSilent;
  bool udp_answered = false;

  bool works() const { return tcp == Tcp::kAnswered && udp_answered; }
};

// Answers the probes of others for as long as it lives, on a thread of its own.
class Prober {
 public:
  struct Target {
    JobRank rank;
    std::vector<ProbeAddress> addresses;
  };
  struct Patience {
    Duration once_some_work;  // For each target.
    Duration usual;
    Duration while_stalled;
  };

  // Its sockets have ports of the range, as the job's will.
  Prober(JobRank self, std::span<const uint32_t> ips, net::PortRange ports, const net::JobKey& key);
  ~Prober();

  const std::vector<ProbeAddress>& addresses() const { return addresses_; }
  // By target, then by our address, and then by the target's. After each `slice` that has not been
  // enough it calls `interlude`, whose time does not count, and which may throw.
  std::vector<ProbeResult> probe(std::span<const Target> targets, const Patience& patience,
                                 Duration slice, const std::function<void()>& interlude) const;

 private:
  struct Sockets {
    Fd listener;
    Fd datagrams;
    Fd caller;  // Not `datagrams`: a firewall would let in what looks like answers to its calls.
  };

  void answer() const;

  JobRank self_;
  net::JobKey key_;
  std::vector<ProbeAddress> addresses_;
  std::vector<Sockets> sockets_;
  Fd stop_;
  BackgroundThread thread_;
};

}  // namespace lc::bootstrap
