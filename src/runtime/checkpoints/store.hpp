#pragma once

#include <memory>
#include <mutex>

#include "latecomer/latecomer.h"
#include "runtime/checkpoints/plan.hpp"

namespace lc::runtime {
struct Request;
}

namespace lc::runtime::checkpoints {

struct Copy {
  Label label;
  std::shared_ptr<std::byte[]> data;
};

struct Record {
  Attempt attempt;
  uint32_t generation = 0;       // Of the world in which it was made.
  std::vector<JobRank> members;  // Of its communicator if that was split off.
  std::vector<Copy> copies;      // None unless it is sealed.
  Forebears forebears;           // Likewise.
  bool is_restore = false;
};

// What a restore has given to this rank.
struct Restored {
  uint32_t part_count = 0;
  std::vector<lc_part> parts;
  std::vector<Copy> copies;  // They keep those valid.
};

// A process's checkpoints, in its private memory. It outlasts shrinks and rejoins.
struct Store {
  std::mutex mutex;  // For `user`, which alone may touch the rest while it is pending.
  const Request* user = nullptr;
  std::vector<Record> records;  // By number, from the latest attempt that has succeeded here.
  std::optional<Restored> restored;
  std::optional<uint32_t> last_informed;  // The generation of its last save or restore.
};

}  // namespace lc::runtime::checkpoints
