#pragma once

// PyTorch's functional collectives, and wait_tensor, whoever calls them.

#include <torch/csrc/distributed/c10d/Work.hpp>

#include "gate.hpp"

namespace lc::pytorch {

// Set round a functional collective, which takes its input's value at its line.
inline thread_local bool is_functional = false;

// Gives the operator a kernel that sets that, and first waits for whatever is to write its inputs.
void read_inputs_at_the_line(const std::string& space, const std::string& name);
void note_gate(const std::shared_ptr<Gate>& gate);
// For the open collectives of all groups. PyTorch may copy an input before a back end sees it.
void await_writers_of(const Tensor& tensor);

// A handle of ours, which PyTorch may have registered for wait_tensor.
class ListedWork : public c10d::Work {
 public:
  using c10d::Work::Work;

  bool wait(Milliseconds timeout) final;
  virtual bool wait_with(Signals signals, Milliseconds timeout) = 0;
};

}  // namespace lc::pytorch
