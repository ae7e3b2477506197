#include "bench/victim.hpp"

#include <thread>

#include "base/clock.hpp"

namespace lc::bench {

Victim::Victim(latecomer::Communicator comm, Duration pause)
    : comm_(std::move(comm)), times_(std::async(std::launch::async, &Victim::run, this, pause)) {}

std::vector<Duration> Victim::finish() {
  stopping_ = true;
  return times_.get();
}

// Each contributes whether it wants to stop, so all make the same number of calls.
std::vector<Duration> Victim::run(Duration pause) {
  std::vector<Duration> times;
  for (double wishes = 0; wishes == 0;) {
    std::this_thread::sleep_for(pause);
    const double wish = stopping_ ? 1 : 0;
    const Time start = monotonic_now();
    comm_.iallreduce({&wish, 1}, std::span(&wishes, 1)).wait();
    times.push_back(monotonic_now() - start);
  }
  return times;
}

}  // namespace lc::bench
