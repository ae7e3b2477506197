#pragma once

// A *play* is one script in one operation, with all that a player needs for it: its Board, the
// Buffers that hold and reduce its bytes, and the Carrier that takes them to other nodes. The
// library answers those two interfaces with shared memory and sockets, the simulator with samples
// and costs, and the seeded faults with a network that misbehaves.

#include <memory>

#include "protocol/core/operation.hpp"
#include "script/board.hpp"

namespace lc::script {

// The board and the buffers of a play of pieces may serve again once the operation has committed:
// that needs every message to have arrived. An agreement's last messages may be under way, or lost,
// for longer. They have all arrived once the operation this much later is entered.
inline constexpr uint32_t kAgreementsKept = 2 * protocol::kWindow;

// One player's view of the bytes of one play. No method may call the player.
class Buffers {
 public:
  virtual ~Buffers() = default;

  // Whether all local ranks have entered with this call, and this player can read their inputs of
  // the row's piece. For a report, the node must also hold all pieces of the result. It is asked
  // often, and perhaps after the play has ended, when any answer will do.
  virtual bool has_inputs(const Row& row) = 0;

  // Whether the node should wait for its chance to step out (stepping_out.hpp). That must end soon
  // after all local ranks have entered. As above, it is asked often and perhaps too late.
  virtual bool lags() { return false; }

  // Goes through the motions of a message and a sum, and changes nothing: see Player::warm_up.
  virtual void rehearse() {}

  // Reduces `addends`, and the inputs if the row reads them, into a place that is the row's own. No
  // outcome may lie in the program's memory. If there is none, this has complained.
  virtual std::optional<Outcome> reduce(RowId id, const Row& row,
                                        std::span<const Outcome> addends) = 0;

  // The place of a row for a message's body. Nothing if no correct peer sends such a body.
  virtual std::optional<uint64_t> place_for(RowId id, const Row& row, const Content& content) = 0;
  virtual std::span<std::byte> bytes_of(const Outcome& outcome) = 0;

  // The row yields its piece's result, which the ranks may now copy out.
  virtual void keep(const Row& row, const Outcome& outcome) = 0;
  // The row is a vote or the commit, which the ledger is about to learn of. Returns the short
  // result, or nothing if the outcome is unfit, and then this has complained.
  virtual std::optional<ByteView> decide(const Row& row, const Outcome& outcome) = 0;
};

// It names the whole call, and neither sender nor receiver: a result goes on as it came.
struct Head {
  CommId comm = 0;
  Seq seq = 0;
  protocol::Operation operation;
  Label label;
  uint32_t ranks = 0;
  Votes votes = 0;
  Content content;
  NodeId goal = 0;  // Only of a parcel that goes by first ranks: see exchange_script.hpp.
};

struct Body {
  ByteView bytes;
  uint64_t place = 0;  // As in its Outcome.
};

// Moves messages between nodes, and knows nothing of sums. They may come twice and in any order.
//
// To receive, a carrier verifies a head, and asks Player::admit where the body belongs. It puts the
// body there and verifies that copy. Then it calls Player::finish, or else Player::release. It
// keeps a message that is early, and offers it again at the latest when its rank enters that
// operation.
class Carrier {
 public:
  virtual ~Carrier() = default;

  // The body stays where it is until all receivers have it. This may queue, but what it has queued
  // must leave even if the caller's rank goes back to computing. It may not call the player.
  virtual void send(const Head& head, const Body& body, std::span<const Send> sends) = 0;
};

struct Play {
  CommId comm = 0;
  Seq seq = 0;
  protocol::Operation operation;
  std::shared_ptr<const Script> script;
  Board board;
  Buffers* buffers = nullptr;  // These two last until the player has dropped the play.
  Carrier* carrier = nullptr;

  Head head_of(const Row& row, const Content& content) const {
    return {comm, seq, operation, row.label, row.ranks, row.votes, content};
  }
};

}  // namespace lc::script
