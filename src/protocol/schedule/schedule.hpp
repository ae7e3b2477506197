#pragma once

#include <optional>

#include "protocol/core/algorithm.hpp"
#include "protocol/core/op_context.hpp"
#include "protocol/plan/patience.hpp"
#include "protocol/schedule/pace.hpp"

namespace lc::protocol {

// Whether an operation's pieces go through a Schedule. If not, the agreement's messages carry its
// value.
bool is_scheduled(Algorithm algorithm, const Operation& operation);

enum class Priority : uint8_t {
  kNeeded,  // A piece is waiting for it.
  kSpare,   // It only shortens a later task, so it is for a core with nothing else to do.
};

// One node's part in moving and summing the pieces of one operation.
class Schedule {
 public:
  virtual ~Schedule() = default;

  // Makes it as good as new, for a later operation that is just the same. Its context has been
  // restarted. This should allocate nothing, and compute nothing that the plan alone decides.
  virtual void restart() = 0;

  // That node has declined its share: see shares.hpp.
  virtual void handle_declined(NodeId /*node*/) {}
  // Makes it send Timings: see pace.hpp.
  virtual void measure_pace() {}
  // If a rank is missing for that long, the node may become the straggler: see candidacy.hpp.
  virtual void stand_as_candidate(Patience /*patience*/) {}
  // All the node's ranks have entered.
  virtual void handle_arrival() {}
  // Inputs of this node's own ranks.
  virtual void handle_local(uint32_t piece, Addend addend) = 0;
  // Whether this node is so late that its idle link should carry what its early ranks have.
  virtual bool wants_ahead() const { return false; }
  virtual void handle_ahead(uint32_t piece, Addend addend) {
    handle_local(piece, std::move(addend));
  }
  // The piece number and the size of a result's payload have been checked.
  virtual void handle_message(NodeId from, Message&& message) = 0;
  virtual void handle_task_done(const ReduceTask& task, Payload output) = 0;
  // The link is idle and nothing has happened for a while: somebody must be late.
  virtual void handle_idle() {}
  virtual void handle_timeout() {}
  virtual Time poll_timeout() const { return kNever; }

  virtual std::optional<ReduceTask> poll_task(Priority priority) = 0;
  // Whether the node holds every piece of the result that it needs.
  virtual bool finished() const = 0;
  virtual Pace pace() { return {}; }
};

std::unique_ptr<Schedule> make_schedule(Algorithm algorithm, OpContext& context);

}  // namespace lc::protocol
