#pragma once

// Finds the ranks that have not entered an overdue operation. Any node may ask for it. The request
// climbs a tree to node 0 and spreads down from there, the lists of absent ranks climb back, and
// node 0 complains if anyone is on them. If nobody is, the operation is merely slow.
//
// That is round zero, for the deadline. Later rounds are *inquiries*, which only inform: node 0
// sends the list down to every node, for `latecomer status`. They travel express, so they need no
// connection and can fail nothing. One that is lost is made good by the next.

#include <map>

#include "protocol/core/node_io.hpp"

namespace lc::protocol {

// A node makes an inquiry this often while it waits for one operation.
inline constexpr Duration kInquiryPeriod = std::chrono::seconds(1);

// What the latest inquiry found.
struct Absentees {
  Seq seq;
  uint32_t round;
  uint32_t count;  // If `ranks` is full, there may be more.
  std::array<Rank, 64> ranks;
};

class AbsenceQuery {
 public:
  // `absentees` may be null.
  AbsenceQuery(const Layout& layout, NodeId self, NodeIo& io, Absentees* absentees)
      : layout_(layout), self_(self), io_(io), absentees_(absentees) {}

  static bool handles(const Message& message);

  void request(Seq seq, uint32_t round);
  void handle_message(NodeId from, const Message& message);
  void forget(Seq seq) { deadlines_.erase(deadlines_.begin(), deadlines_.upper_bound(seq)); }

 private:
  struct Query {
    Seq seq = 0;
    uint32_t round = 0;
    bool requested = false;
    bool called = false;
    uint32_t answers_missing = 0;
    std::vector<Rank> absent;
  };

  NodeId parent() const;
  NodeRange children() const;
  Query* find(Seq seq, uint32_t round);
  void call(Query& query);
  void add(Query& query, ByteView list) const;
  void answer_if_complete(const Query& query);
  void announce(const Query& query);
  void tell(NodeId to, const Query& query, Message::Topic topic);

  const Layout& layout_;
  NodeId self_;
  NodeIo& io_;
  Absentees* absentees_;
  std::map<Seq, Query> deadlines_;
  Query inquiry_;  // The newest.
};

Complaint deadline_missed(std::vector<Rank> absent);

}  // namespace lc::protocol
