#pragma once

#include "latecomer/latecomer.hpp"
#include "status/finder.hpp"

namespace lc::test {

// By any node, on any communicator that has not been freed. All ranks call this together.
inline uint64_t uses_of(protocol::Mechanism mechanism, latecomer::Communicator& comm) {
  comm.barrier();
  uint64_t uses = 0;
  if (comm.rank() == 0) {
    const std::vector<status::Job> jobs = status::find_jobs(getpid());
    for (const status::CommReport& report : jobs.at(0))
      uses += report.mechanism_uses[static_cast<size_t>(mechanism)];
  }
  return comm.allreduce(uses);
}

}  // namespace lc::test
