#pragma once

#include "engine/landed_bodies.hpp"
#include "engine/node_engine.hpp"
#include "runtime/arena.hpp"

namespace lc::runtime {

// Gives one engine's LandedBodies the real transport and the communicator's memory.
class Landings final : engine::LandedBodies::Host {
 public:
  // All must outlive this. `number` is the engine's.
  Landings(shm::CommMemory& memory, uint32_t number, engine::NodeEngine& engine,
           net::Transport& transport, engine::Tally& tally)
      : memory_(memory),
        header_(memory.header()),
        engine_(engine),
        transport_(transport),
        bodies_(*this, header_.takes[number], tally) {}
  Landings(const Landings&) = delete;
  ~Landings() { bodies_.discard_all(); }

  // Whether a rank is to take the body that has just landed. If ranks sleep, this wakes them for
  // the next ones. The turn is `driven` if a waiting rank has it.
  bool find_taker(Time now, bool driven);
  void prefetch(net::Landing landing) const { bodies_.prefetch(landing); }
  bool empty() const { return bodies_.empty(); }
  bool keeps(net::Landing landing) const { return bodies_.keeps(landing); }
  // The message's payload is the body's place.
  void keep(Time now, const net::Landed& landed, NodeId from, protocol::Message&& message);
  void keep_next_stretch(Time now, const net::Landed& landed) {
    bodies_.keep_next_stretch(now, landed.landing, landed.position, landed.bytes.size());
  }
  void handle_sent_again(Time now, net::Landing landing, ByteView rest);

  bool poll(Time now);
  bool needs_engine(Time now) {
    return !bodies_.empty() && bodies_.needs_engine(now, memory_.awake_ranks(), engine_.busy());
  }
  Time poll_timeout() const { return bodies_.poll_timeout(); }

 private:
  net::Verdict settle(net::Landing landing, Checksum of_copy) override {
    return transport_.settle(landing, of_copy);
  }
  void discard(net::Landing landing) override { transport_.discard(landing); }
  void deliver(Time now, NodeId from, protocol::Message&& message, Checksum digest) override;

  const shm::CommMemory& memory_;
  shm::SharedHeader& header_;
  engine::NodeEngine& engine_;
  net::Transport& transport_;
  Time woke_at_{};
  Seq counted_ = 0;
  engine::LandedBodies bodies_;
};

}  // namespace lc::runtime
