#pragma once

// How the two ends of a connection prove that they hold the job's key, with no I/O.
//
// The *acceptor* opens with a Challenge. The *dialer* answers with a Hello, which names both ranks
// and the lane. The acceptor, if it wants the connection, ends with a Welcome. The last two carry a
// MAC over a fresh nonce of each side, so a recorded handshake is of no use. No frame is sent
// before the Welcome: until then, either end may drop the connection and lose nothing.
//
// With a *relay*, the first handshake is with the relay, in a Hello that names it as the way to the
// peer. What follows its Welcome is the peer's own Challenge.

#include <optional>

#include "net/auth.hpp"
#include "net/channel_id.hpp"
#include "net/socket.hpp"

namespace lc::net {

struct Challenge {
  uint64_t magic;  // Tells the dialer at once if it has reached some other service.
  Nonce nonce;
  WindowScales scales{};  // At the acceptor's end.
};

// After a damaged SYN or SYN-ACK, one end may take a window of 64 KiB for one of 64 bytes, for
// good. Whoever opened a connection asks this of the first Challenge that comes on it.
bool has_sound_window_scales(int socket, const Challenge& challenge);

struct Hello {
  JobRank from;
  JobRank to;
  JobRank via;  // A relay, or else the same as `to`.
  uint32_t lane;
  Nonce nonce;
  Mac mac;
};

struct Welcome {
  Mac mac;
};

class Handshake {
 public:
  Handshake(JobRank self, const JobKey& key) : self_(self), key_(key) {}

  // The acceptor's part.
  static Challenge challenge();
  bool is_authentic(const Challenge& challenge, const Hello& hello) const;
  std::optional<ChannelId> check_hello(const Challenge& challenge, const Hello& hello) const;
  bool check_relay_request(const Challenge& challenge, const Hello& hello) const;
  Welcome welcome(const Hello& hello) const;

  // The dialer's part.
  std::optional<Hello> hello(const Challenge& challenge, ChannelId channel,
                             std::optional<JobRank> relay = std::nullopt) const;
  bool check_welcome(const Hello& hello, const Welcome& answer) const;

 private:
  Mac hello_mac(const Challenge& challenge, const Hello& hello) const;

  JobRank self_;
  JobKey key_;
};

}  // namespace lc::net
