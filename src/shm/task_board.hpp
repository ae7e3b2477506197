#pragma once

#include <array>

#include "engine/task_queue.hpp"
#include "protocol/core/node_io.hpp"
#include "shm/address.hpp"
#include "shm/seal.hpp"

namespace lc::shm {

// The descriptors of the engine's ReduceTasks, which waiting ranks claim and run. Lives in shared
// memory, and is zero at first.
class TaskBoard : public engine::TaskQueue {
 public:
  static constexpr uint64_t kFailed = UINT64_MAX;

  struct Buffer {
    Address address;
    uint64_t bytes;
    sum::Form form;
  };

  struct alignas(kCacheLineBytes) ReduceTask {
    protocol::ReduceTask::Kind kind;
    sum::Reduction reduction;
    uint32_t count;
    uint32_t input_count;
    Buffer output;  // Afterwards, `bytes` is what was written, or kFailed.
    Seal seal;      // Of the output.
    std::array<Buffer, protocol::ReduceTask::kMaxAddends> inputs;
  };

  ReduceTask& at(uint32_t place) { return tasks_[place]; }

 private:
  std::array<ReduceTask, kPlaces> tasks_;
};

}  // namespace lc::shm
