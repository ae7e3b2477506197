#pragma once

// Makes allocations fail on this thread. The program's operator new is replaced for that, except
// under sanitizers, which have their own.

#include <cstdint>

namespace lc::faultsim {

// While one lives, the allocation that comes after `allowed` others fails.
class ScarceMemory {
 public:
  static constexpr int64_t kPlenty = -1;

  explicit ScarceMemory(int64_t allowed);
  ScarceMemory(const ScarceMemory&) = delete;
  ~ScarceMemory();

 private:
  int64_t outer_;
};

}  // namespace lc::faultsim
