#pragma once

// Sends the agreement's frames: for rows that take no datagram, and for datagrams that were lost.
// A node's first process does it for the whole node, with no copies and no receipts, since the
// boards show what any of its players has made. So the other ranks need no connections.
//
// A node that lacks a message soon holds up all others. So when nothing has moved between two
// looks, all that may be missing goes again, reliably, and so only once. That is every agreement
// that is open, and the last window of those that have committed: their votes may still be needed.

#include <bitset>

#include "script/player.hpp"

namespace lc::runtime {

class Losses {
 public:
  // As long as TCP itself waits before it sends again.
  static constexpr Duration kLookPeriod = std::chrono::milliseconds(20);
  // A communicator's first operation takes frames, and so makes the connections. A process
  // that exits after a loss would have no time to dial.
  static constexpr Seq kOpening = 1;

  explicit Losses(const protocol::Ledger& ledger) : ledger_(ledger) {}

  // For every agreement, in order. Its buffers must last for script::kAgreementsKept operations.
  void watch(const script::Play& play);
  // Whether all that has been watched has arrived, or has been sent again.
  bool is_settled() const { return settled_ >= latest_; }

  // Offers `carrier` each row once, soon after it is done. All are before the commit.
  void offer_new(script::Carrier& carrier);
  // Returns whether anything has moved since the last look.
  bool look(script::Carrier& reliable);
  // Without waiting for a standstill.
  void send_again(script::Carrier& reliable);

 private:
  // How far the node has come.
  struct Mark {
    Seq committed = 0;
    size_t rows_done = 0;  // Of the operations after that.

    bool operator==(const Mark&) const = default;
  };

  using Rows = std::bitset<256>;
  struct Watched {
    Rows offered;
    Rows sent_again;
    script::Play play;
  };

  Mark mark() const;
  void send_once(Seq after, Rows Watched::*sent, script::Carrier& carrier);

  const protocol::Ledger& ledger_;
  std::array<Watched, script::kAgreementsKept> watched_;
  Seq all_offered_ = 0;
  Seq latest_ = 0;
  Seq settled_ = kOpening;
  Mark at_last_look_;
};

}  // namespace lc::runtime
