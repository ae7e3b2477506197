#pragma once

// Finds the ranks that have not entered an overdue operation. Any node may start the query. The
// request goes up a tree to node 0 and is broadcast down from there. The lists of absent ranks are
// gathered back up, and node 0 fails the communicator if they name anyone. If they are empty, the
// operation is only slow.
//
// Round zero enforces LATECOMER_DEADLINE in this way. Later rounds are *status queries*, which fail
// nothing: node 0 broadcasts the list, and `latecomer status` shows it. They are sent as datagrams,
// so they need no connection, and the next one makes up for any that is lost.

#include <map>

#include "protocol/core/node_io.hpp"

namespace lc::protocol {

// A node that is waiting for an operation starts a status query this often.
inline constexpr Duration kStatusQueryPeriod = std::chrono::seconds(1);

// What the latest status query found.
struct AbsentRanks {
  Seq seq;
  uint32_t round;
  uint32_t count;  // If `ranks` is full, there may be more.
  std::array<Rank, 64> ranks;
};

class AbsenceQuery {
 public:
  // `absentees` may be null.
  AbsenceQuery(const Layout& layout, NodeId self, NodeIo& io, AbsentRanks* absentees)
      : layout_(layout), self_(self), io_(io), absentees_(absentees) {}

  static bool handles(const Message& message);

  void request(Seq seq, uint32_t round);
  void handle_message(NodeId from, const Message& message);
  void forget(Seq seq) {
    if (!deadlines_.empty()) deadlines_.erase(deadlines_.begin(), deadlines_.upper_bound(seq));
  }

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
  AbsentRanks* absentees_;
  std::map<Seq, Query> deadlines_;
  Query status_query_;  // The newest.
};

Complaint deadline_missed(std::vector<Rank> absent);

}  // namespace lc::protocol
