#pragma once

// Whether a node that lacks a rank should try to become the straggler (schedule/candidacy.hpp), and
// how long it waits.
//
// Asking costs messages, and a straggler's share falls to the others. That pays only if their sum
// is nearly made by the time that the rank comes. So nodes try only while, in many recent
// allreduces of that size, one node alone was behind by about as long as the rest of the call then
// took. Which node that was does not matter. Nor need the nodes choose alike.
//
// What a straggler saves is its cores' time at sockets. Where a card moves the bytes, or the link
// is the limit, sums ahead do as well and keep the load even.

#include "protocol/core/link_profile.hpp"
#include "protocol/core/observation.hpp"
#include "protocol/core/operation.hpp"
#include "protocol/core/shape.hpp"

namespace lc::protocol {

struct Patience {
  Duration for_rank;     // From the first rank's entry until the node asks.
  Duration for_answers;  // From then until it withdraws.
};

class PatienceRule {
 public:
  // For every committed operation over sockets in which a node could have claimed.
  void observe(const Operation& operation, const Observation& seen);
  std::optional<Patience> patience_for(const Operation& operation, const LinkProfile& link) const;

 private:
  // Of one size of vector.
  struct History {
    uint8_t could_pay = 0;  // A bit for each of the latest calls.
    Patience patience{};    // From the latest that could.
  };

  std::array<History, kSizeClasses> histories_;
};

}  // namespace lc::protocol
