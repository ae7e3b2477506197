#pragma once

#include <map>
#include <optional>
#include <set>

#include "shm/copied_at_fork.hpp"
#include "shm/gaps.hpp"
#include "shm/local_process.hpp"

namespace lc::shm {

// This process's library buffers. Thread-safe.
class Heap final : public CopiedAtFork {
 public:
  // Other ranks are only asked to read the first `shared_bytes`. A buffer that has been freed stays
  // as it is for as long as it `is_in_use`.
  Heap(LocalProcess& self, uint64_t shared_bytes, bool (*is_in_use)(ByteView));

  void* allocate(uint64_t bytes);
  // Returns false if `buffer` did not come from allocate. Its pages stay for the next one: any
  // library in the process may have registered them with a card, which would go on using them.
  bool free(void* buffer);
  // Where `bytes` is in the heap's region, if it lies within one library buffer that is shared.
  std::optional<uint64_t> offset_of(ByteView bytes) const;

  void copy_for_child() noexcept override;
  void before_fork() noexcept override;
  void after_fork(bool in_child) noexcept override;

 private:
  struct Buffer {
    uint64_t offset;
    uint64_t bytes;
    Mapping own_mapping;  // If it is larger than a window, so that its addresses come back.
    Mapping copy_for_child;
  };

  bool reclaim_unless_in_use(std::byte* data);
  Mapping copy_of(const std::byte* data, const Buffer& buffer) const;

  Region& region_;
  uint64_t shared_bytes_;
  uint64_t capacity_bytes_;
  bool (*is_in_use_)(ByteView);
  std::mutex change_mutex_;  // A fork's long copy holds only this, so other threads' calls go on.
  mutable std::mutex mutex_;
  std::map<std::byte*, Buffer, std::less<>> buffers_;
  std::set<std::byte*> freed_;  // Those of the buffers that were in use then.
  Gaps gaps_;
};

}  // namespace lc::shm
