#pragma once

// Delivers each of one peer's frames once, though a copy may come over the fabric and another over
// the detour, at any time. Those without a body are delivered in order.
//
// A body's place is written before the body is verified, so two copies must never share one. Once
// the detour has asked for a place, the fabric's copy gets none, and the link must forget the place
// that it may have.

#include <map>
#include <set>

#include "net/fabric/seals.hpp"

namespace lc::net::fabric {

class Inbox {
 public:
  enum class Way : uint8_t { kFabric, kDetour };

  explicit Inbox(JobRank peer) : peer_(peer) {}

  bool awaits(FrameId id) const { return !settled_bodies_.contains(number_of(id)); }
  // As in Receiver, but the place is either empty or has exactly that size.
  Body place(Way way, FrameId id, ByteView head, uint64_t body_bytes, Receiver& receiver);
  // A body must be in the place that it was given. One over the detour that got none is dropped.
  void deliver(Way way, FrameId id, ByteView head, Body&& body, Receiver& receiver);
  // In place of both, over the detour.
  void withdraw(FrameId id, ByteView head, Receiver& receiver);
  // Later copies of this body get no place. Returns whether it was not settled before.
  bool settle(FrameId id) {
    if (!awaits(id)) return false;
    settled_bodies_.add(number_of(id));
    return true;
  }
  // The receiver is told once a copy has come intact. Otherwise the sender's memory had changed.
  void note_damage() { has_untold_damage_ = true; }

 private:
  void deliver_in_order(uint64_t number, ByteView head, Receiver& receiver);

  JobRank peer_;
  bool has_untold_damage_ = false;
  uint64_t heads_delivered_ = 0;
  Serials settled_bodies_;                 // The fabric's copies of these are not wanted.
  std::set<FrameId> bodies_on_detour_;     // Those of them that are on their way to a place.
  std::map<uint64_t, Bytes> early_heads_;  // The fabric has overtaken the end of a detour.
};

}  // namespace lc::net::fabric
