#pragma once

#include <string>
#include <vector>

#include "base/exported_fd.hpp"
#include "net/endpoint.hpp"

namespace lc::bootstrap {

// Which of a rank's calls of lc_init a world stands for. See stage.hpp.
struct Stage {
  uint16_t number = 0;   // Zero if it is not known.
  uint32_t command = 0;  // A hash. Zero if that does not tell this stage from the others.
  uint32_t program = 0;  // A hash of its name.
  uint8_t is_all_ranks_program = 0;  // Known only once the world has been made.

  auto fields() { return std::tie(number, command, program, is_all_ranks_program); }
};

// What a process tells the others about itself at start.
struct BusinessCard {
  net::TransportAddress transport;
  net::Endpoint control;             // Its DatagramSocket...
  uint32_t safe_datagram_bytes = 0;  // ...and that socket's safe_bytes.
  uint64_t rejoins_at_ms = 0;  // By its wall clock. Zero unless it has been in the job before.
  Stage stage{.number = 1};
  // These mean something only on its own node, where /proc/PID/fd opens them.
  int32_t pid = 0;
  ExportedFd heap_fd;       // Its library buffers.
  ExportedFd world_fd;      // The first communicator's memory, if it is its node's lowest rank.
  ExportedFd doorbell_fd;   // A pipe that wakes its engine.
  uint16_t recordings = 0;  // Of earlier worlds, in its folder for them.
};

// The job's processes. Apart from `self`, the same on every rank.
struct Roster {
  JobRank self = 0;
  std::vector<BusinessCard> cards;  // By job rank.
  std::vector<uint32_t> node_of;   // By job rank. Nodes are numbered in order of their lowest rank.
  std::vector<std::string> hosts;  // By node.
  net::JobKey key{};
};

}  // namespace lc::bootstrap
