#pragma once

#include "base/inplace_vector.hpp"
#include "protocol/core/failure.hpp"
#include "protocol/core/link_profile.hpp"
#include "protocol/core/message.hpp"
#include "protocol/core/urgency.hpp"

namespace lc::protocol {

struct StripeReport;

// One term of a piece's sum: a single rank's raw input, or the exact partial sum of several ranks.
struct Addend {
  Payload payload;
  sum::Form form;
  uint32_t ranks;
  uint32_t direct_ranks = 0;  // As in a Contribution.
};

inline Addend addend_of(const Contribution& part, Payload payload) {
  return {std::move(payload), part.raw ? sum::Form::kRaw : sum::Form::kPartial, part.ranks,
          part.direct_ranks};
}

// What a node's final fold of a piece has left: see fold_board.hpp.
inline Addend final_addend(Payload payload, bool rest_went_ahead, uint32_t local_ranks) {
  if (rest_went_ahead) return {std::move(payload), sum::Form::kRaw, 1};
  return {std::move(payload), sum::Form::kPartial, local_ranks};
}

// A sum, or an unpacking, that the protocol wants done on any of the node's cores.
struct ReduceTask {
  enum class Kind : uint8_t {
    kSum,
    kUnpack,   // The only addend is a packed result.
    kRefetch,  // A sum that must truncate nothing.
  };

  static constexpr size_t kMaxAddends = 32;

  Seq seq;
  uint32_t piece;
  InplaceVector<Addend, kMaxAddends> addends;
  // If so, the output is raw and belongs in the operation's result. Otherwise it is a partial.
  // A result that is in doubt (sum/reduction.hpp) has no bytes.
  bool final;
  Kind kind = Kind::kSum;

  uint32_t ranks() const {
    uint32_t total = 0;
    for (const Addend& addend : addends) total += addend.ranks;
    return total;
  }
};

// What the protocol needs from the node that it runs on. NodeEngine implements it. None of these
// may call back into the protocol.
class NodeIo {
 public:
  virtual ~NodeIo() = default;
  // Reliable, unless express. Messages with payloads may overtake each other.
  virtual void send(NodeId to, Urgency urgency, Message&& message) = 0;
  // A payload will soon go to a node that seldom gets one from here, so the way may be prepared.
  virtual void expect_payload(NodeId /*to*/) {}
  // This node is the straggler: its inputs will be sent nowhere, so they need not be folded.
  virtual void keep_inputs(Seq /*seq*/) {}
  // One local rank's own input, once all have arrived. `index` is below their number.
  virtual Payload input(Seq seq, uint32_t index, uint32_t piece) = 0;
  // If one of those is not to be had for this piece: the partial of them all, not truncated.
  virtual Payload sum_of_inputs(Seq /*seq*/, uint32_t /*piece*/) { return nullptr; }
  // Puts a finished piece, not packed, into the operation's result, unless it is there already. A
  // rank may then take it, and if this is an allreduce, overwrite its own input for it.
  virtual void store_result(Seq seq, uint32_t piece, const Payload& payload) = 0;
  // Halo blocks of the local ranks, where they lie: from one block's place to the end of another.
  virtual Payload halo_payload(Seq /*seq*/, uint64_t /*place*/, uint64_t /*bytes*/) {
    return nullptr;
  }
  // Gives a local rank the block for the `index`-th entry of its receive list.
  virtual void store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload,
                          uint64_t offset) = 0;
  // What has just been stored may be all that a rank lacks for local completion, so wake sleepers.
  virtual void output_arrived() {}
  // These two are for an operation that is divided (stripe.hpp). The main engine has the others
  // begin, and tells them which nodes have declined their shares. Each of those says when it is
  // done.
  virtual void start_stripes(Seq /*seq*/, std::span<const NodeId> /*declined*/) {}
  virtual void stripe_finished(Seq /*seq*/, const StripeReport& /*report*/) {}
  // The ledger has committed `seq`.
  virtual void committed(Seq seq) = 0;
  // The local ranks that have not entered `seq`.
  virtual std::vector<Rank> absent_ranks(Seq seq) = 0;
  virtual LinkProfile link() { return {}; }
  // `now` on a clock that stands still while this node is paused.
  virtual Time running_time(Time now) { return now; }
  virtual void complain(Complaint complaint) = 0;

  // For the messages that are sent.
  MessageParts& parts() { return parts_; }

 private:
  MessageParts parts_;
};

}  // namespace lc::protocol
