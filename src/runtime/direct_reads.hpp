#pragma once

// Whether a rank leaves a long private input where it is, for the node's folds to read directly
// (shm/operand_list.hpp), or stages it.
//
// First every rank must have found that it can read all the others. From then on the node's lowest
// rank runs the trials (engine/read_trial.hpp), and publishes what they want. That is only a hint:
// each entry says where its own input lies, and any mixture is summed correctly.

#include "engine/read_trial.hpp"
#include "runtime/group.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

class DirectReads {
 public:
  DirectReads(const Group& group, bool core_for_each_rank);

  // For every long allreduce that this rank posts, before the two below.
  void note_entry(const protocol::Operation& operation);
  // The address of a private `input`, unless it is to be staged.
  std::optional<shm::Address> offer(const protocol::Operation& operation, ByteView input);
  // For the opener: whether the ranks are to time their work on the inputs.
  bool wants_timing(const protocol::Operation& operation) const;
  // Before this rank lets go of the slot of an operation that has succeeded.
  void note_success(const Posted& posted);

 private:
  // Lengths have separate trials. Nothing if this operation is never read directly.
  std::optional<size_t> length_class(const protocol::Operation& operation) const;

  const Group& group_;
  shm::CommMemory& memory_;
  bool possible_;
  bool has_probed_ = false;
  std::array<engine::ReadTrial, shm::DirectReadHints::kLengthClasses> trials_;
};

}  // namespace lc::runtime
