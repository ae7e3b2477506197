#pragma once

// Traffic among the nodes of one switch, for two network simulators to play.

#include <vector>

#include "sim/machine.hpp"
#include "workload/workload.hpp"

namespace lc::validation {

// Whole packets. All are posted at time zero, and a node sends its own in order.
struct Message {
  NodeId from;
  NodeId to;
  uint64_t bytes;
};

struct Traffic {
  uint32_t nodes;
  std::vector<Message> messages;
  std::vector<workload::Burst> bursts;
};

struct Delivery {
  double at_us = 0;
  double queued_us = 0;  // The wait of the message's end in the switch.
};

// By message. Unlike the simulator's, this switch stores and forwards.
std::vector<Delivery> play_in_ns3(const Traffic& traffic, const sim::FabricFigures& figures);

}  // namespace lc::validation
