#pragma once

// All that recovery knows about one communicator is one value that only grows: a state-based CRDT.
// Two copies merge into one that knows what either knew, in any order and any number of times. So
// there is only one message, "here is what I know", and it may be lost, repeated, reordered or
// relayed by anyone. The state has three parts.
//
// The *facts* need no quorum. They come from frozen ledgers, and bound the last success.
// The *roll call* finds out who is still there.
// The *ballot* is single-decree Paxos among the committee's seats, deciding one Verdict. A promise
// normally reports what its seat has accepted. Here it travels with the highest proposal known,
// which is at least as high, and so is just as safe to propose again.

#include <limits>
#include <optional>
#include <utility>

#include "protocol/core/failure.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/recovery/accusations.hpp"
#include "protocol/recovery/broken_links.hpp"
#include "protocol/recovery/rank_set.hpp"

namespace lc::protocol::recovery {

using Seats = uint32_t;  // A bit for each seat of the committee.

// A round number above the rank that owns the ballot. Zero is no ballot.
using Ballot = uint64_t;
constexpr Ballot ballot_after(Ballot ballot, Rank owner) {
  return ((ballot >> 32) + 1) << 32 | owner;
}
constexpr uint32_t round_of(Ballot ballot) { return ballot >> 32; }
constexpr Rank owner_of(Ballot ballot) { return static_cast<Rank>(ballot); }

struct Verdict {
  Seq last_success = 0;
  // False if some rank is known to have given up waiting, and so has returned another error.
  bool binding = false;
  Complaint complaint{LC_CAUSE_NONE};
  // A rank that is not blamed may shrink if exactly the operations up to here have succeeded on it.
  // That is `last_success`, unless the verdict was made by ranks that had failed some of those.
  std::optional<Seq> shrink_after;

  // For a rank with that outcome, which had returned successes up to `returned` before it.
  bool continues_from(const Outcome& own, Seq returned) const {
    return shrink_after == std::max(returned, std::min(own.given_up_after, own.last_success));
  }
  bool operator==(const Verdict&) const = default;
};

struct RecoveryState {
  static constexpr Seq kUnbounded = std::numeric_limits<Seq>::max();
  static constexpr size_t kMostGone = 64;

  Seq committed = 0;         // Operations up to here succeed everywhere.
  Seq ceiling = kUnbounded;  // Some node will never acknowledge more, so all later ones fail.
  std::optional<Seq> voted;  // By a frozen witness: no commit is higher, no acknowledgement lower.
  // The small results that end at `results_end`, which is the highest number known to have been
  // acknowledged by all. They are all that any node can lack up to there.
  Seq results_end = 0;
  std::vector<Bytes> results;
  bool ended = false;   // A rank has freed the communicator, and `committed` is its last operation.
  bool urgent = false;  // See Timing.
  bool some_node_lags = false;  // It was excused from the roll call, being behind a queue.
  // A rank has given up waiting for the verdict, and fails the operations after this one.
  Seq abandoned_after = kUnbounded;

  Seats awake = 0;  // Frozen, and so taking part.
  // These seven are dropped once there is a proposal, as no new one will be made up.
  RankSet present;  // The roll (roll.hpp): ranks that have heard from a majority of the seats.
  // Ranks that have ended or withdrawn, or that have been found silent for too long. Only
  // the lowest few are kept: they save time, and nothing else depends on them.
  RankSet gone;
  Accusations accusations;
  BrokenLinks links;
  Seats beset = 0;                  // They miss a majority of the seats.
  bool some_node_is_beset = false;  // With or without a seat.
  Complaint complaint{LC_CAUSE_NONE};

  Ballot ballot = 0;
  Seats promised = 0;   // To `ballot`.
  Ballot proposed = 0;  // The ballot of `proposal`.
  Verdict proposal;
  Seats accepted = 0;    // `proposal`, in the ballot `proposed`.
  bool decided = false;  // A majority has accepted `proposal`.

  // Each returns whether anything was learned, and changes nothing if it throws.
  // A roll that outgrows a datagram keeps what is nearest to `own_place`.
  bool merge(const RecoveryState& other, uint32_t own_place = 0);
  bool answer(uint32_t place, uint32_t own_place);
  bool complain(const Complaint& other);
  bool note_gone(const RankSet& ranks);
  bool report(const BrokenLink& link, Seats reporters_seat);

  void propose(Ballot in_ballot, Verdict verdict);

  bool abandoned() const { return abandoned_after != kUnbounded; }
  // Nothing more needs to be learned.
  bool conclusive() const { return decided || ended; }
  // A last success that contradicts no past or future commit, if the facts give one.
  std::optional<Seq> safe_last_success() const;
  // What a rank must return if it stops waiting now. One that `shares_doubt` fails what others have
  // given up on, unless a quorum has agreed otherwise.
  Outcome outcome(bool shares_doubt = false) const;
  // Whether it names only ranks below `rank_count`.
  bool fits(uint32_t rank_count) const;

  void encode(WireWriter& out, bool with_results = true) const;
  static std::optional<RecoveryState> decode(WireReader& in);

  bool operator==(const RecoveryState&) const = default;
};

// No encoded RecoveryState that `fits` is longer: numbers, lengths and accusations, the gone,
// links, results, a detail and two sets.
constexpr size_t max_state_bytes(uint32_t rank_count) {
  return 260 + 4 * RecoveryState::kMostGone + BrokenLinks::kMostBytes +
         most_carried_bytes(kLongestSmallBytes) + Complaint::kMaxDetailBytes +
         2 * std::min<size_t>(round_up(rank_count, 64) / 8, RankSet::kMostBytes);
}

}  // namespace lc::protocol::recovery
