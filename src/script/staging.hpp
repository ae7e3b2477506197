#pragma once

// The steps by which a rank gives its private input to its node, while it is in the call that posts
// a long sum. When they end, the node needs nothing more of the rank, which may go and compute.
//
// Until the cut (presums.hpp), or if it is in no group, a rank *stages* each piece: it copies that
// to its place in a vector in the node's memory. A member of a group *keeps* the pieces whose
// folder it is, and makes their presums as soon as the others have passed them. What it still keeps
// at the end, it stages after all. Everything waits for the slowest member, so without a ring a
// member keeps nothing more once another is free to make the presums.
//
// Members that share a cache stage into short *rings*, which stay in that cache. A slot serves
// again once its presum is done. A rank waits for that only so long in all, and then goes on
// without its ring.

#include "script/presums.hpp"

namespace lc::script {

class Staging {
 public:
  struct Step {
    enum class Kind : uint8_t {
      kStage,
      kStageInRing,
      kPresum,  // It is claimed. The rank's own piece is read where the program has it.
      kWait,    // For the ring. The rank may play meanwhile.
      kEnd,
    };

    Kind kind;
    uint32_t position = 0;
    uint32_t ring_slot = 0;
  };

  // For all of a rank's waits together: about as long as it would take to stage the bytes.
  static Duration patience(uint64_t bytes) { return Duration(bytes / 4); }

  Staging(Giver& own, uint32_t pieces, bool has_ring, Duration patience)
      : own_(own), pieces_(pieces), has_ring_(has_ring), patience_(patience) {}

  // `presums` is null until the rank knows that it has the opener's call.
  Step next(Presums* presums, Time now);
  // Tells the node that the piece of one of the first two kinds has been copied.
  void publish(const Step& step);

 private:
  Step next_alone() const;
  Step next_as_member(Presums& presums, uint32_t group, Time now);
  Step next_to_pass(const Presums& presums, uint32_t group, Time now);
  Step next_kept(Presums& presums, uint32_t group);

  Giver& own_;
  uint32_t pieces_;
  bool has_ring_;
  enum class Keeping : uint8_t { kNotYet, kYes, kNoMore } keeping_ = Keeping::kNotYet;
  Duration patience_;
  Time waiting_since_ = kNever;
};

}  // namespace lc::script
