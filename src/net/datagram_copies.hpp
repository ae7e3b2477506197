#pragma once

// Makes Lane::kQuick reliable, without I/O.
//
// Its frames go as datagrams, and the sender keeps a copy of each. Every datagram has a number, and
// says which of the peer's latest have arrived, so in an exchange the copies are dropped at no cost
// in packets. Those that are left after a while go over the control connection. The newest always
// does, even if it has arrived: a connection is then found to be cut as soon as if it carried all.

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/types.hpp"

namespace lc::net {

class DatagramCopies {
 public:
  // As long as TCP itself waits before it sends again.
  static constexpr Duration kDelay = std::chrono::milliseconds(20);

  // Which datagrams have come from one peer. They are numbered from 1.
  struct Receipt {
    uint64_t newest = 0;
    uint64_t recent = 0;  // Bit i stands for newest - i.

    void add(uint64_t number);
    bool has(uint64_t number) const;
  };
  struct Header {
    uint64_t number;
    Receipt receipt;
  };
  struct Copy {
    JobRank to;
    uint64_t number;
    Bytes head;
  };

  // Returns what the datagram is to start with. Nothing if the peer has confirmed too few of the
  // last: it then does not get them, or does not answer in kind.
  std::optional<Header> keep(Time now, JobRank to, ByteView head);
  void handle_header(JobRank from, const Header& header);

  // When to take the copies, and send them.
  Time poll_timeout() const { return due_; }
  std::vector<Copy> take();

 private:
  struct Peer {
    uint64_t sent = 0;
    Receipt received;
    std::vector<Copy> copies;
  };

  std::unordered_map<JobRank, Peer> peers_;
  Time due_ = kNever;
};

}  // namespace lc::net
