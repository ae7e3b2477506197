#pragma once

// The handle of one collective, which is also its turn at the gate.

#include <torch/csrc/distributed/c10d/Work.hpp>

#include "collective.hpp"
#include "functional.hpp"
#include "point_to_point.hpp"

namespace lc::pytorch {

// As with Gloo, a handle is complete only once the callbacks of its future have returned. Futures
// that derive from that keep this, and not the handle with its tensors.
struct Sequel {
  std::atomic<std::weak_ptr<Turn>> last_callback;
};

class Work final : public ListedWork, public Turn {
 public:
  struct Description {
    c10d::OpType type;
    const char* title;  // For the profiler. The ranks compare it too.
    uint64_t number;    // A group's first is 1.
    Milliseconds timeout;
    Origin origin;
    std::weak_ptr<PointToPoint> messages;
  };

  // Without a collective, it takes the place of one whose arguments were wrong.
  Work(std::shared_ptr<Gate> gate, const Description& description,
       std::unique_ptr<Collective> collective, Tensors outputs);

  const std::shared_ptr<Gate>& gate() const { return gate_; }
  // Needs the GIL released. Throws if the library refuses the arguments at once.
  void take_turn(bool blocks, Signals signals);

  const std::shared_ptr<Sequel>& sequel() const { return sequel_; }

  bool isCompleted() override;
  bool wait_with(Signals signals, Milliseconds timeout) override;
  void wait_for_python(Milliseconds timeout);
  void synchronize() override;
  // Waits if it must: until the end, the tensors may hold anything.
  Tensors result() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override {
    keep_for_own_thread();
    return future_;
  }
  uint64_t getSequencenumber() const override { return description_.number; }
  Milliseconds getTimeout() const override { return description_.timeout; }

 private:
  bool has_outcome() const override { return future_->completed(); }
  Origin* origin() override { return &description_.origin; }
  const Footprint* footprint() const override {
    return collective_ ? &collective_->footprint() : nullptr;
  }
  void look_at_tensors(bool after_a_callback) override {
    if (collective_) collective_->look_at_tensors(after_a_callback);
  }
  void issue(const Place& place) noexcept override;
  void turn_away(const Error& reason) noexcept override;
  bool await(Clock::duration patience) noexcept override;
  void end() noexcept override;

  std::shared_ptr<Turn> open_callback() const;
  bool succeeded(lc_status status);
  void enforce_timeout(Clock::duration waited);
  void conclude();

  const std::shared_ptr<Gate> gate_;
  const bool is_registered_;  // For wait_tensor.
  Description description_;
  std::unique_ptr<Collective> collective_;
  const Tensors outputs_;
  const c10::intrusive_ptr<c10::ivalue::Future> future_;

  const std::shared_ptr<Sequel> sequel_ = std::make_shared<Sequel>();
  Place place_;
  bool is_compared_ = false;  // The place holds the words of all ranks.
  c10::SmallVector<lc_request*, 3> requests_;
  Clock::duration waited_{0};
  std::exception_ptr obstacle_;  // It has kept the collective from the library.
  lc_status status_ = LC_OK;     // The library's first error, and its text.
  std::string error_text_;
  std::atomic<bool> was_refused_ = false;  // If so, those two change no more.
};

}  // namespace lc::pytorch
