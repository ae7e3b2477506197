#pragma once

// A *player* is a thread that plays the scripts of one communicator: a rank that waits, or the
// engine's thread. It claims a row that is ready, and finishes it on its own core. It has no
// sockets, threads or clocks, and all that it shares with others is on the boards and in the
// ledger.
//
// A row is *ready* once the rows that it needs are done, its inputs are there, and the ledger has
// come so far. A player looks first at the followers of the rows that it has just finished, whose
// operands are in its cache. Then it looks at the first free row of each queue. The queues alone
// reach every row, so a player may leave whenever it has no claim, as long as another stays.
//
// A row takes three calls, so that the simulator can let time pass between them, and a test can
// pause there: claim, make and finish. One thread at a time may use a Player. If a call throws, its
// row stays claimed, and the communicator must fail.

#include "script/stepping_out.hpp"

namespace lc::script {

class Player {
  struct Progress;

 public:
  // How far to look for a row. Each includes those before it.
  enum class Reach : uint8_t {
    kFollowers,  // Sums, and others only if they are in the queues that the next names.
    kOwnFolds,   // For one that also makes the node's sends. None if the node is out.
    kOwnQueues,  // The common one, and this player's.
    kAllQueues,  // Not before their own ranks have had a chance, if those are waiting too.
  };

  // It must be finished or released, unless the communicator fails.
  struct Claim {
    Progress* progress = nullptr;
    RowId id = 0;

    const Play& play() const;
    const Row& row() const { return play().script->rows()[id]; }
  };

  struct Admission {
    enum class Answer : uint8_t {
      kWanted,     // The members below are set.
      kLater,      // It is early, or another copy is being taken and may yet fail.
      kUnwanted,   // It has come before.
      kOtherCall,  // The sender is in another operation, so this one can never succeed.
      kMalformed,  // No correct peer sends it.
    };

    Answer answer;
    Claim claim;
    Outcome outcome;            // For `finish`.
    std::span<std::byte> room;  // For the body.
  };

  // The engine's thread has no queue but the common one.
  Player(protocol::Ledger& ledger, QueueId queue) : ledger_(ledger), queue_(queue) {}

  // In the order of the operations, within the ledger's window, and both plays of one before any
  // message is admitted.
  void join(Play play);
  // Whether it has joined a play that has not ended. It drops the others.
  bool is_busy();

  // For a player that is idle. A long operation's pieces empty its caches, and then all nodes wait
  // for each row of the agreement, which would take several times as long. This fetches them again.
  void warm_up();

  // Plays one row. Returns its action, or nothing if no row was ready.
  std::optional<Action> play(Reach reach);

  std::optional<Claim> claim(Reach reach);
  // Nothing if the communicator is failing. The row then stays claimed.
  std::optional<Outcome> make(const Claim& claim);
  // Tells the ledger, publishes the outcome, and sends it.
  void finish(const Claim& claim, const Outcome& outcome);

  // These two are for carriers. The head must have been verified.
  Admission admit(const Head& head);
  // The body was damaged or incomplete. The row waits for another copy.
  void release(const Claim& claim);

 private:
  // This player's own notes on a play. They only save it from reading lines again.
  struct Progress {
    Play play;
    std::vector<uint32_t> needs_done;  // By row: so many of its first needs.
    std::vector<uint32_t> passed;      // By queue: so many of its first rows are claimed.
    std::vector<RowId> followers;      // To look at, the last first.
    Outs outs;
    bool is_summoned = false;
  };

  bool has_ended(const Play& play) const;
  void drop_ended();
  std::optional<RowId> claim_follower(Progress& progress) const;
  std::optional<RowId> claim_first(Progress& progress, QueueId queue, size_t end = SIZE_MAX) const;
  std::optional<RowId> claim_own_fold(Progress& progress) const;
  std::optional<RowId> claim_neglected(Progress& progress) const;
  std::optional<RowId> claim_in_queues(Progress& progress, Reach reach) const;
  bool is_ready(Progress& progress, RowId id) const;
  static bool is_settled(Progress& progress, RowId need, bool closes);
  bool ledger_allows(const Play& play, Action action) const;
  bool record(const Play& play, const Row& row, const Outcome& outcome);

  protocol::Ledger& ledger_;
  QueueId queue_;
  Seq last_joined_ = 0;
  std::vector<std::unique_ptr<Progress>> plays_;   // The oldest first.
  std::vector<std::unique_ptr<Progress>> spares_;  // So that a steady step allocates nothing.
  std::vector<Outcome> addends_;
};

inline const Play& Player::Claim::play() const { return progress->play; }

// Gives `carrier` every message of the play so far, because some may have been lost. Any thread may
// do so, also after the play has ended.
void send_again(const Play& play, Carrier& carrier);

}  // namespace lc::script
