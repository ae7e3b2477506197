#pragma once

// Whom a verdict names. Those who missed the roll call are to blame. If nobody did, a rank has come
// back or links are broken, and it is the fewest nodes that explain those links, or the side of a
// split that has no majority. If that would leave no majority, the fault is the network's, and it
// is nobody.

#include <set>

#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

// For a loss, once the roll call has closed. It may name no ranks.
Complaint assign_blame(const RecoveryState& known, const Membership& member);

// Whether the links point to others than the complaint does. Its suspects may then be healthy, and
// their answers are worth waiting for.
bool links_contradict_complaint(const RecoveryState& known, const Membership& member);

// Whom the complaint names, ascending. But a node that is cut off complains of a healthy one, so it
// is nobody if the cut links are explained without that one.
std::span<const Rank> suspects(const RecoveryState& known, const Membership& member);

// Those with a rank that is suspected or gone.
std::set<NodeId> struck_nodes(const RecoveryState& known, const Membership& member);

// The number of a communicator's last success, if its verdict lets all of its ranks try again.
std::optional<Seq> retried_after(const RecoveryState& known);

}  // namespace lc::protocol::recovery
