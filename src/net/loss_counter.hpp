#pragma once

#include <cstdint>

namespace lc::net {

// Tells whether the network has dropped packets of a TCP connection. Most that TCP sends twice were
// only late, which the peer says when the copy comes. So a packet counts as lost at the look after
// the one that found it sent again.
class LossCounter {
 public:
  // Whether more have turned out to be lost since the last look.
  bool look(int socket);

 private:
  uint32_t resent_ = 0;  // At the last look.
  int64_t lost_ = 0;
};

}  // namespace lc::net
