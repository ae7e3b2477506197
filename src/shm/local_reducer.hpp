#pragma once

#include "shm/op_state.hpp"
#include "shm/path_log.hpp"

namespace lc::shm {

// Runs the node's shared work: folds of the local inputs, and the engines' tasks and takes. Any
// thread may do it: a rank while it waits, or the engine when it is idle. Each method does one
// short piece of work, and returns whether there was any.
//
// `last` is the newest operation that the caller may touch. A rank passes the last that it has
// posted: it has then not completed the ones that it works on, so their slots cannot be reused.
class LocalReducer {
 public:
  LocalReducer(CommMemory& memory, const CommInfo& info, PathLog& paths)
      : memory_(memory),
        info_(info),
        paths_(paths),
        workspace_{OperandList(memory), PayloadWriter(memory)} {}

  // Nothing if the operation is not open yet, or has a script.
  OpState* op_state(Seq seq);

  // A rank takes any engine's task, and an engine only its own.
  bool run_task();
  bool run_task_of(uint32_t engine);
  // Likewise for takes.
  bool run_take(engine::TakeOrder order);
  bool run_take_of(uint32_t engine);
  bool fold_final(Seq last);
  bool fold_early(Seq last, Time now, Duration fold_delay);
  // A fold that the caller has claimed. Returns the bytes written.
  uint32_t run(OpState& op_state, protocol::Fold fold, OpState::OwnInput own = {});
  // For a communicator on a single node.
  bool commit(Seq last);

  // A reason to fail the oldest uncommitted operation. Later ones wait, so that earlier ones
  // succeed.
  const protocol::Complaint* complaint(Seq last);

 private:
  std::optional<protocol::Fold> claim_final(OpState& op_state);
  void run_claimed_task(TaskBoard& board, uint32_t place);
  void run_sum(TaskBoard::ReduceTask& task);
  // Returns the take that it has done, if any.
  std::optional<engine::Take> run_take_of(uint32_t engine, engine::TakeOrder order);

  CommMemory& memory_;
  const CommInfo& info_;
  PathLog& paths_;
  std::array<std::optional<OpState>, protocol::kWindow> op_states_;
  OpState::Workspace workspace_;
};

}  // namespace lc::shm
