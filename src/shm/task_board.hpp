#pragma once

#include <array>

#include "base/checksum.hpp"
#include "engine/task_queue.hpp"
#include "protocol/core/node_io.hpp"
#include "shm/address.hpp"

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
    Checksum checksum = kNoChecksum;  // Of an output: see CommMemory::seal.
  };

  struct alignas(kCacheLineBytes) ReduceTask {
    protocol::ReduceTask::Kind kind;
    sum::Reduction reduction;
    uint32_t count;
    uint32_t input_count;
    Buffer output;  // Afterwards, `bytes` is what was written, or kFailed.
    std::array<Buffer, protocol::ReduceTask::kMaxAddends> inputs;
  };

  ReduceTask& at(uint32_t place) { return tasks_[place]; }

 private:
  std::array<ReduceTask, kPlaces> tasks_;
};

}  // namespace lc::shm
