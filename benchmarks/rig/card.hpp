#pragma once

// Carries the bytes of remote writes and reads into this process, in the order in which they were
// started. It copies at once, and the endpoint shows a completion only when that is due. A card
// that cannot keep up with the link makes them late, and says by how much.

#include <span>
#include <thread>
#include <vector>

#include "rig/wire.hpp"

namespace lc::rig {

class Card {
 public:
  explicit Card(Inbox& inbox) : inbox_(inbox) {}
  Card(const Card&) = delete;
  ~Card();

  // For whoever polls the endpoint. The threads start at the first call, since most of a node's
  // processes open an endpoint that they never use.
  void poll();

 private:
  bool carry_next();
  void carry(const Transfer& transfer);
  void run(std::span<const int> cores, const std::stop_token& stop);

  Inbox& inbox_;
  PeersFiles files_;
  std::atomic<int64_t> payloads_ = 0;
  std::atomic<int64_t> late_payloads_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace lc::rig
