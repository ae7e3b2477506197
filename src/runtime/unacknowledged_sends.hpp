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
  explicit UnacknowledgedSends(std::shared_ptr<const Group> group) : group_(std::move(group)) {}

  // Counts `body`, which is about to be sent with `message`, until the transport drops its owner.
  // Returns whether to ask for acknowledgements.
  bool add(const protocol::Message& message, net::Body& body);

 private:
  struct Send;

  void remove(Seq seq);
  void publish();

  std::shared_ptr<const Group> group_;
  std::map<Seq, uint32_t> counts_;
};

}  // namespace lc::runtime
