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

#include "base/fifo.hpp"
#include "engine/take_queue.hpp"
#include "engine/tally.hpp"
#include "net/landed.hpp"

namespace lc::engine {

class LandedBodies {
 public:
  class Host {
   public:
    // These two are as in net::Transport.
    virtual net::Verdict settle(net::Landing landing, Checksum of_copy) = 0;
    virtual void discard(net::Landing landing) = 0;
    // `digest` is that of the whole payload, or kNoChecksum.
    virtual void deliver(Time now, NodeId from, protocol::Message&& message, Checksum digest) = 0;

   protected:
    ~Host() = default;
  };

  // A rank that counts as awake may be paused, or busy with its own input. If no take has finished
  // for so long, the engine does them.
  static constexpr Duration kPatience = std::chrono::microseconds(200);
  // The same for bodies that came before the engine had an operation. Their senders wait for their
  // acknowledgements.
  static constexpr Duration kPatienceForLateRanks = std::chrono::milliseconds(2);

  // All must outlive this.
  LandedBodies(Host& node, TakeBoard& board, Tally& tally)
      : node_(node), board_(board), tally_(tally) {}

  bool empty() const { return count_ == 0; }
  // If not, the ranks are so far behind that the engine had better take the next body itself.
  bool has_room() const { return lanes_[0].queued.empty() && lanes_[1].queued.empty(); }
  bool keeps(net::Landing landing) const {
    return landing < bodies_.size() && bodies_[landing].state != State::kFree;
  }
  void prefetch(net::Landing landing) const {
    if (landing < bodies_.size()) prefetch_lines_for_writing<3>(&bodies_[landing]);
  }
  // The payload of a body that is kept.
  const protocol::Payload& place_of(net::Landing landing) const;

  // The take is to fill the message's payload from its start. If this throws, nothing is kept.
  void keep(Time now, net::Landing landing, NodeId from, protocol::Message&& message, Take take);
  void keep_next_stretch(Time now, net::Landing landing, uint64_t from, uint64_t bytes);
  // The caller has put the verified body into its place.
  void handle_sent_again(Time now, net::Landing landing);
  void handle_withdrawn(net::Landing landing);

  // Acts on the takes that have finished. Returns whether there were any.
  bool poll(Time now);
  bool needs_engine(Time now, uint32_t awake_ranks, bool has_operation = true);
  // When that will hold, unless a rank comes.
  Time poll_timeout() const;
  // For a communicator that has failed or goes. Nothing may be kept afterwards. The places stay
  // reserved for as long as this object lives, because a rank may yet write them.
  void discard_all();

 private:
  enum class State : uint8_t { kFree, kQueued, kTaking, kAwaited };

  struct alignas(kCacheLineBytes) Body {
    State state = State::kFree;
    TakeOrder order{};
    NodeId from = 0;
    Take take{};
    protocol::Message message;
  };

  // The engine's side of a TakeQueue.
  struct Lane {
    uint64_t posted = 0;
    uint64_t open = 0;  // A bit for each place.
    Fifo<net::Landing> queued;

    bool has_place() const { return (open >> posted % TakeQueue::kPlaces & 1) == 0; }
  };

  Body& move(net::Landing landing, State from, State to);
  Lane& lane(TakeOrder order) { return lanes_[static_cast<size_t>(order)]; }
  net::Landing& landing_in(TakeOrder order, uint32_t place) {
    return landings_[static_cast<size_t>(order)][place];
  }
  void request_take(Time now, net::Landing landing, State from);
  void post(Time now, net::Landing landing, State from);
  bool collect(Time now, TakeOrder order);
  void handle_taken(Time now, net::Landing landing, Checksum digest);
  void deliver(Time now, net::Landing landing, State from, Checksum digest);

  Host& node_;
  TakeBoard& board_;
  Tally& tally_;
  uint32_t count_ = 0;
  bool closed_ = false;
  bool awaits_late_ranks_ = false;
  Time waiting_since_{};      // For the next take to finish.
  std::vector<Body> bodies_;  // By landing.
  std::array<Lane, kTakeOrders.size()> lanes_;
  std::array<std::array<net::Landing, TakeQueue::kPlaces>, kTakeOrders.size()> landings_{};
};

}  // namespace lc::engine
