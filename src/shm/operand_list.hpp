#pragma once

// The operands of one fold or sum, wherever on the node they lie. For one thread.
//
// Those that this process does not map are copied by the kernel, a *slice* at a time, and each
// slice is summed while the copies are in this core's cache.

#include <optional>
#include <vector>

#include "shm/comm_memory.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

// Whether folds had better have the kernel copy that rank's input.
bool input_stays_unmapped(const Entry& entry, int ranks_to_a_core);

class OperandList {
 public:
  explicit OperandList(CommMemory& memory) : memory_(memory) {}

  void clear();
  void add(sum::Form form, Address address, uint64_t bytes) {
    add(form, memory_.at(address, bytes));
  }
  void add(sum::Form form, ByteView bytes) { operands_.push_back({form, bytes}); }
  // A raw input that the kernel is to copy.
  void add_unmapped(Address address);

  // As sum::combine.
  std::optional<size_t> combine(sum::TimedWork::Kind work, sum::Reduction reduction, size_t count,
                                sum::Form out_form, std::span<std::byte> out);

 private:
  struct Unmapped {
    size_t operand;
    Address address;
  };

  // Points the slices of the unmapped operands at copies of so many `bytes`, from `offset` on.
  void fetch(uint64_t offset, uint64_t bytes);
  size_t slice_elements(sum::Reduction reduction, size_t count) const;

  CommMemory& memory_;
  std::vector<sum::Operand> operands_;  // The unmapped ones are empty.
  std::vector<Unmapped> unmapped_;
  std::vector<sum::Operand> unread_;
  std::vector<sum::Operand> slices_;
  Bytes copies_;
};

}  // namespace lc::shm
