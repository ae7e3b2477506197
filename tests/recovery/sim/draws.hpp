#pragma once

// The random parts from which scenarios are put together.

#include "recovery/sim/dice.hpp"
#include "recovery/sim/scenario.hpp"

namespace lc::faultsim {

std::vector<Rank> draw_ranks(Dice& dice, const protocol::Layout& layout);
std::vector<std::pair<NodeId, NodeId>> draw_links(Dice& dice, const protocol::Layout& layout,
                                                  bool partial);
Fault draw_fault(Dice& dice, const protocol::Layout& layout);
void aim(Dice& dice, Fault& fault, bool first, Seq calls);
std::vector<Scenario::Call> draw_calls(Dice& dice);
std::vector<Scenario::Habits> draw_habits(Dice& dice, uint32_t ranks);

}  // namespace lc::faultsim
