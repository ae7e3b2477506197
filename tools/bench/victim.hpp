#pragma once

// A thread that does 8-byte allreduces on a communicator of its own, with a pause between them. Its
// times show what the step's traffic and the bursts do to a bystander. The method is GPCNeT's.

#include <atomic>
#include <future>

#include "base/types.hpp"
#include "latecomer/latecomer.hpp"

namespace lc::bench {

class Victim {
 public:
  Victim(latecomer::Communicator comm, Duration pause);
  ~Victim() { stopping_ = true; }

  // Stops the victim on every rank, and returns how long each call took on this one.
  std::vector<Duration> finish();

 private:
  std::vector<Duration> run(Duration pause);

  latecomer::Communicator comm_;
  std::atomic<bool> stopping_ = false;
  std::future<std::vector<Duration>> times_;
};

}  // namespace lc::bench
