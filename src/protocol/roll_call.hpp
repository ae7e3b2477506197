#pragma once

// Finds the ranks that have not entered an overdue operation. Any node may ask for it. The request
// climbs a tree to node 0 and spreads down from there, the lists of absent ranks climb back, and
// node 0 complains if anyone is on them. If nobody is, the operation is merely slow.

#include <map>

#include "protocol/host.hpp"

namespace lc::protocol {

class RollCall {
 public:
  RollCall(const Layout& layout, NodeId self, Host& host)
      : layout_(layout), self_(self), host_(host) {}

  static bool handles(const Message& message);

  void request(Seq seq);
  void handle_message(NodeId from, const Message& message);
  void forget(Seq seq) { rolls_.erase(rolls_.begin(), rolls_.upper_bound(seq)); }

 private:
  struct Roll {
    bool requested = false;
    bool called = false;
    uint32_t answers_missing = 0;
    std::vector<Rank> absent;
  };

  NodeId parent() const;
  NodeRange children() const;
  void call(Seq seq);
  void answer_if_complete(Seq seq);

  const Layout& layout_;
  NodeId self_;
  Host& host_;
  std::map<Seq, Roll> rolls_;
};

Complaint deadline_missed(std::vector<Rank> absent);

}  // namespace lc::protocol
