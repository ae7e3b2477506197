#pragma once

// Joins two connections of other ranks, whose direct path has stalled, by copying bytes between
// them. It takes no part in them: the ends shake hands, verify and acknowledge through it, so
// losing a relay is like losing any connection.

#include <map>

#include "net/poller.hpp"

namespace lc::net {

class TcpRelay {
 public:
  // `dead_path_timeout` ends a relayed connection that its users could not close.
  explicit TcpRelay(Duration dead_path_timeout) : dead_path_timeout_(dead_path_timeout) {}

  // `target` may still be connecting.
  void open(Fd caller, Fd target);
  // Readable when `advance` has work.
  int fd() const { return poller_.fd(); }
  void advance();

 private:
  // The two ends of a relayed connection have tags that differ in the lowest bit.
  struct End {
    End(Poller& poller, Fd fd, uint64_t tag) : socket(poller, std::move(fd), tag) {}

    PolledSocket socket;
    Bytes unwritten;  // For this socket. While there are any, the other is not read.
    uint32_t events = EPOLLIN;
    bool awaits_challenge = false;
  };

  bool copy(End& from, End& to);
  static bool write(End& to, ByteView bytes);
  static void watch(End& end, const End& other);

  Duration dead_path_timeout_;
  Poller poller_;
  std::map<uint64_t, End> ends_;  // By tag, and so oldest first.
  uint64_t next_tag_ = 0;
  Bytes scratch_;
};

}  // namespace lc::net
