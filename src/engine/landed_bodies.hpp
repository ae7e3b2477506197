#pragma once

// The life of the bodies that one engine has kept in their slots (net/landed.hpp), so that waiting
// ranks copy and verify them. A body's message is delivered only once its take has come back with
// the sealed digest, or a verified copy has been sent again. Until then its place is shared with
// nobody, however long the rank is paused.
//
//   free -> queued -> taking -> free       the body was sound
//                     taking -> awaited    it was damaged, or more of it is to come
//           queued <- awaited              the next stretch has landed
//                     awaited -> free      it has been sent again
//
// An addend needs no copy, since its sum can verify it. So its message is delivered at once, with a
// payload that is marked as unverified. Such a payload is never sent, and the output of a sum
// counts only if all its addends were sound. An addend that is to be sent, or whose sum is late or
// has failed, gets a take after all.
//
//   free -> unread -> summing -> free      all the addends were sound
//                     summing -> awaited   this one was damaged
//           unread or summing -> queued    as above from there

#include "base/fifo.hpp"
#include "engine/take_queue.hpp"
#include "engine/tally.hpp"
#include "net/landed.hpp"
#include "protocol/core/node_io.hpp"

namespace lc::engine {

class LandedBodies {
 public:
  class Host {
   public:
    // These four are as in net::Transport.
    virtual bool is_short_of_slots() const = 0;
    virtual bool is_sound(net::Landing landing, Checksum of_copy) const = 0;
    virtual net::Verdict settle(net::Landing landing, Checksum of_copy) = 0;
    virtual void discard(net::Landing landing) = 0;
    virtual void deliver(Time now, NodeId from, protocol::Message&& message) = 0;
    // So that a verified payload can be sent on without being read.
    virtual void note_digest(const protocol::Payload& payload, Checksum digest) = 0;
    // Of what the finished task in `place` has read of its addend of that index.
    virtual Checksum digest_of_addend(uint32_t place, size_t index) const = 0;

   protected:
    ~Host() = default;
  };

  struct Send {
    NodeId to;
    protocol::Urgency urgency;
    protocol::Message message;
  };

  // A rank that counts as awake may be paused, or busy with its own input. If no take has finished
  // for so long, the engine does them.
  static constexpr Duration kPatience = std::chrono::microseconds(200);
  // No slot or acknowledgement waits longer for a sum to be posted, and so for a late rank.
  static constexpr Duration kLongestUnread = std::chrono::microseconds(200);

  // All must outlive this.
  LandedBodies(Host& node, TakeBoard& board, Tally& tally)
      : node_(node), board_(board), tally_(tally) {}

  bool empty() const { return count_ == 0; }
  // If not, the ranks are so far behind that the engine had better take the next body itself.
  bool has_room() const { return lanes_[0].queued.empty() && lanes_[1].queued.empty(); }
  bool keeps(net::Landing landing) const {
    return landing < bodies_.size() && bodies_[landing].state != State::kFree;
  }
  // The payload of a body that is kept.
  const protocol::Payload& place_of(net::Landing landing) const;

  // The take is to fill the message's payload from its start. If this throws, nothing is kept.
  void keep(Time now, net::Landing landing, NodeId from, protocol::Message&& message, Take take);
  void keep_next_stretch(Time now, net::Landing landing, uint64_t from, uint64_t bytes);
  // The caller has put the verified body into its place.
  void handle_sent_again(Time now, net::Landing landing);
  void handle_withdrawn(net::Landing landing);

  // Whether the task may be posted. If so, it is to read its unverified addends from their slots.
  bool begin_sum(const protocol::ReduceTask& task);
  uint64_t slot_of(const protocol::Block& addend) const;
  // Whether its output may be used. If not, the task is to be begun again.
  bool end_sum(Time now, uint32_t place, const protocol::ReduceTask& task);

  // What cannot go on until an addend is verified is *parked*. A sum that is resumed has begun.
  // Those of the operations up to `over` are dropped.
  void park_sum(protocol::ReduceTask&& task) { parked_sums_.push_back(std::move(task)); }
  std::optional<protocol::ReduceTask> resume_sum(Seq over);
  void park_send(Send&& send) { parked_sends_.push_back(std::move(send)); }
  std::optional<Send> resume_send(Time now);

  // Acts on the takes that have finished, and on the time. Returns whether anything happened.
  bool poll(Time now);
  Time poll_timeout() const { return unread_.empty() ? kNever : unread_.front().due; }
  bool needs_engine(Time now, uint32_t awake_ranks) const;
  // For a communicator that has failed or goes. Nothing may be kept afterwards. The places stay
  // reserved for as long as this object lives, because a rank may yet write them.
  void discard_all();

 private:
  enum class State : uint8_t { kFree, kUnread, kSumming, kQueued, kTaking, kAwaited };

  struct Body {
    State state = State::kFree;
    TakeOrder order{};
    bool is_delivered = false;
    NodeId from = 0;
    Time due{};  // While it is unread.
    Take take{};
    protocol::Message message;
  };

  struct Unread {
    net::Landing landing;
    Time due;
  };

  // The engine's side of a TakeQueue.
  struct Lane {
    uint64_t posted = 0;
    uint64_t open = 0;  // A bit for each place.
    Fifo<net::Landing> queued;
    std::array<net::Landing, TakeQueue::kPlaces> landings{};  // By place.

    bool has_place() const { return (open >> posted % TakeQueue::kPlaces & 1) == 0; }
  };

  Body& move(net::Landing landing, State from, State to);
  Lane& lane(TakeOrder order) { return lanes_[static_cast<size_t>(order)]; }
  void request_take(Time now, net::Landing landing, State from);
  void post(Time now, net::Landing landing, State from);
  bool take_overdue(Time now);
  bool is_unread(const protocol::Block& addend) const;
  bool collect(Time now, TakeOrder order);
  void handle_taken(Time now, net::Landing landing, Checksum digest);
  void deliver(Time now, net::Landing landing);
  void forget(net::Landing landing, State from, net::Landing mark);

  Host& node_;
  TakeBoard& board_;
  Tally& tally_;
  uint32_t count_ = 0;
  bool closed_ = false;
  Time waiting_since_{};      // For the next take to finish.
  std::vector<Body> bodies_;  // By landing.
  Fifo<Unread> unread_;       // And those that have been, the oldest first.
  std::vector<protocol::ReduceTask> parked_sums_;
  std::vector<Send> parked_sends_;
  std::array<Lane, kTakeOrders.size()> lanes_;
};

}  // namespace lc::engine
