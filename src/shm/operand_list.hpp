#pragma once

// The operands of one fold or sum, wherever on the node they lie. For one thread.
//
// Those in another process's private memory are copied by the kernel, a *slice* at a time, and each
// slice is summed while the copies are in this core's cache. So such an input crosses the memory
// bus once, where one that is staged does so three times.

#include <optional>
#include <vector>

#include "shm/comm_memory.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

class OperandList {
 public:
  // `own` is the local rank within whose call the thread works, if any. That rank's input cannot be
  // given back meanwhile, and is read where it lies. Any other may be unmapped after an error, even
  // one of this process.
  OperandList(CommMemory& memory, std::optional<uint32_t> own) : memory_(memory), own_(own) {}

  void clear();
  void add(sum::Form form, Address address, uint64_t bytes);
  void add(sum::Form form, ByteView bytes) { operands_.push_back({form, bytes}); }
  // An input that the kernel is to copy, even from shared memory. All have the same length.
  void add_unmapped(Address address, uint64_t bytes);

  // As sum::combine.
  std::optional<size_t> combine(sum::TimedWork::Kind work, sum::Reduction reduction, size_t count,
                                sum::Form out_form, std::span<std::byte> out);
  // In its place, for a list of one.
  std::optional<ByteView> read_only_operand();
  // Whether one of those two has given nothing for want of a private input. The communicator is
  // then failing for a reason that others will report, and the work must be left unfinished.
  bool lacks_input() const { return lacks_input_; }
  // Whether this rank's input was to be read where it lies, but has been rescued from an exit. What
  // was read of it is then void, and the next try reads the copy.
  bool follow_rescued_input();

 private:
  struct Private {
    size_t operand;
    Address address;
  };

  std::optional<size_t> combine_slices(sum::TimedWork::Kind work, sum::Reduction reduction,
                                       size_t count, sum::Form out_form, std::span<std::byte> out);
  // Points `operands` at copies of so many `bytes` of each private one, from `offset` on.
  bool fetch(std::span<sum::Operand> operands, uint64_t offset, uint64_t bytes, bool is_last);
  // See runtime/lent_inputs.hpp. Nothing if the communicator fails first.
  std::optional<ByteView> await_late_copy(Address address, uint64_t bytes);
  size_t slice_elements(sum::Reduction reduction, size_t count) const;

  CommMemory& memory_;
  std::optional<uint32_t> own_;
  std::vector<sum::Operand> operands_;  // The private ones are empty.
  std::optional<Private> own_input_;
  std::vector<Private> privates_;
  uint64_t private_bytes_ = 0;  // Of each.
  std::vector<sum::Operand> unread_;
  std::vector<sum::Operand> slices_;
  Bytes copies_;
  bool lacks_input_ = false;
  bool was_refused_ = false;  // Ever. Only late copies are read from then on.
};

}  // namespace lc::shm
