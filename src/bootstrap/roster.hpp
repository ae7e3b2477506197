#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/exported_fd.hpp"
#include "base/switches.hpp"
#include "net/cipher.hpp"
#include "net/rails.hpp"

namespace lc::bootstrap {

// Which of a rank's calls of lc_init a world stands for. See stage.hpp.
struct Stage {
  uint64_t name = 0;    // A hash, or zero if it has none.
  uint16_t number = 0;  // Of earlier worlds with that name. Counted only under --max-restarts.
  // These two are only for a stage without a name.
  uint64_t command = 0;   // A hash. It is told in the first round, and not in the card.
  bool is_ahead = false;  // It is not the first program of its rank's script.

  bool operator==(const Stage& other) const { return name == other.name && number == other.number; }
  auto fields() { return std::tie(name, number, is_ahead); }
};

// What a process tells the others about itself at start.
struct BusinessCard {
  net::TransportAddress transport;
  net::Endpoint control;             // Its DatagramSocket...
  uint32_t safe_datagram_bytes = 0;  // ...and that socket's safe_bytes.
  uint64_t rejoins_at_ms = 0;  // By its wall clock. Zero unless it has been in the job before.
  Stage stage;
  // These mean something only on its own node, where /proc/PID/fd opens them.
  int32_t pid = 0;
  ExportedFd heap_fd;       // Its library buffers.
  ExportedFd world_fd;      // The first communicator's memory, if it is its node's lowest rank.
  ExportedFd doorbell_fd;   // A pipe that wakes its engine.
  uint16_t recordings = 0;  // Of earlier worlds, in its folder for them.
  Bytes cpus;  // Its cpu_set_t, if its node spans containers: `pid` may mean nothing there.
  // These two are for runtime/scripts/datagram_carrier.hpp.
  uint16_t agreement_port = 0;  // At the address of `control`. Zero if it has none.
  net::Cipher cipher{};         // The quickest that it has.
};

// The job's processes. Apart from `self`, and which of the `rails`' addresses are its own, the same
// on every rank.
struct Roster {
  JobRank self = 0;
  std::vector<BusinessCard> cards;  // By job rank.
  std::vector<uint32_t> node_of;   // By job rank. Nodes are numbered in order of their lowest rank.
  std::vector<std::string> hosts;  // By node.
  net::JobKey key{};
  net::Rails rails;
  std::vector<Switches> switches;  // By node, as its lowest rank has them.
  Duration time_of_trial{0};       // What finding the addresses took, as this process saw it.
};

}  // namespace lc::bootstrap
