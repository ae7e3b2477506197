// For stop_and_go_test.py. Usage: starved_first_rank NODES [STARVED_RANK]
//
// Pauses a job of two ranks a node again and again. Prints how many of the ranks that run are still
// in quarantine at the end of a slice.

#include <iostream>

#include "recovery/waiting_job.hpp"

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  const uint32_t nodes = std::stoul(argv[1]);
  lc::protocol::recovery::WaitingJob job(nodes, 2);
  if (argc > 2) job.starved.insert(std::stoul(argv[2]));
  for (int slice = 0; slice < 3; ++slice) {
    for (uint32_t rank = 0; rank < 2 * nodes; ++rank) job.stopped.insert(rank);
    job.run(1600ms);
    job.stopped.clear();
    job.run(700ms);
  }
  std::cout << std::ranges::count_if(job.running_without_an_error(),
                                     [&](uint32_t rank) { return job.at(rank).in_quarantine(); });
  return job.any_frozen() ? 1 : 0;
}
