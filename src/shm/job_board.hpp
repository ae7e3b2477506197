#pragma once

#include <array>

#include "engine/job_queue.hpp"
#include "protocol/core/host.hpp"
#include "shm/address.hpp"

namespace lc::node {

// Where the engine leaves sums of received pieces for waiting ranks to make. Lives in shared
// memory, and is zero at first.
class JobBoard : public engine::JobQueue {
 public:
  static constexpr uint64_t kFailed = UINT64_MAX;

  struct Buffer {
    Address address;
    uint64_t bytes;
    sum::Form form;
  };

  struct alignas(kCacheLineBytes) Job {
    protocol::Job::Task task;
    sum::Reduction reduction;
    uint32_t count;
    uint32_t input_count;
    Buffer output;  // Afterwards, `bytes` is what was written, or kFailed.
    Buffer packed;  // Likewise, if the task is to pack the output too.
    std::array<Buffer, protocol::Job::kMaxAddends> inputs;
  };

  Job& at(uint32_t place) { return jobs_[place]; }

 private:
  std::array<Job, kPlaces> jobs_;
};

}  // namespace lc::node
