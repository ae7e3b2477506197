#pragma once

// A baseline's operation ends on each node by itself, when peers may still lack what it has sent.
// If a connection then breaks, the transport must read those payloads again. So their memory is not
// lent again until the peers have acknowledged them. Acknowledgements usually ride on the next
// step's traffic, and asking for them sooner would slow the baseline. They are asked for only when
// they are overdue.

#include <map>

#include "net/transport.hpp"
#include "protocol/core/message.hpp"
#include "runtime/group.hpp"

namespace lc::runtime {

class UnacknowledgedSends : public std::enable_shared_from_this<UnacknowledgedSends> {
 public:
  // Each of a node's engines has one. `engine` is its number.
  UnacknowledgedSends(std::shared_ptr<const Group> group, uint32_t engine)
      : group_(std::move(group)), engine_(engine) {}

  // Counts `body`, which is about to be sent with `message`, until the transport drops its owner.
  void add(const protocol::Message& message, net::Body& body);
  // Whether to ask for acknowledgements. True once for each commit at most.
  bool poll_request();
  // For the main engine. That of a stripe may sleep through any number of short operations.
  void wake_overdue_stripes() const;

 private:
  struct Send;

  bool is_overdue(uint32_t engine) const;
  void remove(Seq seq);
  void publish();

  std::shared_ptr<const Group> group_;
  uint32_t engine_;
  std::map<Seq, uint32_t> counts_;
  Seq committed_at_request_ = 0;
};

}  // namespace lc::runtime
