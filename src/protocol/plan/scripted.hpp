#pragma once

// Which operations are played from scripts (src/script). No Participant hears of those, and the two
// kinds share only the node's ledger.

#include <string_view>

#include "protocol/core/algorithm.hpp"

namespace lc::protocol {

struct Scripted {
  bool short_calls = false;  // Whose result travels with the agreement.
  bool long_sums = false;
  bool halos = false;
  // Nodes step out over sockets too, as they do over a card. It is off until it has been shown to
  // gain on a real network. Try it where single ranks are late: see journal/stepping-out.md.
  bool late_nodes = false;
  bool long_sums_only_between_nodes = false;

  bool operator==(const Scripted&) const = default;

  // From "short", "long", "halo" and "late", between commas. Throws on any other word.
  static Scripted parse(std::string_view names);

  bool any() const { return short_calls || long_sums || halos; }
  // What is left of it for one communicator.
  Scripted on(const Layout& layout, Algorithm algorithm) const {
    if (!follows_arrivals(algorithm)) return {};
    const bool spans_nodes = layout.node_count() > 1;
    return {short_calls && spans_nodes, long_sums && (spans_nodes || !long_sums_only_between_nodes),
            halos, late_nodes};
  }
  bool covers(const Operation& operation) const {
    // Only the engine can send a straggler the others' sum ahead.
    if (operation.plan.straggler < Plan::kAnyStraggler) return false;
    if (operation.call.kind == Kind::kHalo) return halos;
    return operation.is_bulk() ? long_sums : short_calls;
  }
};

}  // namespace lc::protocol
