#pragma once

// A node's network stack, where that is software: a kernel without offloads, or a tunnel's daemon.
// It is one more thread on the node's cores, so the "link" is as fast as what the sums and the
// other direction leave of them, and a node that only sends is faster than one that also receives.
//
// It cuts messages into packets, which those of one *batch* for one connection share. The two
// directions take turns, and so do the connections that send, a packet each. So of a burst to many
// peers, most messages are complete only near the end. Socket buffers are taken to be large, so the
// engine never sees a backlog.

#include <functional>
#include <unordered_map>

#include "sim/host/cores.hpp"

namespace lc::sim {

class Stack {
 public:
  using Deliver = std::function<void(const Transfer& message)>;

  Stack(World& world, NodeId node, Cores& cores, Deliver deliver)
      : world_(world), node_(node), cores_(cores), deliver_(std::move(deliver)) {}

  void send(const Transfer& message);
  // The engine has nothing more to send for now.
  void end_batch() {
    if (!packet_fill_.empty()) packet_fill_.clear();
  }
  void receive(const Transfer& packet);

 private:
  Transfer take_outgoing();
  void start_packet();
  void finish_packet();

  World& world_;
  NodeId node_;
  Cores& cores_;
  Deliver deliver_;
  std::unordered_map<uint32_t, uint64_t> packet_fill_;     // Bytes, by the batch's connections.
  std::unordered_map<uint32_t, Fifo<Transfer>> outgoing_;  // By connection.
  Fifo<uint32_t> turns_;  // The connections that have packets waiting.
  Fifo<Transfer> incoming_;
  std::optional<Transfer> in_hand_;
  bool sending_ = false;  // Whether that packet, or else the last, is outgoing.
};

}  // namespace lc::sim
