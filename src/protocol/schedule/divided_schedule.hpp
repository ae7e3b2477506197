#pragma once

#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

// What the main engine has of an allreduce whose pieces are all with the others (core/stripe.hpp).
class DividedSchedule final : public Schedule {
 public:
  // They have finished, and one of them has measured this.
  void finish(const Pace& pace) { pace_ = pace; }

  void restart() override { pace_.reset(); }
  void handle_local(uint32_t /*piece*/, Addend /*addend*/) override {}
  void handle_message(NodeId /*from*/, Message&& /*message*/) override {}
  void handle_task_done(const ReduceTask& /*task*/, Payload /*output*/) override {}
  std::optional<ReduceTask> poll_task(Priority /*priority*/) override { return std::nullopt; }
  bool finished() const override { return pace_.has_value(); }
  Pace pace() override { return pace_.value_or(Pace{}); }

 private:
  std::optional<Pace> pace_;
};

}  // namespace lc::protocol
